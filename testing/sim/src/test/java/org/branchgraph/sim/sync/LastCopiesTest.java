package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.control.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sync removes or overwrites a mirror when nothing is lost by that, and only then. */
class LastCopiesTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(10_000);

  private static void sync(Site from, Site to, String branch, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }

  private static List<String> prune(Site from, Site to, String glob) {
    Partner partner = new Partner(to.client.remote(), "");
    var selection =
        new Mirroring(from.client.remote(), from.workers).select(List.of(glob), partner, true);
    return partner.prune(selection.deleted()).getDeletedList();
  }

  @Test
  void aMirrorThatIsProtectedForTheSyncingUserIsNotPruned() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          pair.target.client.protect("origin/wet", "admin");
          pair.source.client.deleteBranch("wet");

          assertThat(prune(pair.source, pair.target, "w*")).as("pruned").isEmpty();
        });
  }

  @Test
  void aMirrorWithCommitsThatARevivalLostIsNotPruned() {
    Pair.play(
        2,
        SimSpec.of(4).withRules(rules -> rules.setBalance(false)),
        pair -> {
          SimCluster cluster = pair.source.cluster;
          SimBranch wet = pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          var members = cluster.shardOf(wet, "root").getReplicasList();
          List<SimNode> holders =
              cluster.nodes().stream().filter(node -> members.contains(node.name())).toList();
          holders.getFirst().crash();
          pair.world.sleep(5000);
          pair.source.populate("wet", "precious", 1);
          pair.sync(0, "wet");
          pair.world.sleep(1000);
          holders.subList(1, 3).forEach(SimNode::crash);
          holders.getFirst().start();
          pair.world.sleep(20_000);
          Admin.at(cluster, holders.getFirst()).reviveAndAccept(holders.subList(1, 3));
          pair.world.sleep(15_000);
          pair.source.client.deleteBranch("wet");

          assertThat(prune(pair.source, pair.target, "w*")).as("pruned").isEmpty();
        });
  }

  @Test
  void aMirrorIsPrunedHoweverManyPlansCameAfterItsLastSync() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          pair.source.client.deleteBranch("wet");
          for (int i = 0; i < 70; i++) {
            pair.pump.planBackup(List.of("*"), 0);
            pair.sync(0, "main");
          }
          pair.source.age();

          assertThat(prune(pair.source, pair.target, "w*"))
              .as("pruned")
              .containsExactly("origin/wet");
        });
  }

  @Test
  void theMirrorOfAPrunedMirrorIsPruned() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site far = new Site(pair.world, SPEC.named("far"));
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          sync(pair.target, far, "origin/wet", false);
          pair.source.client.deleteBranch("wet");
          prune(pair.source, pair.target, "w*");
          pair.target.age();

          assertThat(prune(pair.target, far, "origin/*"))
              .as("pruned")
              .containsExactly("origin/origin/wet");
        });
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aRelayedMirrorThatIsAheadNeedsATakeOver(boolean relayGoesBack, boolean direct) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = new Site(pair.world, SPEC.named("home"));
          Site relay = pair.source;
          Runnable onward =
              direct
                  ? () -> pair.sync(0, "origin/main")
                  : () -> pair.apply(pair.export(0, 0, "origin/main").chunks());
          sync(home, relay, "main", false);
          onward.run();
          Runnable homeBack = TwoHistoriesTest.coldCopy(home);
          Runnable relayBack = TwoHistoriesTest.coldCopy(relay);
          home.populate("main", "precious", 1);
          sync(home, relay, "main", false);
          onward.run();
          homeBack.run();
          if (relayGoesBack) {
            relayBack.run();
          }
          home.populate("main", "new", 1);
          sync(home, relay, "main", !relayGoesBack);

          assertThatThrownBy(onward::run).hasMessageContaining("--take-over");

          assertThat(pair.target.graph("origin/origin/main").entities()).containsKey("precious0");
          sync(relay, pair.target, "origin/main", true);
          home.populate("main", "later", 1);
          sync(home, relay, "main", false);
          onward.run();
          assertThat(pair.target.graph("origin/origin/main")).isEqualTo(home.graph("main"));
        });
  }

  @Test
  void aTakeOverWorksAfterAForkWasSyncedWithoutOne() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 2);
          Site heir = pair.source.restoredAs("heir");
          pair.source.populate("main", "lost", 1);
          pair.sync(0, "main");
          heir.branch("main").fork("wet");
          sync(heir, pair.target, "wet", false);

          sync(heir, pair.target, "*", true);

          assertThat(pair.target.graph("origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  @Test
  void aTimeOnAMirrorNeverGivesAnEarlierSyncThanTheLastBeforeIt() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          List<Long> stamps = new ArrayList<>();
          for (int night = 0; night < 4; night++) {
            pair.source.populate("main", night + "-", 1);
            pair.sync(0, "main");
            stamps.add(pair.target.branch("origin/main").latestStamp());
            if (night == 0) {
              pair.target.branch("origin/main").fork("study");
            }
            pair.target.age();
          }

          assertThat(ClientError.codeOf(() -> stampSoonAfter(pair.target, stamps.get(1))))
              .isEqualTo(ErrorCode.EXPIRED);
          for (long kept : List.of(stamps.getFirst(), stamps.getLast())) {
            assertThat(stampSoonAfter(pair.target, kept)).isEqualTo(kept);
          }
        });
  }

  @Test
  void aBranchThatIsNamedLikeAGlobDoesNotHideTheOthers() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").forkMany(List.of("night-*", "night-1"), 0);

          assertThatThrownBy(() -> pair.sync(0, "night-*")).hasMessageContaining("is also a glob");

          pair.sync(0, "night-[*]");
          assertThat(pair.target.branchNames()).containsOnly("main", "origin/night-*");
        });
  }

  @Test
  void aNameWithNoRoomForTheOriginDoesNotStopOtherBranches() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").forkMany(List.of("a".repeat(510), "wet"), 0);

          assertThatThrownBy(() -> pair.sync(0, "*")).hasMessageContaining("512");

          assertThat(pair.target.branchNames()).as("mirrors").contains("origin/wet");
        });
  }

  @Test
  void aReplacedMirrorThatIsUndeletedIsStillSpared() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.branch("main").fork("wet");
          Runnable putBack = TwoHistoriesTest.coldCopy(pair.source);
          pair.source.populate("wet", "precious", 1);
          pair.sync(0, "wet");
          pair.source.client.deleteBranch("wet");
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          BranchName mirror = BranchName.newBuilder().setName("origin/wet").build();
          pair.target.client.deleteBranch(mirror.getName());
          pair.target.client.call(BranchesGrpc.getPurgeBranchMethod(), mirror);
          pair.target.client.call(BranchesGrpc.getUndeleteBranchMethod(), mirror);
          putBack.run();

          assertThatThrownBy(() -> pair.sync(0, "wet")).hasMessageContaining("--take-over");
        });
  }

  @Test
  void aRestoredClusterPrunesTheMirrorsThatItsOriginalSynced() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          Site heir = pair.source.restoredAs("heir");
          heir.client.deleteBranch("wet");

          assertThat(prune(heir, pair.target, "w*")).as("pruned").containsExactly("origin/wet");
        });
  }

  @Test
  void itsOwnHeirPrunesThemTooButSparesWhatNoBackupHad() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          sync(new Site(pair.world, SPEC.named("home")), pair.source, "main", false);
          pair.source.branch("main").forkMany(List.of("early", "late", "ahead"), 0);
          pair.sync(0, "*", "origin/main");
          pair.source.client.deleteBranch("early");
          for (int i = 0; i < 130; i++) {
            pair.pump.planBackup(List.of("main"), 0);
          }
          Site heir = pair.source.restoredAs("first").restoredAs("heir");
          pair.source.populate("ahead", "precious", 1);
          pair.source.branch("main").fork("lost");
          pair.sync(0, "ahead", "lost");
          List.of("late", "ahead").forEach(heir.client::deleteBranch);

          assertThat(prune(heir, pair.target, "*"))
              .containsExactlyInAnyOrder("origin/early", "origin/late");
          assertThat(prune(heir, pair.target, "origin/*")).isEmpty();
        });
  }

  @Test
  void aClusterThatWasRestoredInPartSparesTheMirrorsOfTheRest() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(0, "wet");
          List<ByteString> chunks = new ArrayList<>();
          Pump.Backup backup =
              pair.pump.backup(
                  List.of("main"), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
          Site heir = new Site(pair.world, SPEC.named("heir"));
          heir.restore(chunks, List.of(backup.manifest()));

          assertThat(prune(heir, pair.target, "*")).isEmpty();
        });
  }

  @Test
  void aTakeOverByFilesWorksAfterAForkWasAppliedWithoutOne() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 2);
          Site heir = pair.source.restoredAs("heir");
          pair.source.populate("main", "lost", 1);
          pair.sync(0, "main");
          heir.branch("main").fork("wet");

          for (String branches : List.of("wet", "*")) {
            List<ByteString> chunks = new ArrayList<>();
            new Pump(heir.client.remote(), heir.workers, branches.equals("*"))
                .export(
                    List.of(branches),
                    0,
                    0,
                    moved -> {},
                    (wave, chunk) -> chunks.add(chunk.bytes()));
            assertThat(pair.apply(chunks)).isEmpty();
          }
          assertThat(pair.target.graph("origin/main")).isEqualTo(heir.graph("main"));
        });
  }

  @Test
  void pickingASyncNeverBringsTheOneBeforeItToo() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          List<Long> stamps = new ArrayList<>();
          for (String day : List.of("mon", "tue", "wed")) {
            pair.source.populate("main", day, 1);
            pair.sync(0, "main");
            stamps.add(pair.target.branch("origin/main").latestStamp());
            pair.target.age();
          }

          Commits commits = new Commits(pair.target);
          assertThat(
                  ClientError.codeOf(
                      () -> commits.pick("origin/main", stamps.get(1), "study", Side.NEITHER)))
              .isEqualTo(ErrorCode.EXPIRED);
          commits.pick("origin/main", stamps.get(2), "study", Side.NEITHER);
          assertThat(pair.target.graph("study").entities()).containsOnlyKeys("root", "wed0");
        });
  }

  @Test
  void aDeletedBranchThatWasNamedLikeAGlobHidesNoOthersEither() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.branch("main").fork("night-*");
          pair.sync(0, "night-*");
          pair.source.client.deleteBranch("night-*");
          pair.source.branch("main").fork("night-1");

          Mirroring mirroring = new Mirroring(pair.source.client.remote(), pair.source.workers);
          assertThat(mirroring.select(List.of("night-*"), pair.partner, false).branches())
              .containsExactly("night-*");
        });
  }

  private static long stampSoonAfter(Site partner, long stamp) {
    String time = Instant.ofEpochMilli(Stamps.toUnixMillis(stamp) + 1000).toString();
    return partner
        .client
        .call(
            BranchesGrpc.getFindStampMethod(),
            FindStampRequest.newBuilder().setBranch("origin/main").setWhen(time).build())
        .getStamp();
  }
}
