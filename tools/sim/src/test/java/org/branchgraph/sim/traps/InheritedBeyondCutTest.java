package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A fork's majority is cut off together, from every copy of an entity that it inherits. */
class InheritedBeyondCutTest {
  @Test
  @KnownIssue(
      cause = "a read of an inherited layer never looks for a cut",
      failsWith = "the wait for the refusal")
  void aWeakReadIsSoonSentToTheSideThatCanServeIt() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(7).withShards(16, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 200).mapToObj(i -> "gauge" + i).toList();
          main.write(
              tx -> tx.query("UNWIND range(0, 199) AS i CREATE ({`~id`: 'gauge' + toString(i)})"));
          SimBranch fork = main.fork("fork");
          world.sleep(5000);
          List<String> replicas = cluster.shardOf(fork, "root").getReplicasList();
          List<String> pair = replicas.subList(0, 2);
          String beyond =
              ids.stream()
                  .filter(
                      id -> Collections.disjoint(cluster.shardOf(main, id).getReplicasList(), pair))
                  .findFirst()
                  .orElseThrow();
          Map<String, SimNode> nodes = Maps.uniqueIndex(cluster.nodes(), SimNode::name);
          List<SimNode> holders = replicas.stream().map(nodes::get).toList();
          SimBranch fresh = cluster.client(holders.getFirst()).branch(fork);
          SimBranch stale = cluster.client(holders.getLast()).branch(fork);
          cluster.isolate(holders.subList(0, 2));
          world.sleep(15_000);
          assertThat(stale.weak().get(beyond)).isNotNull();

          long began = world.millis();
          SimTransaction choosy = fresh.begin(Begin.newBuilder().setFreshOnly(true));
          assertThat(codeOf(() -> choosy.get(beyond))).hasToString("UNAVAILABLE");
          assertThat(world.millis() - began).as("the wait for the refusal").isLessThan(5000);
        });
  }
}
