package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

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
import org.junit.jupiter.api.Test;

/** A lone query and a Bolt transaction for reading begin with a steady stamp. */
class SteadyReadTest {
  @Test
  void itHoldsWhileAShardsMajorityIsReachedOnlyByWayOfOthers() {
    Seeds.run(
        3,
        world -> {
          SimSpec spec = SimSpec.of(5).withShards(5, 1).withRules(rules -> rules.setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 30).mapToObj(i -> "g" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
          List<String> replicas = cluster.shardOf(main, "g0").getReplicasList();
          Map<String, SimNode> nodes = Maps.uniqueIndex(cluster.nodes(), SimNode::name);
          SimNode gateway =
              world.pick(
                  cluster.nodes().stream().filter(it -> !replicas.contains(it.name())).toList());
          List<String> beyond =
              replicas.stream().limit(2).map(nodes::get).map(SimNode::address).toList();
          world.network().partition(List.of(gateway.address()), beyond);
          SimBranch near = cluster.client(gateway).branch(main);
          for (int second = 0; second < 15; second++) {
            near.write(tx -> ids.forEach(id -> tx.set(id, Map.of("level", 1))));
            world.sleep(1000);
          }

          SimTransaction reader = near.begin(Begin.newBuilder().setStrong(true).setSteady(true));
          assertThat(reader.number("g0", "level")).isOne();
          near.write(tx -> ids.forEach(id -> tx.set(id, Map.of("level", 2))));

          assertThat(ids).allMatch(id -> reader.number(id, "level") == 1);
        });
  }

  @Test
  void itNeedsNoShardThatItDoesNotRead() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(7).withShards(8, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> kept = cluster.shardOf(main, "root").getReplicasList();
          List<String> lost =
              IntStream.range(0, 200)
                  .mapToObj(i -> cluster.shardOf(main, "gauge" + i).getReplicasList().subList(0, 2))
                  .filter(pair -> Collections.disjoint(pair, kept))
                  .findFirst()
                  .orElseThrow();
          Map<String, SimNode> nodes = Maps.uniqueIndex(cluster.nodes(), SimNode::name);
          SimBranch reader =
              cluster.client(kept.stream().map(nodes::get).toArray(SimNode[]::new)).branch(main);
          lost.stream().map(nodes::get).forEach(SimNode::crash);
          world.sleep(15_000);
          Begin.Builder strong = Begin.newBuilder().setStrong(true);
          reader.begin(strong.clone()).get("root");

          assertThatCode(() -> reader.begin(strong.setSteady(true)).get("root"))
              .as("the steady read")
              .doesNotThrowAnyException();
        });
  }
}
