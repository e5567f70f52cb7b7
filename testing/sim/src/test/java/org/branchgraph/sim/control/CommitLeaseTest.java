package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.cluster.Willingness;
import org.branchgraph.core.cluster.hosting.Mover;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Leaders that do not hear the catalog stop taking commits, and a revival waits for that. */
class CommitLeaseTest {
  private static final long MINUTE = 60_000;

  /** Two of the three replicas of {@code shard} are on {@code apart}, and none of the catalog. */
  private record Scene(SimCluster cluster, int shard, String id, List<SimNode> apart) {
    static Scene in(World world) {
      SimCluster cluster =
          SimCluster.start(
              world, SimSpec.of(6).withShards(2, 1).withRules(rules -> rules.setBalance(false)));
      SimBranch main = cluster.client().branch("main");
      Checks.create(main, "e", 30);
      world.sleep(3000);
      List<SimNode> others = Outages.offTheCatalog(cluster);
      for (int i = 0; ; i++) {
        ShardStatus shard = cluster.shardOf(main, "e" + i);
        List<SimNode> hosts =
            others.stream().filter(node -> shard.getReplicasList().contains(node.name())).toList();
        if (hosts.size() >= 2) {
          return new Scene(cluster, shard.getId(), "e" + i, hosts.subList(0, 2));
        }
      }
    }

    void write(SimNode through) {
      cluster.client(through).branch("main").write(tx -> tx.set(id, Map.of("n", 1L)));
    }

    void writeApart() {
      SimTransaction tx = cluster.client(apart.getFirst()).branch("main").weak();
      tx.set(id, Map.of("n", 2L));
      tx.commit();
    }

    /** They may lack commits by now. */
    void assertApartServesNothingFresh() {
      SimBranch main = cluster.client(apart.getFirst()).branch("main");
      assertThatThrownBy(() -> main.strong().get(id))
          .hasMessageContaining("has not heard the catalog");
      SimTransaction weak = main.weak();
      assertThat(weak.get(id)).isNotNull();
      assertThat(weak.snapshotAgeMillis()).isGreaterThan(20_000);
    }

    /** Beside them is the node from which the third replica has moved since their last flush. */
    void reviveWhileOffAndStartInACut() {
      SimNode former = Outages.offTheCatalog(cluster).getLast();
      cluster.nodes().forEach(node -> node.host().store().flush());
      Checks.move(cluster, shard, former.name(), Outages.onTheCatalog(cluster).getFirst().name());
      cluster.isolate(List.of(former));
      apart.forEach(SimNode::crash);
      cluster.world().sleep(5000);
      admin().reviveAndAccept(apart);

      cluster.world().network().heal();
      cluster.isolate(List.of(former, apart.getFirst(), apart.getLast()));
      apart.forEach(SimNode::start);
    }

    void restartApartAndAssertAge(long millisMin) {
      for (SimNode node : apart) {
        node.crash();
        node.start();
        cluster.world().sleep(10_000);
      }
      SimTransaction weak = cluster.client(apart.getFirst()).branch("main").weak();
      assertThat(weak.number(id, "n")).isEqualTo(2);
      assertThat(weak.snapshotAgeMillis())
          .as("the age of what lacks that commit")
          .isGreaterThan(millisMin);
    }

    Admin admin() {
      return Admin.at(cluster, cluster.leaderOf(0));
    }

    void cut() {
      writeApart();
      cluster.isolate(apart);
      cluster.world().sleep(10_000);
    }
  }

  @Test
  void commitsStopAfterTenMinutesWithoutTheCatalogAndWeakReadsDoNot() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          world.sleep(8 * MINUTE);
          scene.writeApart();

          world.sleep(2 * MINUTE);
          assertThatThrownBy(scene::writeApart).hasMessageContaining("has not heard the catalog");
          SimBranch main = scene.cluster.client(scene.apart.getFirst()).branch("main");
          assertThat(main.weak().get(scene.id)).isNotNull();

          world.network().heal();
          scene.writeApart();
        });
  }

  @Test
  void aRestartAmongAllPeersKeepsWhatIsLeftOfTheLease() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          List<SimNode> side = Outages.offTheCatalog(scene.cluster);
          scene.cluster.isolate(side);
          world.sleep(5 * MINUTE);
          side.forEach(node -> node.host().store().flush());
          side.forEach(SimNode::crash);
          side.forEach(SimNode::start);
          world.sleep(MINUTE);
          scene.writeApart();

          world.sleep(5 * MINUTE);
          assertThatThrownBy(scene::writeApart).hasMessageContaining("has not heard the catalog");
        });
  }

  @Test
  void aSuspensionCounts() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          Promise.awaitAll(
              scene.apart.stream()
                  .map(node -> Objects.requireNonNull(node.host().process()))
                  .map(process -> world.start(() -> process.suspend(10 * MINUTE)))
                  .toList());

          assertThat(codeOf(scene::writeApart)).isEqualTo(ErrorCode.UNAVAILABLE);
        });
  }

  @Test
  void aRevivalWaitsUntilNodesThatAreCutOffAcknowledgeNothing() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          assertThat(scene.admin().plan(scene.apart).getWaitMillis()).isGreaterThan(9 * MINUTE);

          RevivalList early = scene.admin().reviveIfDue(scene.apart);
          assertThat(early.getRevivalsList())
              .isNotEmpty()
              .noneMatch(each -> each.getObstacle().isEmpty());
          assertThat(early.getQuarantinedList()).isEmpty();
          scene.writeApart();

          assertThat(scene.admin().reviveAndAccept(scene.apart).getQuarantinedList()).isNotEmpty();
          assertThat(codeOf(scene::writeApart)).isEqualTo(ErrorCode.UNAVAILABLE);
          scene.write(scene.cluster.leaderOf(0));
          world.sleep(20_000);
          scene.assertApartServesNothingFresh();
        });
  }

  @Test
  void aRefusedConnectionProvesNothing() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          world.network().putFirewallsBetweenMachines();
          scene.cut();

          assertThat(scene.admin().reviveIfDue(scene.apart).getQuarantinedList()).isEmpty();
          scene.writeApart();
        });
  }

  @Test
  void theOperatorsWordThatNodesAreOffEndsTheWait() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          world.network().putFirewallsBetweenMachines();
          scene.apart.forEach(SimNode::crash);
          world.sleep(5000);
          assertThat(scene.admin().plan(scene.apart).getWaitMillis()).isGreaterThan(9 * MINUTE);

          ReviveRequest.Builder request =
              ReviveRequest.newBuilder().setAcceptLoss(true).setSwitchedOff(true);
          scene.apart.forEach(node -> request.addLost(node.name()));
          RevivalList reply =
              scene.admin().client().call(ClusterGrpc.getReviveShardsMethod(), request.build());

          assertThat(reply.getQuarantinedList()).isNotEmpty();
        });
  }

  /** A crash takes a copy of the catalog back to its last flush, and so to before a move. */
  @Test
  void aRestartAsksTheVotersInItsLogsAndNotThoseInItsCopyOfTheCatalog() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.reviveWhileOffAndStartInACut();
          world.sleep(30_000);
          assertThatThrownBy(scene::writeApart).hasMessageContaining("has not heard the catalog");
          scene.assertApartServesNothingFresh();
        });
  }

  @Test
  void aRestartTakesUpNoLeaseThatTheCatalogIsKnownToHaveStopped() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.apart.forEach(node -> node.host().store().flush());
          scene.apart.forEach(SimNode::crash);
          world.sleep(5000);
          scene.admin().reviveAndAccept(scene.apart);

          scene.apart.forEach(scene.cluster::starveOfCatalog);
          scene.apart.forEach(SimNode::start);
          world.sleep(MINUTE);

          // A commit would not show it, since the gateway may find the revived leader.
          Rpc rpc = scene.apart.getFirst().gateway().rpc();
          Supplier<Willingness> ask =
              () ->
                  rpc.call(
                          rpc.self(),
                          Exchange.CONTROL_SLOT,
                          Mover.WILL_LEAD,
                          Empty.getDefaultInstance(),
                          rpc.lane().deadline(1000))
                      .await();
          assertThat(world.lane().on(rpc.lane(), ask).await().getWarming())
              .as("unwilling to lead, for lack of a lease")
              .isTrue();

          ErrorCode refusal = codeOf(scene::writeApart);
          SimBranch main = scene.cluster.client(scene.cluster.leaderOf(0)).branch("main");
          long n = main.read(tx -> tx.number(scene.id, "n"));
          assertThat(refusal != null || n == 2).as("refused, or kept").isTrue();
        });
  }

  @Test
  void lostNodesThatRestartBehindTheCutStillGiveTheTrueAge() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          scene.admin().reviveAndAccept(scene.apart);
          scene.write(scene.cluster.leaderOf(0));
          world.sleep(3 * MINUTE);
          scene.restartApartAndAssertAge(3 * MINUTE);
        });
  }

  @Test
  @KnownIssue(
      cause = "a process that never had a lease does not store from when on it lacked one",
      failsWith = "the age of what lacks that commit")
  void soDoOnesThatWereOffForTheRevivalAndStartTwice() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          scene.writeApart();
          scene.reviveWhileOffAndStartInACut();
          scene.write(scene.cluster.leaderOf(0));
          world.sleep(MINUTE);
          scene.restartApartAndAssertAge(MINUTE);
        });
  }

  @Test
  void itDoesNotWaitForNodesThatHaveLongBeenSilent() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          world.sleep(12 * MINUTE);

          assertThat(scene.admin().reviveIfDue(scene.apart).getQuarantinedList()).isNotEmpty();
          assertThat(codeOf(scene::writeApart)).isEqualTo(ErrorCode.UNAVAILABLE);
        });
  }

  @Test
  void norForProcessesThatAreGoneWhichGetNoLeaseWhileAPeerIsSilent() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          scene.apart.forEach(node -> node.host().store().flush());
          scene.apart.forEach(SimNode::crash);
          world.sleep(5000);
          assertThat(scene.admin().reviveIfDue(scene.apart).getQuarantinedList()).isNotEmpty();

          scene.cluster.isolate(scene.apart);
          scene.apart.forEach(SimNode::start);
          world.sleep(MINUTE);
          assertThat(codeOf(scene::writeApart)).isEqualTo(ErrorCode.UNAVAILABLE);
        });
  }

  /** The clock starts only with a majority of five nodes, and the lost ones count until then. */
  @Test
  void norForTheClockOfTheFewNodesThatHaveStartedAgain() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 5);
          List<SimNode> lost = new ArrayList<>(Outages.offTheCatalog(cluster));
          List<SimNode> members = Outages.onTheCatalog(cluster);
          lost.add(members.getLast());
          cluster.nodes().forEach(node -> node.host().store().flush());
          cluster.nodes().forEach(SimNode::crash);
          members.subList(0, 2).forEach(SimNode::start);
          world.sleep(10_000);

          Admin admin = new Admin(cluster.client(members.getFirst()).withTimeout(5000));
          assertThat(admin.reviveIfDue(lost).getRevivalsList())
              .anyMatch(each -> each.getObstacle().isEmpty());
        });
  }

  @Test
  void aNodeThatReachesTheCatalogAgainMakesTheWaitBeginAnew() {
    Seeds.run(
        1,
        world -> {
          Scene scene = Scene.in(world);
          scene.cut();
          scene.admin().reviveIfDue(scene.apart);
          world.sleep(5 * MINUTE);
          world.network().heal();
          world.sleep(10_000);
          scene.cut();
          world.sleep(6 * MINUTE);

          assertThat(scene.admin().reviveIfDue(scene.apart).getWaitMillis()).isPositive();
          scene.writeApart();
        });
  }

  @Test
  void aRevivalOfTheCatalogWaitsForOtherNodesThatMayRun() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          List<SimNode> members = Outages.onTheCatalog(scene.cluster);
          scene.cut();
          List<SimNode> lost = new ArrayList<>(members.subList(1, 3));
          lost.forEach(SimNode::crash);
          lost.addAll(scene.apart);
          world.sleep(10_000);
          scene.writeApart();

          Admin.at(scene.cluster, members.getFirst()).reviveAndAccept(lost);

          assertThat(codeOf(scene::writeApart)).isEqualTo(ErrorCode.UNAVAILABLE);
          scene.write(members.getFirst());
        });
  }

  @Test
  void aLeaderWithoutALeaseMakesWayForAReplicaThatHasOne() {
    Seeds.run(
        2,
        world -> {
          Scene scene = Scene.in(world);
          SimNode leader = scene.cluster.leaderOf(scene.shard);
          scene.cluster.starveOfCatalog(leader);
          world.sleep(11 * MINUTE);

          assertThat(scene.cluster.leaderOf(scene.shard)).isNotEqualTo(leader);
          scene.write(scene.cluster.leaderOf(scene.shard));
        });
  }
}
