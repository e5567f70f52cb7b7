package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that waits, although a majority of its shards' replicas runs. */
class StallsTest {
  @Test
  void afterABootAShardWaitsForAVoterThatRunsWithoutItsReplica() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode joiner = Outages.addSpare(cluster);
          world.sleep(3000);
          joiner.host().store().flush();
          Runnable goBack = joiner.host().backUp();
          Checks.move(cluster, CatalogMachine.GROUP, "n2", joiner.name());
          cluster.nodes().forEach(node -> node.host().store().flush());
          cluster.nodes().forEach(SimNode::cutPower);
          goBack.run();
          cluster.nodes().forEach(SimNode::start);
          assertWaitsFor(joiner, cluster, CatalogMachine.GROUP);

          cluster.declareLost(joiner);

          cluster.awaitHealthy();
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(31);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterABootAShardWaitsUntilAVoterThatIsDownStartsOrIsDeclaredLost(boolean starts) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode down = cluster.node(2);
          down.crash();
          cluster.node(1).cutPower();
          world.sleep(10_000);
          cluster.node(1).start();
          assertWaitsFor(down, cluster, 1);

          if (starts) {
            down.start();
          } else {
            cluster.declareLostAndAccept(down);
          }

          world.await("a leader", 60_000, () -> cluster.replication().leaderOf(1) != null);
          Checks.create(cluster.client().branch("main"), "later", 1);
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(32);
        });
  }

  /** The third node has seen the disk gone while it still had every commit. */
  @Test
  @KnownIssue(
      cause =
          "a replica that never stopped cannot vouch that a voter's disk was gone before a boot",
      failsWith = "the leader")
  void aBootDuringAnotherNodesRefillStopsNoShard() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode emptied = cluster.node(1);
          emptied.wipe();
          cluster
              .replication()
              .groups()
              .forEach(id -> cluster.replication().hold(id, emptied.address()));
          emptied.start();
          world.sleep(10_000);

          cluster.node(2).cutPower();
          cluster.node(2).start();

          world.sleep(30_000);
          assertThat(cluster.replication().leaderOf(1)).as("the leader").isNotNull();
        });
  }

  private static void assertWaitsFor(SimNode voter, SimCluster cluster, int group) {
    cluster.world().sleep(60_000);
    assertThat(cluster.replication().leaderOf(group)).as("the leader").isNull();
    assertThat(cluster.waitsFor(voter)).as("whether `status` names the voter").isTrue();
  }

  @Test
  void aShardGoesOnWithADiskThatWasUnmountedForOneStartWhileAnotherIsReplaced() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          Runnable mount = cluster.node(2).host().unmount();
          cluster.node(1).wipe();
          cluster.node(2).start();
          world.sleep(10_000);
          mount.run();
          cluster.nodes().forEach(SimNode::start);
          world.await("a leader", 60_000, () -> cluster.replication().leaderOf(1) != null);
        });
  }
}
