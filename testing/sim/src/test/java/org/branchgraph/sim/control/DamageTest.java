package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.node;

import java.util.Map;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** A replica whose state is damaged keeps its log and its vote, and fetches the state again. */
class DamageTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));

  @Test
  void oneWholeReplicaIsEnoughBesideADamagedAndALostOne() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          create(main, "before", 50);
          world.sleep(world.random().nextLong(2000, 90_000));
          long disk = node(cluster.status(), cluster.node(0).name()).getDisk();

          cluster.node(0).rot(range -> world.chance(0.5));
          cluster.node(1).wipe();
          cluster.nodes().forEach(SimNode::start);

          ClusterStatus healed = awaitSettled(cluster, status -> status.getProblemsCount() == 0);
          assertThat(node(healed, cluster.node(0).name()).getDisk()).isEqualTo(disk);
          cluster.node(2).crash();
          create(main, "after", 50);
          assertThat(entities(main)).isEqualTo(101);
        });
  }

  @Test
  void commitsThatOnlyADamagedReplicasLogHoldsSurvive() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          create(main, "before", 50);
          // After a checkpoint the log would not hold them, and only the node that stays down
          // would.
          cluster.replication().setCheckpointMillisMax(Integer.MAX_VALUE);
          commitWithoutTheLastNode(cluster, main);

          cluster.node(0).rot(range -> true);
          cluster.node(1).crash();
          cluster.node(0).start();
          cluster.node(2).start();

          world.sleep(20_000);
          assertThat(entities(main)).isEqualTo(101);
        });
  }

  @Test
  void commitsThatACheckpointDroppedFromADamagedReplicasLogAreNeverMissed() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          create(main, "before", 50);
          cluster.replication().setCheckpointMillisMax(1000);
          commitWithoutTheLastNode(cluster, main);
          long unseen = cluster.replication().lastIndexOf(1);
          // Entries are kept for an absent member until later ones have filled some segments.
          for (int round = 0; cluster.replication().droppedIndexOf(1) < unseen; round++) {
            assertThat(round).as("commits without a checkpoint").isLessThan(200);
            String filler = round + "x".repeat(10_000);
            main.write(tx -> tx.set("root", Map.of("filler", filler)));
            world.sleep(500);
          }

          cluster.node(0).rot(range -> true);
          cluster.node(1).crash();
          cluster.node(0).start();
          cluster.node(2).start();

          for (int round = 0; round < 3; round++) {
            assertThat(ClientError.codeOf(() -> assertThat(entities(main)).isEqualTo(101)))
                .isIn(null, ErrorCode.UNAVAILABLE);
            world.sleep(20_000);
          }

          cluster.node(1).start();
          awaitSettled(cluster, status -> status.getProblemsCount() == 0);
          cluster.node(1).crash();
          assertThat(entities(main)).isEqualTo(101);
        });
  }

  @Test
  void statusNamesTheDamagedReplicasUntilTheyAreWhole() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimNode damaged = cluster.node(0);
          world.sleep(2000);
          cluster.replication().hold(1, damaged.address());
          damaged.rot(range -> true);
          damaged.start();

          world.sleep(20_000);
          assertThat(cluster.status().getHealthy()).isFalse();
          assertThat(cluster.status().getProblemsList())
              .contains(
                  "A replica was damaged, and is fetching its state again: shard 1 on %s."
                      .formatted(damaged.name()));

          cluster.replication().releaseAll();
          awaitSettled(cluster, status -> status.getProblemsCount() == 0);
        });
  }

  /** Restarts all nodes first, so that they take up the time between checkpoints. */
  private static void commitWithoutTheLastNode(SimCluster cluster, SimBranch main) {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitHealthy();
    cluster.world().sleep(2000);
    cluster.node(2).crash();
    create(main, "unseen", 50);
  }
}
