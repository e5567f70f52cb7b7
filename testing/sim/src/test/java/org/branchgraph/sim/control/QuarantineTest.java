package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Get;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.pump.Inspector;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit moves 100 between two shards, and a revival is left with one half of it. */
class QuarantineTest {
  private record Stage(
      SimCluster cluster, SimBranch main, String from, String other, List<SimNode> lost) {
    Admin operator() {
      return Admin.at(cluster);
    }

    List<Long> amounts(SimTransaction tx) {
      return List.of(tx.number(from, "v"), tx.number(other, "v"));
    }

    long keptStamp(String branch) {
      return operator().plan(List.of()).getQuarantinedList().stream()
          .filter(each -> each.getName().equals(branch))
          .findFirst()
          .orElseThrow()
          .getKeptStamp();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void halfACommitIsRefusedUntilAnAdminAcceptsIt(int nodes) {
    Seeds.run(
        6,
        world -> {
          Stage stage = revivedWithHalfACommit(world, SimSpec.of(nodes));
          SimBranch main = stage.main();
          long kept = stage.keptStamp("main");
          Inspector inspector =
              new Inspector(stage.cluster().client().remote(), new SimWorkers(world, 1));

          assertRefused(() -> main.read(stage::amounts));
          assertRefused(() -> stage.amounts(main.weak()));
          assertRefused(() -> stage.amounts(main.at(kept + 1)));
          assertRefused(() -> main.write(tx -> tx.set(stage.from(), Map.of("v", 1))));
          assertRefused(() -> main.fork("now"));
          assertRefused(() -> inspector.digests(List.of("main"), 0));
          assertThat(stage.cluster().status().getProblemsList())
              .anyMatch(each -> each.startsWith("Quarantined"));

          assertThat(stage.amounts(main.at(kept))).containsExactly(100L, 0L);
          SimBranch whole = main.forkAt("whole", kept);
          whole.write(tx -> tx.set(stage.from(), Map.of("v", 99)));
          assertThat(whole.read(stage::amounts)).containsExactly(99L, 0L);
          var merge = MergeRequest.newBuilder().setSource("whole").setTarget("main");
          assertRefused(
              () -> stage.cluster().client().call(MergesGrpc.getMergeMethod(), merge.build()));

          stage.operator().accept("main");
          assertThat(main.read(stage::amounts)).containsExactly(100L, 100L);
          main.write(tx -> tx.set(stage.from(), Map.of("v", 0)));
        });
  }

  @Test
  void forksThatInheritTheHalfAreQuarantinedOnShardsThatLostNothing() {
    Seeds.run(
        4,
        world -> {
          Stage stage = revivedWithHalfACommit(world, SimSpec.of(6));
          stage.operator().accept("main");

          for (int i = 0; i < 8; i++) {
            SimBranch fork = stage.cluster().client().branch("after" + i);
            assertRefused(() -> fork.read(stage::amounts));
            assertThat(stage.amounts(fork.at(stage.keptStamp(fork.name()))))
                .containsExactly(100L, 0L);
          }
        });
  }

  @Test
  void noNodeShowsFromItsCacheWhatAnAcceptedForkHasLost() {
    Seeds.run(
        4,
        world -> {
          Stage stage = revivedWithHalfACommit(world, SimSpec.of(6));

          stage.operator().accept("*");

          Entity left = stage.main().read(tx -> withoutContent(tx, stage.from()));
          for (SimNode node : stage.cluster().nodes().stream().filter(SimNode::isUp).toList()) {
            SimBranch fork = stage.cluster().client(node).branch("after0");
            Entity inherited = fork.read(tx -> withoutContent(tx, stage.from()));
            assertThat(inherited).isEqualTo(left);
          }
        });
  }

  @Test
  void theKeptStampOutlastsRetention() {
    Seeds.run(
        2,
        world -> {
          Stage stage = revivedWithHalfACommit(world, SimSpec.of(3).withRetention(60_000));
          stage.lost().forEach(SimNode::start);
          world.sleep(300_000);
          stage.cluster().client().collect(false);

          SimBranch whole = stage.main().forkAt("whole", stage.keptStamp("main"));

          assertThat(whole.read(stage::amounts)).containsExactly(100L, 0L);
        });
  }

  @Test
  void aBranchWhoseSurvivorMissedItsUndeletionTakesCommitsOnceItIsAccepted() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          SimBranch study = cluster.client().branch("main").fork("study");
          Checks.create(study, "old", 10);
          int shard = cluster.shardOf(study, "root").getId();
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          SimNode survivor = lost.remove(cluster.leaderOf(shard) == cluster.node(0) ? 1 : 0);
          cluster.client().deleteBranch("study");
          world.sleep(3000);
          cluster.replication().hold(shard, survivor.address());
          BranchName name = BranchName.newBuilder().setName("study").build();
          cluster.client().call(BranchesGrpc.getUndeleteBranchMethod(), name);
          world.sleep(10_000);

          lost.forEach(SimNode::crash);
          cluster.replication().releaseAll();
          world.sleep(10_000);
          Admin.at(cluster, survivor).reviveAndAccept(lost);
          world.sleep(15_000);

          Checks.create(study, "new", 10);
          assertThat(Checks.entities(study)).isEqualTo(21);
        });
  }

  /** A read of content passes the cache by. */
  private static Entity withoutContent(SimTransaction tx, String id) {
    return tx.get(Get.newBuilder().addIds(id).build()).getFirst().getEntity();
  }

  private static void assertRefused(Runnable action) {
    assertThatThrownBy(action::run).hasMessageContaining("is quarantined");
  }

  /** On six nodes the catalog keeps its majority. */
  private static Stage revivedWithHalfACommit(World world, SimSpec spec) {
    SimCluster cluster =
        SimCluster.start(world, spec.withShards(4, 4).withRules(rules -> rules.setBalance(false)));
    SimBranch main = cluster.client().branch("main");
    Checks.create(main, "e", 50);
    world.sleep(5000);
    List<String> catalog = cluster.status().getShards(0).getReplicasList();
    String from =
        IntStream.range(0, 50)
            .mapToObj(i -> "e" + i)
            .filter(
                id ->
                    cluster.nodes().size() == 3
                        || Collections.disjoint(
                            catalog, cluster.shardOf(main, id).getReplicasList()))
            .findFirst()
            .orElseThrow();
    ShardStatus shard = cluster.shardOf(main, from);
    String other =
        IntStream.range(1, 50)
            .mapToObj(i -> "e" + i)
            .filter(id -> cluster.shardOf(main, id).getId() != shard.getId())
            .findFirst()
            .orElseThrow();
    main.write(
        tx -> {
          tx.set(from, Map.of("v", 100));
          tx.set(other, Map.of("v", 0));
        });
    world.sleep(3000);
    List<SimNode> lost = new ArrayList<>(cluster.nodes());
    lost.removeIf(node -> !shard.getReplicasList().contains(node.name()));
    SimNode survivor =
        lost.stream()
            .filter(node -> node != cluster.leaderOf(shard.getId()))
            .findFirst()
            .orElseThrow();
    lost.remove(survivor);

    cluster.replication().hold(shard.getId(), survivor.address());
    main.write(
        tx -> {
          tx.set(from, Map.of("v", 0));
          tx.set(other, Map.of("v", 100));
        });
    main.forkMany(IntStream.range(0, 8).mapToObj(i -> "after" + i).toList(), 0);
    for (SimNode node : cluster.nodes()) {
      cluster.client(node).branch("after0").read(tx -> withoutContent(tx, from));
    }
    world.sleep(1000);
    lost.forEach(SimNode::crash);
    cluster.replication().releaseAll();
    world.sleep(10_000);
    Admin.at(cluster, survivor).revive(lost);
    world.sleep(15_000);
    return new Stage(cluster, main, from, other, lost);
  }
}
