package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.History.play;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.Origins;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots that a restore or a mirror must keep, and those that it must not make up. */
class RestoredPastTest {
  @Test
  void pastThatWasNotRestoredIsExpiredThroughAnyFork() {
    Pair.play(
        2,
        pair -> {
          Site home = pair.source;
          long tagged = home.populate("main", "r", 2);
          Graph atTag = home.graph("main");
          home.tag("main", "surveyed", tagged);
          long untagged = home.remove("main", "r0");
          home.populate("main", "later", 1);
          Site heir = pair.target;
          home.restoreInto(heir);
          heir.branch("main").fork("study").fork("variant");

          for (String name : List.of("main", "study", "variant")) {
            assertThat(ClientError.codeOf(() -> heir.branch(name).at(untagged).get("r1")))
                .isEqualTo(ErrorCode.EXPIRED);
            assertThat(ClientError.codeOf(() -> heir.branch(name).forkAt("rescue", untagged)))
                .isEqualTo(ErrorCode.EXPIRED);
            assertThat(Site.graph(heir.branch(name).at(tagged))).isEqualTo(atTag);
          }
        });
  }

  @Test
  void tagOnAForkAtAnEarlierStampOfItsMirrorOutlastsRetentionAndIsBackedUp() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(5000),
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 3);
          Graph first = pair.source.graph("main");
          pair.sync(0, "main");
          long stamp = pair.partner.holdings().getBranches(0).getPublished(0);
          pair.source.remove("main", "r0");
          pair.sync(0, "main");
          lab.branch("origin/main").fork("study");
          lab.tag("study", "first", stamp);
          for (String id : List.of("r1", "r2")) {
            lab.age();
            pair.source.remove("main", id);
            pair.sync(0, "main");
          }

          for (Site site : List.of(lab, lab.restoredAs("heir"))) {
            assertThat(Site.graph(site.branch("study").at(stamp))).isEqualTo(first);
            assertThat(site.digest("study", stamp)).isEqualTo(lab.digest("study", stamp));
          }
        });
  }

  @Test
  void deletedForkOfAnEarlierSyncComesBackReadable() {
    Pair.play(
        2,
        SimSpec.of(1).withRetention(5000),
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 3);
          Graph first = pair.source.graph("main");
          pair.sync(0, "main");
          long stamp = pair.partner.holdings().getBranches(0).getPublished(0);
          pair.source.remove("main", "r0");
          pair.sync(0, "main");
          lab.branch("origin/main").fork("study").forkAt("trial", stamp);
          lab.age();
          lab.client.deleteBranch("trial");
          pair.source.remove("main", "r1");
          pair.sync(0, "main");

          var trial = BranchName.newBuilder().setName("trial").build();
          lab.client.call(BranchesGrpc.getUndeleteBranchMethod(), trial);

          assertThat(lab.graph("trial")).isEqualTo(first);
          assertThat(lab.restoredAs("heir").graph("trial")).isEqualTo(first);
        });
  }

  @Test
  void tagBelowAForkPointOutlastsALaterBackupOfMain() {
    Site.play(
        1,
        site -> {
          long early = site.populate("main", "a", 1);
          long calibrated = site.populate("main", "b", 1);
          site.tag("main", "calibrated", calibrated);
          site.branch("main").forkAt("wet", calibrated);
          site.populate("wet", "w", 1);
          site.tag("wet", "before", early);
          Site heir = new Site(site.world, site.cluster.spec().named("heir"));

          RestoreResult result = restoreTwoBackups(site, () -> site.populate("main", "c", 1), heir);

          assertThat(result.getLostTagsList()).isEmpty();
          assertThat(heir.graph("main").live()).contains("c0");
          assertThat(heir.digest("wet", early)).isEqualTo(site.digest("wet", early));
          assertThat(heir.branch("wet").info().getParent()).isEqualTo("main");
        });
  }

  @Test
  void tagsThatALaterBackupOfMainSetBetweenForkPointsAreRestoredWithThem() {
    Site.play(
        4,
        site -> {
          List<Long> stamps = new ArrayList<>();
          for (int i = 0; i < 3; i++) {
            stamps.add(site.scramble("main", 6, true));
            site.scramble("main", 6, true);
            site.branch("main").fork("wet" + i);
          }
          Site heir = new Site(site.world, site.cluster.spec().named("heir"));
          Runnable tagging =
              () -> {
                stamps.add(site.scramble("main", 6, true));
                stamps.forEach(stamp -> site.tag("main", "t" + stamp, stamp));
                site.scramble("main", 6, true);
              };

          assertThat(restoreTwoBackups(site, tagging, heir).getLostTagsList()).isEmpty();

          stamps.forEach(
              stamp ->
                  assertThat(heir.digest("main", stamp)).isEqualTo(site.digest("main", stamp)));
          for (String fork : List.of("wet0", "wet1", "wet2")) {
            assertThat(heir.branch(fork).info().getParent()).isEqualTo("main");
            assertThat(new Merges(heir).merge("main", fork).getConflictsList()).isEmpty();
            assertThat(heir.graph(fork)).isEqualTo(site.graph("main"));
          }
          heir.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatMainCollectedBeforeALaterBackupIsNotTakenForDeleted(boolean remainsArePruned) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(5000));
          site.populate("main", "r", 2);
          site.branch("main").fork("wet");
          Site heir = new Site(world, site.cluster.spec().named("heir"));
          Runnable collecting =
              () -> {
                if (remainsArePruned) {
                  site.client.deleteBranch("wet");
                  site.forgetPartners();
                }
                site.branch("main").write(tx -> tx.unlink("root", "contains", "r1"));
                site.age();
                world.sleep(310_000);
                site.age();
              };
          restoreTwoBackups(site, collecting, heir);
          heir.branch("wet").write(tx -> tx.link("r0", "feeds", "r1"));

          assertThat(new Merges(heir).merge("main", "wet").getConflictsList())
              .extracting(MergeConflict::getSource)
              .isEqualTo(remainsArePruned ? List.of("deleted or collected") : List.of());
          assertThat(heir.graph("wet").live()).contains("r1");
        });
  }

  @Test
  void deletionBeforeALaterBackupOfMainMergesWithoutConflict() {
    Site.play(
        1,
        site -> {
          site.populate("main", "r", 3);
          site.branch("main").fork("wet");
          site.populate("wet", "w", 1);
          Site heir = new Site(site.world, site.cluster.spec().named("heir"));
          restoreTwoBackups(site, () -> site.remove("main", "r2"), heir);

          assertThat(new Merges(site).merge("main", "wet").getConflictsList()).isEmpty();
          assertThat(new Merges(heir).merge("main", "wet").getConflictsList()).isEmpty();
        });
  }

  /** One of all branches, and after the change a whole one of main alone. */
  private static RestoreResult restoreTwoBackups(Site site, Runnable change, Site heir) {
    List<ByteString> chunks = new ArrayList<>();
    Pump pump = new Pump(site.client.remote(), site.workers);
    Function<String, Manifest> backUp =
        branches ->
            pump.backup(
                    List.of(branches), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
                .manifest();
    Manifest all = backUp.apply("*");
    change.run();
    Manifest ofMain = backUp.apply("main");
    return heir.restore(chunks, List.of(all, ofMain));
  }

  @Test
  void studyThatMergedASinceDeletedScenarioMergesHomeAfterARestore() {
    play(
        2,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("wet", "r0", 7);
          home.sync("main", lab, "basin");
          home.sync("wet", lab, "basin");
          lab.fork("basin/main", "study");
          lab.merge("basin/wet", "study");
          home.set("wet", "r0", 8);
          home.merge("wet", "main");
          home.delete("wet");
          home.backUp();

          History restored = home.restored("restored");
          lab.set("study", "gauge", 1);
          lab.sync("study", restored, "lab");
          restored.merge("lab/study", "main");
        });
  }

  @Test
  void studyThatMergedAnExportMergesHomeAfterARestore() {
    play(
        2,
        home -> {
          History lab = home.another("lab");
          long first = home.syncByFiles("main", 0, lab, "basin");
          lab.fork("basin/main", "study");
          home.set("main", "r0", 7);
          home.syncByFiles("main", first, lab, "basin");
          lab.merge("basin/main", "study");
          for (int night = 8; night < 14; night++) {
            home.set("main", "r0", night);
            home.backUp();
          }

          History restored = home.restored("restored");
          lab.set("study", "gauge", 1);
          lab.syncByFiles("study", 0, restored, "lab");
          restored.merge("lab/study", "main");
        });
  }

  @Test
  void commitThatRacesARestoreIsRefusedOrRefusesIt() {
    Pair.play(
        40,
        pair -> {
          pair.source.populate("main", "r", 2);
          Site heir = pair.target;
          List<ByteString> chunks = new ArrayList<>();
          Pump.Backup backup =
              pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, c) -> chunks.add(c.bytes()));
          pair.apply(chunks);
          SimTransaction tx = heir.branch("main").strong();
          tx.create("reading", "Gauge", Map.of());
          tx.link("root", "contains", "reading");

          var restoring =
              pair.world.lane().spawn(() -> isRestored(pair, List.of(backup.manifest())));
          pair.world.sleep(pair.world.random().nextLong(30));
          ErrorCode refusal = ClientError.codeOf(tx::commit);
          boolean restored = restoring.await();

          assertThat(refusal).isEqualTo(restored ? ErrorCode.NOT_FOUND : null);
          assertThat(heir.graph("main").live()).contains(restored ? "r0" : "reading");
          heir.populate("main", "after", 1);
        });
  }

  @Test
  void restoreWhoseNodeDiesLeavesAMainThatTakesCommits() {
    Pair.play(
        12,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 2);
          pair.apply(pair.export(0, 0, "main").chunks());
          SimNode node = pair.target.cluster.node(0);
          Gateway gateway = node.gateway();
          var restoring = pair.world.lane().spawn(() -> isRestored(pair, List.of()));
          long epoch = requireNonNull(gateway.catalog().view().branchNamed("main")).getEpoch();
          while (requireNonNull(gateway.catalog().view().branchNamed("main")).getEpoch() == epoch) {
            pair.world.sleep(1);
          }
          node.crash();
          pair.world.sleep(200_000);
          assertThat(restoring.await()).isFalse();
          node.start();
          pair.world.sleep(130_000);

          pair.target.populate("main", "after", 1);
          assertThat(pair.target.graph("main").live()).contains("after0");
        });
  }

  @Test
  void restoredClusterStillForksOnceTheShardOfItsFirstMainIsGone() {
    play(
        1,
        home -> {
          home.backUp();
          History restored = home.restored("restored");
          restored.age();
          assertThat(restored.storedBranches()).isOne();
          home.site.world.sleep(60_000);
          assertThat(restored.catalog().shards())
              .noneMatch(shard -> shard.getFrom() <= Keys.firstPosition(Charter.MAIN_ID));

          restored.fork("main", "wet");
          assertThat(restored.stored("wet")).isEqualTo(home.stored("main"));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"wet", "dry"})
  void forksOfMirrorsMergeFromTheBaseOfAMergeThatTheirSourceMade(String other) {
    play(
        2,
        home -> {
          History lab = home.another("lab");
          List.of("wet", "dry").forEach(name -> home.fork("main", name));
          home.set("wet", "r0", 7);
          home.merge("wet", "main");
          home.merge("wet", "dry");
          home.set("wet", "r1", 8);
          home.set("main", "r0", 9);
          List.of("main", "wet", "dry").forEach(name -> home.sync(name, lab, "basin"));
          lab.fork("basin/main", "x");
          lab.fork("basin/" + other, "y");
          lab.backUp();

          lab.merge("y", "x");
          History restored = lab.restored("restored");
          restored.backUp();
          restored.restored("again").merge("y", "x");
          restored.merge("y", "x");
        });
  }

  @Test
  void commandOfTheLastReleaseIsRefusedABackupThatItWouldMisread() {
    Pair.play(
        1,
        pair -> {
          List<ByteString> chunks = new ArrayList<>();
          pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, c) -> chunks.add(c.bytes()));
          Partner old = new Partner(pair.target.client.remote(), Origins.OLD_RESTORING);

          assertThatThrownBy(() -> old.apply(chunks)).hasMessageContaining("newer release");
          assertThat(old.apply(pair.export(0, 0, "main").chunks())).hasSize(1);
        });
  }

  private static boolean isRestored(Pair pair, List<Manifest> manifests) {
    return ClientError.codeOf(() -> pair.partner.restore(manifests)) == null;
  }
}
