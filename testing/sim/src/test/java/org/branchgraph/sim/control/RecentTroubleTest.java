package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/**
 * What {@code status} still says of trouble that is over, and what it does not take for trouble.
 */
class RecentTroubleTest {
  @Test
  void namesAJobForAsLongAsItKeepsFailing() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          Lane lane = cluster.node(1).gateway().lane();
          long mendedAt = world.millis() + 100_000;
          Runnable job =
              () -> {
                if (world.millis() < mendedAt) {
                  throw UNAVAILABLE.because("no luck");
                }
              };
          lane.execute(() -> lane.every(1000, job));
          world.sleep(50_000);
          assertThat(cluster.status().getProblemsList()).isEmpty();
          world.sleep(20_000);
          assertThat(cluster.status().getProblemsList())
              .containsExactly(
                  "A background job keeps failing: RecentTroubleTest (for 1 min: no luck) on n1.");
          world.sleep(35_000);
          assertThat(cluster.status().getProblemsList()).isEmpty();
        });
  }

  @Test
  void namesNodesWhoseLossLeftNoMajority() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          lost.forEach(SimNode::crash);
          world.sleep(30_000);
          lost.forEach(SimNode::start);
          cluster.awaitHealthy();
          world.sleep(5000);
          assertThat(String.join("\n", cluster.status().getRecentList()))
              .contains("Stopped answering");
        });
  }

  @Test
  void namesANodeThatWasLostForADay() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          assertThat(cluster.status().getRecentList()).isEmpty();
          SimNode node = world.pick(cluster.nodes());
          for (int i = 0; i < 2; i++) {
            node.crash();
            world.sleep(30_000);
            node.start();
            cluster.awaitHealthy();
            world.sleep(5000);
          }
          assertThat(cluster.status().getRecentList())
              .singleElement(InstanceOfAssertFactories.STRING)
              .matches(
                  "Stopped answering: "
                      + node
                      + " \\(2 times, last at \\S+ for (2[7-9]|3\\d) s\\)\\.");

          cluster.nodes().forEach(SimNode::crash);
          world.sleep(25 * 3_600_000);
          cluster.nodes().forEach(SimNode::start);
          cluster.awaitHealthy();
          world.sleep(5000);
          assertThat(cluster.status().getRecentList()).isEmpty();
        });
  }

  @Test
  void aHandOverToANodeThatIsBackIsNoOutage() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode node = world.pick(cluster.nodes());
          node.crash();
          world.sleep(5000);
          node.start();
          cluster.awaitHealthy();
          for (long end = world.millis() + 6000; world.millis() < end; ) {
            assertThat(cluster.status().getShardsList())
                .extracting(ShardStatus::getLeader)
                .doesNotContain("");
          }
        });
  }
}
