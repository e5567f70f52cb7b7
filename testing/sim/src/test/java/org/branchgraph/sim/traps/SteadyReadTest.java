package org.branchgraph.sim.traps;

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
import org.junit.jupiter.api.Test;

/** A lone query and a Bolt transaction for reading begin with a steady stamp. */
class SteadyReadTest {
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
