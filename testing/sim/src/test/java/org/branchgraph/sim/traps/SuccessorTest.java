package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class SuccessorTest {
  @Test
  void aBusyShardCommitsSoonAfterItsElectionAlthoughItWasJustForked() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(3, 1));
          SimBranch anywhere = cluster.client().branch("main");
          int shard = cluster.shardOf(anywhere, "root").getId();
          SimNode leader = cluster.leaderOf(shard);
          SimNode other = cluster.node((cluster.nodes().indexOf(leader) + 1) % 3);
          SimBranch main = cluster.client(other).branch(anywhere);
          for (int i = 0; i < 40; i++) {
            main.write(tx -> tx.set("root", Map.of("at", world.millis())));
            world.sleep(60);
          }
          for (int i = 0; i < 20; i++) {
            String id = "gauge/" + i;
            if (cluster.shardOf(main, id).getId() != shard) {
              main.write(tx -> tx.create(id, "Gauge", Map.of()));
            }
          }
          main.fork("scenario");

          leader.crash();
          cluster.leaderOf(shard);
          long elected = world.millis();
          main.write(tx -> tx.set("root", Map.of("at", world.millis())));
          assertThat(world.millis() - elected).isLessThan(300);
        });
  }
}
