package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A fork's majority is cut off together, from every copy of an entity that it inherits. */
class InheritedBeyondCutTest {
  @Test
  void aWeakReadIsSoonSentToTheSideThatCanServeIt() {
    Seeds.run(
        3,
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

          Begin.Builder choosy = Begin.newBuilder().setFreshOnly(true);
          List<Consumer<SimTransaction>> reads =
              List.of(
                  tx -> tx.get(beyond),
                  tx -> tx.linksTo(beyond),
                  SimTransaction::scan,
                  tx -> tx.query("MATCH (n) RETURN count(n)"));
          for (Begin.Builder begin : List.of(choosy, Begin.newBuilder().setHasOtherNodes(true))) {
            for (Consumer<SimTransaction> read : reads) {
              long began = world.millis();
              assertThat(codeOf(() -> read.accept(fresh.begin(begin.clone()))))
                  .hasToString("UNAVAILABLE");
              assertThat(world.millis() - began).as("the wait for the refusal").isLessThan(2500);
            }
          }

          // What this side has, it serves afresh, unless a run has already failed at a later read.
          String near =
              ids.stream()
                  .filter(
                      id ->
                          !Collections.disjoint(cluster.shardOf(main, id).getReplicasList(), pair))
                  .findFirst()
                  .orElseThrow();
          assertThat(fresh.begin(choosy.clone()).get(near)).isNotNull();
          assertThat(codeOf(() -> fresh.begin(choosy.setAfterCut(true)).get(near)))
              .hasToString("UNAVAILABLE");
        });
  }
}
