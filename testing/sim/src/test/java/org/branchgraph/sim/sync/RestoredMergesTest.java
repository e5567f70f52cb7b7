package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.History.play;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges whose bases or remains a backup does not get from the catalog's pins. */
class RestoredMergesTest {
  @Test
  void whatWentLongAgoSinceAForgottenBaseIsNotTakenForDeleted() {
    play(
        2,
        home -> {
          changeSinceAForgottenBase(
              home,
              () -> home.site.branch("main").write(tx -> tx.unlink("root", "contains", "r1")));

          List<MergeConflict> doubts = conflicts(home, "main", "review");
          assertThat(doubts).extracting(MergeConflict::getId).containsExactly("r1");
          assertThat(conflicts(home.restored("restored"), "main", "review")).isEqualTo(doubts);
        });
  }

  @Test
  void deletionSinceThenMergesWhileItsTombstoneIsStored() {
    play(2, home -> assertOldDeletionMerges(home, () -> home));
  }

  @Test
  void soDoesItAfterARestore() {
    play(2, home -> assertOldDeletionMerges(home, () -> home.restored("restored")));
  }

  private static void assertOldDeletionMerges(History home, Supplier<History> where) {
    changeSinceAForgottenBase(
        home,
        () -> {
          home.site.tag("main", "before", 0);
          home.site.remove("main", "r1");
        });
    Site site = where.get().site;
    assertThat(new Merges(site).merge("main", "review").getConflictsList())
        .extracting(MergeConflict::getSource)
        .isEmpty();
    assertThat(site.graph("review")).isEqualTo(site.graph("main"));
  }

  private static void changeSinceAForgottenBase(History home, Runnable change) {
    History lab = home.another("lab");
    home.sync("main", lab, "basin");
    lab.fork("basin/main", "study");
    home.site.forgetPartners();
    change.run();
    home.age();
    lab.sync("study", home, "lab");
    home.fork("lab/study", "review");
    home.backUp();
  }

  @Test
  void deletionPassesThroughAStudyThatNeverHadTheEntity() {
    play(1, home -> assertDeletionPasses(home, false));
  }

  @Test
  void soItDoesOnceBothClustersAreRestored() {
    play(1, home -> assertDeletionPasses(home, true));
  }

  @Test
  void deletionIsNotDoubtedInAStudyThatWasRestoredWithAReplacedMirror() {
    play(
        1,
        first -> {
          History lab = first.another("lab");
          first.set("main", "gauge", 1);
          first.fork("main", "wet");
          first.set("main", "r0", 7);
          first.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "gauge", 0);
          lab.delete("basin/main");
          lab.backUp();
          History heir = lab.restored("heir");
          heir.age();
          first.site.branch("wet").write(tx -> tx.set("gauge", Map.of("datum", 3)));
          first.sync("wet", heir, "basin");

          assertThat(conflicts(heir, "basin/wet", "study"))
              .extracting(MergeConflict::getTarget)
              .containsExactly("deleted");
        });
  }

  @Test
  void restoredMirrorKeepsTheRemainsThatItIsTrustedFor() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          new Merges(home.site).draw("main", "dam>turbine");
          home.fork("main", "wet");
          home.age();
          new Merges(home.site).draw("wet", "root>dam");
          for (String study : List.of("study", "later")) {
            home.sync("main", lab, "basin");
            lab.fork("basin/main", study);
            home.set("main", "r0", 7);
          }
          lab.delete("basin/main");
          lab.backUp();
          History heir = lab.restored("heir");
          heir.delete("later");
          heir.site.forgetPartners();
          heir.age();
          heir.storedBranches();
          heir.age();
          home.sync("wet", heir, "basin");

          assertThat(new Merges(heir.site).merge("basin/wet", "study").getConflictsList())
              .isEmpty();
          assertThat(heir.site.graph("study").live()).contains("dam", "turbine");
        });
  }

  private static void assertDeletionPasses(History first, boolean restoresLab) {
    History lab = first.another("lab");
    first.fork("main", "wet");
    first.set("main", "r0", 7);
    first.sync("main", lab, "basin");
    lab.fork("basin/main", "early");
    lab.fork("basin/main", "late");
    first.merge("main", "wet");
    first
        .site
        .branch("wet")
        .write(
            tx -> {
              tx.create("dam", "Dam", Map.of());
              tx.link("root", "contains", "dam");
            });
    first.backUp();
    History home = first.restored("home2");
    History.send(home.site, History.request("wet", "main"));
    home.sync("main", lab, "basin");
    History.send(lab.site, History.request("basin/main", "early"));
    home.site.remove("wet", "dam");
    home.sync("wet", lab, "basin");
    if (restoresLab) {
      lab.backUp();
      lab = lab.restored("heir");
    }
    home.sync("wet", lab, "basin");
    History.send(lab.site, History.request("basin/wet", "late"));

    assertThat(conflicts(lab, "late", "early")).isEmpty();
  }

  @Test
  void ownSnapshotThatAMirrorsSourceMergedStaysABase() {
    play(
        2,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.set("wet", "r0", 7);
          home.sync("wet", lab, "basin");
          lab.merge("basin/wet", "study");
          lab.sync("study", home, "lab");
          home.fork("lab/study", "review");
          home.set("wet", "r0", 8);
          home.site.forgetPartners();
          home.backUp();

          home.restored("restored").merge("wet", "review");
        });
  }

  @Test
  void idThatWasCollectedLongAgoAndMadeAgainOnBothSidesMergesAsInTheOriginal() {
    play(
        1,
        home -> {
          Site site = home.site;
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of()));
          while (site.graph("main").entities().containsKey("dam")) {
            site.world.sleep(1000);
            site.client.collect(false);
          }
          home.backUp();
          home.age();
          home.fork("main", "wet");
          ImmutableMap.of("main", "Dam", "wet", "Weir")
              .forEach(
                  (branch, type) ->
                      site.branch(branch)
                          .write(
                              tx -> {
                                tx.create("dam", type, Map.of());
                                tx.link("root", "has", "dam");
                              }));
          home.backUp();

          History restored = home.restored("restored");
          assertThat(conflicts(restored, "wet", "main"))
              .isNotEmpty()
              .isEqualTo(conflicts(home, "wet", "main"));
          assertThat(conflicts(restored, "main", "wet")).isEqualTo(conflicts(home, "main", "wet"));
        });
  }

  @Test
  void remainsThatOnlyAPartnersCopyStillHasMakeNoConflict() {
    play(
        1,
        home -> {
          Site site = home.site;
          site.tag("main", "old", site.branch("main").latestStamp());
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of("height", 40)));
          while (site.graph("main").entities().containsKey("dam")) {
            site.world.sleep(1000);
            site.client.collect(false);
          }
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "r0", 7);
          site.forgetPartners();
          home.age();
          lab.sync("study", home, "lab");
          home.fork("lab/study", "review");

          assertThat(conflicts(home, "main", "review")).isEmpty();
        });
  }

  @Test
  void studyThatMergedAScenarioWhichWasThenDeletedUnmergedComesHome() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.set("main", "r0", 7);
          home.fork("main", "wet");
          home.set("main", "r0", 8);
          home.sync("main", lab, "basin");
          home.sync("wet", lab, "basin");
          lab.merge("basin/wet", "study");
          home.delete("wet");
          home.backUp();
          lab.sync("study", home, "lab");
          assertThat(conflicts(home, "lab/study", "main")).isEmpty();

          History restored = home.restored("restored");
          lab.sync("study", restored, "lab");
          restored.merge("lab/study", "main");
        });
  }

  @Test
  void studyOfADeletedScenarioThatHadMergedMainComesHome() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 7);
          home.merge("main", "wet");
          home.set("main", "r0", 8);
          List.of("main", "wet").forEach(name -> home.sync(name, lab, "basin"));
          lab.fork("basin/wet", "study");
          home.delete("wet");
          home.backUp();

          History restored = home.restored("restored");
          lab.sync("study", restored, "lab");
          restored.merge("lab/study", "main");
        });
  }

  @Test
  void garbageThatAStudyMergedFromAMirrorConflictsWithNoNewEntity() {
    useIdAgainAfterAStudyMerged("main", lab -> {});
  }

  @Test
  void garbageThatAStudyMergedFromAScenarioConflictsWithNoNewEntity() {
    useIdAgainAfterAStudyMerged("wet", lab -> {});
  }

  @Test
  void norDoesItIfTheStudyHasMergedAnotherStudyToo() {
    useIdAgainAfterAStudyMerged(
        "wet",
        lab -> {
          lab.fork("basin/main", "other");
          lab.set("other", "r1", 7);
          lab.merge("other", "study");
        });
  }

  @Test
  void garbageThatAThirdBranchMadeStillConflictsWithANewEntity() {
    play(
        1,
        home -> {
          home.fork("main", "study");
          home.fork("main", "other");
          collectDam(home.site, "other");
          home.merge("other", "study");
          makeWeir(home.site);

          assertThat(conflicts(home, "study", "main"))
              .extracting(MergeConflict::getKind)
              .containsExactly("type");
        });
  }

  @Test
  void idThatBothUsedAgainAndOneDeletedMergesAlikeBeforeAndAfterPruning() {
    play(
        1,
        home -> {
          useIdAgainOnBothAndDelete(home, tx -> tx.create("dam", "Gauge", Map.of()));
          List<MergeConflict> before = conflicts(home, "study", "main");
          home.age();

          assertThat(before).isEmpty();
          assertThat(conflicts(home, "study", "main")).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"study,main", "main,study"})
  void entityThatWasCreatedUnderSuchAnIdSurvivesTheMerge(String source, String target) {
    play(
        2,
        home -> {
          useIdAgainOnBothAndDelete(home, tx -> tx.create("dam", "Gauge", Map.of()));
          Graph made = home.site.graph("study");

          assertThat(new Merges(home.site).merge(source, target).getConflictsList()).isEmpty();
          assertThat(home.site.graph(target)).isEqualTo(made);
          home.site.assertSound();
        });
  }

  @Test
  void putUpdatesTheOldEntityAndSoConflictsWithTheDeletion() {
    play(
        1,
        home -> {
          useIdAgainOnBothAndDelete(home, tx -> tx.put("dam", "Gauge", Map.of(), ByteString.EMPTY));

          assertThat(conflicts(home, "study", "main"))
              .extracting(MergeConflict::getId)
              .containsExactly("dam");
        });
  }

  @Test
  void createdEntityMakesNoConflictEitherIfBothSidesHaveMergedOtherBranches() {
    play(
        1,
        home -> {
          useIdAgainOnBothAndDelete(home, tx -> tx.create("dam", "Gauge", Map.of()));
          for (String side : List.of("main", "study")) {
            home.fork(side, side + "-variant");
            home.set(side + "-variant", "r0", 7);
            new Merges(home.site).merge(side + "-variant", side);
          }

          assertThat(conflicts(home, "study", "main")).isEmpty();
        });
  }

  private static void useIdAgainOnBothAndDelete(History home, Consumer<SimTransaction> inStudy) {
    Site site = home.site;
    collectDam(site, "main");
    home.fork("main", "study");
    site.branch("study").write(inStudy.andThen(tx -> tx.link("root", "shows", "dam")));
    site.branch("main").write(tx -> tx.create("dam", "Weir", Map.of()));
    site.branch("main").write(tx -> tx.delete("dam"));
  }

  @Test
  void garbageThatAnOldScenarioMergedFromAStudyConflictsWithNoNewEntity() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "r0", 7);
          home.age();
          lab.sync("study", home, "lab");
          home.merge("lab/study", "wet");
          makeWeir(home.site);

          assertThat(conflicts(home, "wet", "main")).isEmpty();
        });
  }

  private static void useIdAgainAfterAStudyMerged(String branch, Consumer<History> thenInLab) {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          collectDam(home.site, "main");
          if (!branch.equals("main")) {
            home.fork("main", branch);
            home.set(branch, "r0", 7);
          }
          home.sync(branch, lab, "basin");
          lab.merge("basin/" + branch, "study");
          thenInLab.accept(lab);
          if (!branch.equals("main")) {
            home.merge(branch, "main");
          }
          home.age();
          makeWeir(home.site);
          lab.sync("study", home, "lab");

          assertThat(conflicts(home, "lab/study", "main")).isEmpty();
          Graph before = home.site.graph("main");
          new Merges(home.site).merge("lab/study", "main");
          assertThat(home.site.graph("main").only("dam"::equals))
              .isEqualTo(before.only("dam"::equals));
        });
  }

  static void collectDam(Site site, String branch) {
    site.branch(branch).write(tx -> tx.create("dam", "Dam", Map.of()));
    while (site.graph(branch).entities().containsKey("dam")) {
      site.world.sleep(1000);
      site.client.collect(false);
    }
  }

  private static void makeWeir(Site site) {
    site.branch("main")
        .write(
            tx -> {
              tx.create("dam", "Weir", Map.of());
              tx.link("root", "has", "dam");
            });
  }

  @Test
  void copyOfATaggedMirrorLearnsThatItFollowsARestoredSource() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          History third = home.another("third");
          home.sync("main", lab, "basin");
          lab.site.tag("basin/main", "paper", 0);
          lab.sync("basin/main", third, "lab");
          home.backUp();
          History heir = home.restored("heir");
          heir.set("main", "r0", 7);
          heir.sync("main", lab, "basin");
          lab.sync("basin/main", third, "lab");
          third.fork("lab/basin/main", "study");
          third.set("study", "gauge", 1);
          heir.set("main", "r0", 0);

          third.sync("study", heir, "third");
          heir.merge("third/study", "main");
        });
  }

  private static List<MergeConflict> conflicts(History history, String source, String target) {
    return History.send(history.site, History.request(source, target).setDryRun(true))
        .getConflictsList();
  }
}
