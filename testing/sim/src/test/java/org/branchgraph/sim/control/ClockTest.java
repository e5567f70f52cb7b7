package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class ClockTest {
  private static final long HOURS_OFF = Duration.ofHours(5).toMillis();

  @Test
  void clocksThatWereWrongAtTheirNodesStartsOneByOneDoNotAddUp() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          for (SimNode node : cluster.nodes()) {
            node.host().setClockError(HOURS_OFF);
            node.crash();
            node.start();
            cluster.awaitHealthy();
            node.host().setClockError(0);
          }
          world.sleep(60_000);

          assertThat(errorMillis(cluster)).isBetween(-100L, 100L);
        });
  }

  @Test
  void aJumpOfEveryClockUnderARunningClusterAgesNoData() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(world.chance(0.5) ? 1 : 3));
          cluster.nodes().forEach(node -> node.host().setClockError(HOURS_OFF));
          world.sleep(60_000);

          assertThat(errorMillis(cluster)).as("a drift of 1%").isBetween(0L, 600L);
        });
  }

  @Test
  void aFounderThatACrashMadeForgetItsPeersDoesNotAgreeWithItself() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimNode founder = cluster.node(0);
          world.sleep(3000);
          founder.host().store().flush();
          cluster.addNode();
          cluster.addNode();
          world.sleep(300);
          founder.host().setClockError(HOURS_OFF);
          founder.crash();
          founder.start();

          long stamp = cluster.client().branch("main").write(tx -> tx.set("root", Map.of("a", 1)));
          assertThat(Stamps.toUnixMicros(stamp) - world.unixMicros())
              .isBetween(-100_000L, 5_000_000L);
        });
  }

  @Test
  void aNodeThatDoesNotKnowTheTimeHandsOutNoStampThatIsBornOld() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimBranch main = cluster.client().branch("main");
          world.sleep(3000);
          cluster.node(0).host().store().flush();
          cluster.node(0).crash();
          world.sleep(HOURS_OFF);
          cluster.replication().hold(0, cluster.node(0).address());
          cluster.node(0).start();
          world.lane().schedule(4000, cluster.replication()::releaseAll);

          long stamp = main.latestStamp();
          assertThat(world.unixMicros() - Stamps.toUnixMicros(stamp)).isLessThan(1_000_000);
        });
  }

  private static long errorMillis(SimCluster cluster) {
    return (Stamps.toUnixMicros(cluster.status().getNow()) - cluster.world().unixMicros()) / 1000;
  }
}
