package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Query;
import org.branchgraph.api.Revision;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A snapshot is what its stamp, its age or its time says. */
class TrueSnapshotsTest {
  @Test
  void theTimeOfARevisionReadsBackItsState() {
    Stage.play(
        stage -> {
          for (int level = 1; level <= 20; level++) {
            Map<String, Integer> props = Map.of("level", level);
            stage.main.write(tx -> tx.set(stage.left, props));
          }
          SimClient client = stage.cluster.client();
          var history = HistoryRequest.newBuilder().setBranch("main").setId(stage.left).build();
          List<Revision> revisions =
              client.call(CompareGrpc.getHistoryMethod(), history).getRevisionsList();
          assertThat(revisions).hasSize(21);
          for (Revision revision : revisions) {
            Instant time = Instant.EPOCH.plus(revision.getUnixMicros(), ChronoUnit.MICROS);
            var find =
                FindStampRequest.newBuilder().setBranch("main").setWhen(time.toString()).build();
            long stamp = client.call(BranchesGrpc.getFindStampMethod(), find).getStamp();

            assertThat(stage.main.at(stamp).get(stage.left))
                .isEqualTo(stage.main.at(revision.getStamp()).get(stage.left));
          }
        });
  }

  @Test
  void aClientWithTheWrongTimeDoesNotHoldUpOthersWeakReads() {
    Stage.playOnce(
        stage -> {
          Gateway gateway = stage.node(2).gateway();
          SimBranch reader = stage.via(2);
          reader.weak().get(stage.left);
          gateway.lane().execute(() -> gateway.lane().every(1, gateway.clock()::doubt));
          long began = stage.world.millis();
          for (int i = 0; i < 20; i++) {
            stage.world.sleep(10);
            reader.weak().get(stage.left);
          }

          assertThat(stage.world.millis() - began).isLessThan(1000);
        });
  }

  @Test
  void thereIsNoForkFromBeforeTheFounding() {
    Stage.playOnce(
        stage -> {
          long early = stage.cluster.status().getNow() - 600 * Stamps.SECOND;

          assertThat(codeOf(() -> stage.main.forkAt("early", early))).isEqualTo(EXPIRED);
        });
  }

  @Test
  void aTransactionOnAPurgedForkDoesNotReadItsParent() {
    Stage.playOnce(
        stage -> {
          SimBranch fork = stage.main.fork("fork");
          fork.write(tx -> tx.set(stage.left, Map.of("level", 1)));
          SimTransaction open = stage.via(0, fork).weak();
          open.get(stage.right);
          SimClient admin = stage.cluster.client();
          purge(admin, fork);
          stage.world.sleep(400_000);
          // The last step of a burial waits for something else to do.
          purge(admin, stage.main.fork("other"));
          stage.world.await(
              "the end of the burial",
              60_000,
              () -> stage.node(0).gateway().catalog().view().branch(fork.id()) == null);

          assertThat(codeOf(() -> open.get(stage.left))).isEqualTo(EXPIRED);
        });
  }

  @Test
  void aNodeThatHasNotHeardOfAPurgeNeitherReadsNorWritesTheFork() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> tx.create("gauge", "Gauge", Map.of("level", 0)));
          SimBranch fork = main.fork("fork");
          fork.write(tx -> tx.set("gauge", Map.of("level", 1)));
          SimNode informed = cluster.leaderOf(0);
          SimNode deaf = cluster.node(cluster.node(0) == informed ? 1 : 0);
          SimBranch there = cluster.client(deaf).withTimeout(2000).branch(fork);
          assertThat(there.strong().number("gauge", "level")).isEqualTo(1);
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      from.equals(deaf.address()) && asksCatalog(frame) ? Tap.DROP : 0);
          cluster.replication().hold(0, deaf.address());
          // Its last poll is still answered.
          world.sleep(15_000);
          SimClient admin = cluster.client(informed);
          purge(admin, fork);
          world.sleep(400_000);
          purge(admin, admin.branch("main").fork("other"));
          world.await(
              "the end of the burial",
              60_000,
              () -> informed.gateway().catalog().view().branch(fork.id()) == null);
          assertThat(deaf.gateway().catalog().view().branch(fork.id()).getDeletedAt()).isZero();

          assertThat(codeOf(() -> there.weak().get("gauge"))).isNotNull();
          assertThat(codeOf(() -> there.strong().get("gauge"))).isNotNull();
          assertThat(codeOf(() -> there.write(tx -> tx.set("gauge", Map.of("level", 2)))))
              .isNotNull();
        });
  }

  private static boolean asksCatalog(byte[] frame) {
    return Stream.of("settle", "poll", "relay", "leader")
        .anyMatch(call -> Frames.calls(frame, "catalog." + call));
  }

  private static void purge(SimClient admin, SimBranch fork) {
    admin.deleteBranch(fork.name());
    var request = BranchName.newBuilder().setName(fork.name()).setRequestId(fork.id()).build();
    admin.call(BranchesGrpc.getPurgeBranchMethod(), request);
    admin.collect(false);
  }

  @Test
  void aClientTellsItsNodeOfASuspensionThatBothOfItsClocksMissed() {
    Stage.play(stage -> readAfterSuspension(stage, Client.AWAKE));
  }

  @Test
  void aNewClientOfASuspendedNodeIsToldTheTrueAge() {
    Stage.play(stage -> readAfterSuspension(stage, Client.NEW));
  }

  @Test
  void aClientThatWasSuspendedWithItsNodeIsToldAnAgeThatLacksOnlyTheSuspension() {
    Stage.play(stage -> readAfterSuspension(stage, Client.SUSPENDED));
  }

  @Test
  void aBoltDriverThatWasConnectedBeforeTheSuspensionIsToldThatItsSnapshotIsOld() {
    Stage.play(stage -> readAfterSuspension(stage, Client.BOLT));
  }

  @Test
  @KnownIssue(
      cause = "no clock and no message shows the suspension",
      failsWith = "the snapshot's age")
  void aClientThatWasSuspendedWithItsNodeIsToldTheTrueAge() {
    Seeds.runUntilOneFails(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode node = cluster.node(2);
          world.sleep(5000);
          SimBranch reader = cluster.client(node).branch("main");
          reader.weak().get("root");
          reader.weak().heardLate(60_000);
          cluster.isolate(List.of(node));
          Promise<Done> resumed =
              world.start(() -> Objects.requireNonNull(node.host().process()).suspend(60_000));
          world.sleep(5000);
          SimBranch elsewhere = cluster.client(cluster.node(0)).branch("main");
          elsewhere.write(tx -> tx.create("missed", "T", Map.of()));
          node.host().setClockError(-60_000);
          resumed.await();

          SimTransaction read = reader.weak();
          if (codeOf(() -> read.get("root")) == null) {
            assertThat(read.snapshotAgeMillis()).as("the snapshot's age").isGreaterThan(40_000);
          }
        });
  }

  private enum Client {
    /** It has only its node's clock. */
    BOLT,
    NEW,
    AWAKE,
    SUSPENDED
  }

  private static void readAfterSuspension(Stage stage, Client client) {
    SimBranch fork = stage.main.fork("fork");
    SimNode node = stage.node(2);
    // So that it has no other client.
    node.crash();
    node.start();
    stage.cluster.awaitHealthy();
    stage.world.sleep(5000);
    SimBranch reader = stage.cluster.client(node).withTimeout(1000).branch(fork);
    if (client != Client.NEW) {
      reader.weak().get(stage.left);
    }
    if (client == Client.SUSPENDED || client == Client.BOLT) {
      reader.weak().heardLate(20_000);
    }
    stage.cluster.isolate(List.of(node));
    Promise<Done> resumed =
        stage.world.start(() -> Objects.requireNonNull(node.host().process()).suspend(20_000));
    stage.world.sleep(3000);
    stage.via(0, fork).write(tx -> tx.set(stage.left, Map.of("level", 1)));
    node.host().setClockError(-20_000);
    resumed.await();
    long resumedNanos = stage.world.lane().nanos();
    if (client == Client.SUSPENDED) {
      assertThat(codeOf(() -> reader.strong().get(stage.left))).isNotNull();
    }

    for (int i = 0; i < 50; i++) {
      long awakeMillis = (stage.world.lane().nanos() - resumedNanos) / 1_000_000;
      SimTransaction read = reader.weak();
      codeOf(
          () -> {
            if (client == Client.BOLT) {
              read.query(Query.newBuilder().setText("RETURN 1").setOverBolt(true));
            }
            assertThat(read.number(stage.left, "level")).isZero();
            // With all clocks stopped, it is as in a cut that began on waking, 3 s before the
            // write.
            assertThat(read.snapshotAgeMillis())
                .isGreaterThan(client == Client.SUSPENDED ? awakeMillis - 3000 : 5000);
          });
      stage.world.sleep(100);
    }

    stage.world.sleep(5000);
    SimTransaction stale = reader.weak();
    assertThat(stale.number(stage.left, "level")).isZero();
    assertThat(stale.snapshotAgeMillis()).isGreaterThan(5000);

    stage.world.network().heal();
    stage.world.sleep(5000);
    SimTransaction read = reader.weak();
    assertThat(read.number(stage.left, "level")).isEqualTo(1);
    assertThat(read.snapshotAgeMillis()).isLessThanOrEqualTo(5000);
  }
}
