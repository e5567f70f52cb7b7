package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore gives back what the layers of a backup do not show: parents, tags and merge bases. */
class RestoredRelativesTest {
  private static void play(Consumer<Site> script) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(10_000));
          site.populate("main", "r", 3);
          script.accept(site);
        });
  }

  @Test
  void aTagAtTheFormerForkPointOfARebasedBranchComesBack() {
    play(
        site -> {
          long start = site.branch("main").fork("wet").info().getForkedAt();
          site.tag("wet", "start", start);
          String tagged = site.digest("wet");
          site.remove("main", "r0");
          new Commits(site).rebase("wet", Side.NEITHER);

          Site heir = site.restoredAs("heir");
          heir.age();

          assertThat(heir.digest("wet", start)).isEqualTo(tagged);
          assertThat(heir.restoredAs("next").digest("wet", start)).isEqualTo(tagged);
          heir.branch("wet").forkAt("again", start);
          assertThat(heir.digest("again")).isEqualTo(tagged);
          heir.assertSound();
        });
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,true"})
  void aForkKeepsItsParent(boolean atForkPoint, boolean parentIsRebased) {
    play(
        site -> {
          long start = site.branch("main").fork("wet").info().getForkedAt();
          site.populate("wet", "dam", 1);
          site.branch("wet").forkAt("retry", atForkPoint ? start : 0);
          if (parentIsRebased) {
            site.remove("main", "r0");
            new Commits(site).rebase("wet", Side.NEITHER);
            site.world.sleep(200_000);
          }
          site.populate("main", "elsewhere", 1);

          Site heir = site.restoredAs("first").restoredAs("heir");
          heir.age();

          assertThat(heir.branch("retry").info().getParent()).as("parent").isEqualTo("wet");
          assertThat(heir.graph("retry")).isEqualTo(site.graph("retry"));
          new Commits(heir).rebase("retry", Side.NEITHER);
          assertThat(heir.graph("retry")).isEqualTo(site.graph("wet"));
          heir.assertSound();
        });
  }

  @Test
  void aForkOfADeletedBranchIsNotRebasedOntoItsGrandparent() {
    play(
        site -> {
          SimBranch wet = site.branch("main").fork("wet");
          wet.forkAt("retry", wet.info().getForkedAt());
          site.client.deleteBranch("wet");

          Site heir = site.restoredAs("heir");

          assertThatThrownBy(() -> new Commits(heir).rebase("retry", Side.NEITHER))
              .hasMessageContaining("has been deleted");
        });
  }

  @Test
  void aBranchThatWasRestoredAloneMergesAsBeforeInARestoredCluster() {
    play(
        site -> {
          Restore backup = backUp(site);
          site.remove("main", "r0");
          finish(site, load(site, backup, "monday"), "monday");

          Site heir = site.restoredAs("heir");

          assertThat(new Merges(heir).merge("main", "monday").getConflictsList())
              .as("conflicts")
              .isEmpty();
          assertThat(heir.graph("monday")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  @KnownIssue(
      cause = "the records of sweeps, which prove a deletion, are in no backup",
      failsWith = "in the heir.*deleted or collected")
  void soItDoesOnceItsBackupsStampIsNoLongerKept() {
    play(
        site -> {
          Restore backup = backUp(site);
          site.remove("main", "r0");
          finish(site, load(site, backup, "monday"), "monday");
          forgetEarlierBackups(site);

          Site heir = site.restoredAs("heir");

          assertThat(new Merges(site).merge("main", "monday").getConflictsList()).isEmpty();
          assertThat(new Merges(heir).merge("main", "monday").getConflictsList())
              .as("the conflicts in the heir")
              .isEmpty();
        });
  }

  @Test
  void twoRestoresOfOneBranchDoNotDisturbEachOther() {
    play(
        site -> {
          Restore backup = backUp(site);
          Restore.Loaded one = load(site, backup, "one");
          Restore.Loaded other = load(site, backup, "other");

          finish(site, one, "one");
          finish(site, other, "other");

          assertThat(site.graph("other"))
              .isEqualTo(site.graph("main"))
              .isEqualTo(site.graph("one"));
        });
  }

  @Test
  void aDeletedBranchInQuarantineDoesNotStopBackups() {
    play(
        site -> {
          int id = site.branch("main").fork("wet").id();
          long kept = site.populate("wet", "old", 1);
          site.populate("wet", "lost", 1);
          Pair.export(new Pump(site.client.remote(), site.workers), 0, 0, "wet");
          new Merges(site).merge("wet", "main");
          site.branch("wet").forkAt("whole", kept);
          site.changeCatalog(
              update ->
                  update.put(Snapshots.branch(update, id).toBuilder().setQuarantinedAbove(kept)));
          site.client.deleteBranch("wet");

          assertThat(site.restoredAs("heir").graph("whole")).isEqualTo(site.graph("whole"));
        });
  }

  @Test
  void aBackupOutlastsTheRetentionOfABranchThatIsDeletedMeanwhile() {
    play(
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          String saved = site.digest("wet");
          AtomicBoolean begun = new AtomicBoolean();
          List<ByteString> chunks = new ArrayList<>();
          Consumer<Moved> slow =
              moved -> {
                if (!begun.getAndSet(true)) {
                  site.client.deleteBranch("wet");
                  site.age();
                  site.world.sleep(200_000);
                }
              };
          int id = site.branch("wet").id();

          Manifest manifest =
              new Pump(site.client.remote(), site.workers)
                  .backup(List.of("*"), 0, slow, (wave, chunk) -> chunks.add(chunk.bytes()))
                  .manifest();

          site.age();
          site.world.sleep(400_000);
          site.age();
          assertThat(site.cluster.node(0).gateway().catalog().view().branch(id)).isNull();
          Site heir = new Site(site.world, SimSpec.of(1).named("heir"));
          heir.restore(chunks, List.of(manifest));
          assertThat(heir.digest("wet")).isEqualTo(saved);
        });
  }

  @Test
  void aRestoredBranchKeepsWhatItsOwnRetentionCovers() {
    play(
        site -> {
          site.client.call(
              SettingsGrpc.getSetRetentionMethod(),
              SetRetentionRequest.newBuilder().setBranch("main").setMillis(200_000).build());
          site.branch("main").write(tx -> tx.create("loose", "Reach", Map.of()));
          List<ByteString> chunks = new ArrayList<>();
          Pump pump = new Pump(site.client.remote(), site.workers);
          Pump.Sink sink = (wave, chunk) -> chunks.add(chunk.bytes());
          Manifest full = pump.backup(List.of("*"), 0, moved -> {}, sink).manifest();
          site.world.sleep(190_000);
          site.branch("main").write(tx -> tx.link("root", "contains", "loose"));
          site.branch("main").write(tx -> tx.unlink("root", "contains", "loose"));
          Manifest later = pump.backup(List.of("*"), full.getStamp(), moved -> {}, sink).manifest();
          Site heir = new Site(site.world, site.cluster.spec().named("heir"));

          heir.restore(chunks, List.of(full, later));
          heir.age();

          assertThat(heir.graph("main").entities()).as("entities").containsKey("loose");
          site.world.sleep(200_000);
          heir.age();
          assertThat(heir.graph("main").entities()).doesNotContainKey("loose");
        });
  }

  @Test
  void aBranchThatIsRestoredFromAnOldBackupMergesWithoutFalseConflicts() {
    play(
        site -> {
          restoreMondayLongAfter(site, () -> site.remove("main", "r0"));
          assertThat(new Merges(site).merge("main", "monday").getConflictsList())
              .as("conflicts")
              .isEmpty();
          assertThat(site.graph("monday")).isEqualTo(site.graph("main"));
        });
  }

  @ParameterizedTest
  @CsvSource({"main", "wet"})
  void whatWasCollectedSinceThatBackupIsNotTakenForDeleted(String source) {
    play(
        site -> {
          site.branch("main").write(tx -> tx.link("r1", "feeds", "r2"));
          restoreMondayLongAfter(
              site,
              () -> {
                site.remove("main", "r0");
                site.branch("main")
                    .write(
                        tx -> List.of("r1", "r2").forEach(id -> tx.unlink("root", "contains", id)));
              });
          assertThat(site.hasRemainsOf("r2")).isFalse();
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
          site.branch("main").fork("wet");
          site.branch("monday").write(tx -> tx.link("root", "studies", "r1"));

          assertThat(new Merges(site).merge(source, "monday").getConflictsList())
              .map(MergeConflict::getId)
              .containsExactlyInAnyOrder("r1", "r2");
          site.assertSound();
        });
  }

  @Test
  @KnownIssue(
      cause = "only the id of a collected entity outlasts its remains",
      failsWith = "deleted or collected")
  void norIsItAConflictWhereAForkOfThatTimeWouldHaveNone() {
    play(
        site -> {
          restoreMondayLongAfter(
              site, () -> site.branch("main").write(tx -> tx.unlink("root", "contains", "r1")));
          assertThat(new Merges(site).merge("main", "monday").getConflictsList()).isEmpty();
        });
  }

  @Test
  @KnownIssue(
      cause = "the proof that a user deleted an entity does not outlast a rebase",
      failsWith = "deleted or collected")
  void aDeletionSinceAnOldBackupIsNoConflictAfterARebase() {
    play(
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "dam", 1);
          Restore backup = backUp(site);
          site.remove("wet", "dam0");
          site.age();
          site.populate("main", "elsewhere", 1);
          new Commits(site).rebase("wet", Side.NEITHER);
          forgetEarlierBackups(site);
          finish(site, load(site, backup, "wet", "monday"), "monday");

          assertThat(new Merges(site).merge("wet", "monday").getConflictsList()).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"wet", "main"})
  void whatAForkHasCollectedSinceIsNotTakenForDeletedAfterARebaseOrMerge(String source) {
    play(
        site -> {
          Merges merges = new Merges(site);
          site.tag("main", "start", site.branch("main").fork("wet").info().getForkedAt());
          merges.draw("wet", "root>dam>turbine");
          Restore backup = backUp(site);
          merges.cut("wet", "root", "dam");
          forgetEarlierBackups(site);
          if (source.equals("wet")) {
            new Commits(site).rebase("wet", Side.NEITHER);
          } else {
            merges.merge("wet", "main");
          }
          finish(site, load(site, backup, "wet", "monday"), "monday");
          site.branch("monday").write(tx -> tx.link("root", "studies", "dam"));

          merges.merge(source, "monday", Side.TARGET);

          assertThat(site.graph("monday").live()).as("what the root reaches").contains("turbine");
        });
  }

  @Test
  void whatThatForkHasDeletedIsNoConflictAfterAMerge() {
    play(
        site -> {
          site.tag("main", "start", site.branch("main").fork("wet").info().getForkedAt());
          site.populate("wet", "dam", 1);
          Restore backup = backUp(site);
          site.remove("wet", "dam0");
          forgetEarlierBackups(site);
          new Merges(site).merge("wet", "main");
          finish(site, load(site, backup, "wet", "monday"), "monday");

          assertThat(new Merges(site).merge("main", "monday").getConflictsList()).isEmpty();
          assertThat(site.graph("monday")).isEqualTo(site.graph("main"));
        });
  }

  /** By then the cluster has pruned all that only the backup's stamp had kept. */
  private static void restoreMondayLongAfter(Site site, Runnable changes) {
    Restore backup = backUp(site);
    changes.run();
    forgetEarlierBackups(site);
    finish(site, load(site, backup, "monday"), "monday");
  }

  private static void forgetEarlierBackups(Site site) {
    site.age();
    for (int i = 0; i < 5; i++) {
      backUp(site);
    }
    site.age();
  }

  static Restore backUp(Site site) {
    List<StoredChunk> chunks = new ArrayList<>();
    Pump.Backup backup =
        new Pump(site.client.remote(), site.workers)
            .backup(
                List.of("*"),
                0,
                moved -> {},
                (wave, chunk) -> chunks.add(StoredChunk.of(chunk.bytes())));
    return new Restore(chunks, List.of(backup.manifest()));
  }

  private static Restore.Loaded load(Site site, Restore backup, String name) {
    return load(site, backup, "main", name);
  }

  private static Restore.Loaded load(Site site, Restore backup, String branch, String name) {
    return backup.asMirror(branch, name, null, site.client.remote(), site.workers, moved -> {});
  }

  static void finish(Site site, Restore.Loaded loaded, String name) {
    site.branch(loaded.mirror()).forkAt(name, loaded.stamp());
    site.client.deleteBranch(loaded.mirror());
  }
}
