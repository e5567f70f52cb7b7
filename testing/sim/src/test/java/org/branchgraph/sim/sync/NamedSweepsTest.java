package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.branchgraph.sim.sync.History.play;
import static org.branchgraph.sim.sync.RestoredMergesTest.collectDam;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.Selection;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Remains name their sweep, and count for nothing against a side that has pruned them. */
class NamedSweepsTest {
  @Test
  void nameSurvivesSyncsMergesAndRestores() {
    play(
        1,
        first -> {
          History lab = first.another("lab");
          first.fork("main", "wet");
          collectDam(first.site, "main");
          first.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "r0", 7);
          first.age();
          lab.backUp();
          lab.restored("heir").sync("study", first, "lab");
          first.merge("lab/study", "wet");
          first.backUp();
          Site home = first.restored("home2").site;
          make(home, "main", "Weir");

          assertThat(new Merges(home).merge("wet", "main").getConflictsList()).isEmpty();
          assertThat(typeOfDam(home, "main")).isEqualTo("Weir");
        });
  }

  @Test
  void scenarioThatMergedMainAfterPruningHasDeletedNothing() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.age();
          home.merge("main", "wet");
          home.sync("wet", lab, "basin");
          put(lab.site, "study", "Weir");

          assertThat(conflicts(lab.site, "basin/wet", "study")).isEmpty();
        });
  }

  @Test
  void norHasOneThatIsForkedFromAnOlderTag() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.tag("main", "early");
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.age();
          home.forkTag("early", "wet");
          home.merge("main", "wet");
          home.syncByFiles("wet", 0, lab, "basin");

          assertThatStudyKeepsItsWeir(lab.site);
        });
  }

  @Test
  void norOneOfARestoredCluster() {
    play(
        1,
        first -> {
          History lab = first.another("lab");
          first.fork("main", "wet");
          collectDam(first.site, "main");
          first.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          first.backUp();
          History home = first.restored("home2");
          home.age();
          home.merge("main", "wet");
          home.sync("wet", lab, "basin");

          assertThatStudyKeepsItsWeir(lab.site);
        });
  }

  @Test
  void norOneThatComesByFiles() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          collectDam(home.site, "main");
          home.syncByFiles("main", 0, lab, "basin");
          lab.fork("basin/main", "study");
          home.age();
          home.merge("main", "wet");
          home.syncByFiles("wet", 0, lab, "basin");

          assertThatStudyKeepsItsWeir(lab.site);
        });
  }

  @Test
  void norOneThatIsSentToAPartnerThatWasForgotten() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.site.forgetPartners();
          home.age();
          home.merge("main", "wet");
          home.sync("wet", lab, "basin");

          assertThatStudyKeepsItsWeir(lab.site);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasCollectedWhileThePartnerWasForgottenIsNotCalledDeleted(boolean syncedAgain) {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          make(home.site, "main", "Dam");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.fork("basin/main", "other");
          lab.site.branch("study").write(tx -> tx.link("root", "shows", "dam"));
          home.site.forgetPartners();
          if (syncedAgain) {
            home.age();
            home.set("main", "r0", 7);
            home.sync("main", lab, "basin");
          }
          home.site.branch("main").write(tx -> tx.unlink("root", "has", "dam"));
          home.age();
          home.sync("main", lab, "basin");

          assertThat(conflicts(lab.site, "basin/main", "study"))
              .extracting(MergeConflict::getSource)
              .isEqualTo(syncedAgain ? List.of() : List.of("deleted or collected"));
          lab.site.remove("other", "r1");
          assertThat(conflicts(lab.site, "other", "study")).isEmpty();
        });
  }

  /** Only the partner had a snapshot from before the sweep, so forgetting it frees the remains. */
  @ParameterizedTest
  @CsvSource({"NEITHER,true", "TARGET,true", "SOURCE,false"})
  void lackInAForkOfAForgottenPartnersOlderStudyStopsTheMerge(Side prefer, boolean stays) {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "old");
          lab.set("old", "r0", 7);
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.site.forgetPartners();
          home.age();
          assertThat(home.site.hasRemainsOf("dam")).isFalse();
          lab.sync("old", home, "lab");
          home.fork("lab/old", "wet");
          home.merge("main", "wet");
          home.sync("wet", lab, "basin");
          put(lab.site, "study", "Weir");

          assertThat(new Merges(lab.site).merge("basin/wet", "study", prefer).getConflictsList())
              .extracting(MergeConflict::getId, MergeConflict::getSource)
              .containsExactly(tuple("dam", "deleted or collected"));
          assertThat(lab.site.graph("study").live().contains("dam")).isEqualTo(stays);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sentRemainsGoWithTheLastOlderScenario(boolean forgotten) {
    play(
        1,
        home -> {
          home.fork("main", "wet");
          collectDam(home.site, "main");
          home.sync("main", home.another("lab"), "basin");
          home.fork("main", "dry");
          if (forgotten) {
            home.site.forgetPartners();
          }
          home.age();
          assertThat(home.site.hasRemainsOf("dam")).isTrue();

          home.delete("wet");
          home.age();
          assertThat(home.site.hasRemainsOf("dam")).isFalse();
        });
  }

  @Test
  void deletionStillCountsOnceItsTombstoneIsPruned() {
    play(
        1,
        home -> {
          Site site = home.site;
          Merges merges = new Merges(site);
          home.fork("main", "wet");
          merges.draw("wet", "root>dam");
          merges.merge("wet", "main");
          merges.cut("main", "root", "dam");
          site.branch("main").write(tx -> tx.delete("dam"));
          merges.cut("wet", "root", "dam");
          site.age();
          merges.merge("wet", "main");
          home.age();
          put(site, "wet", "Weir");

          assertThat(conflicts(site, "wet", "main"))
              .extracting(MergeConflict::getId, MergeConflict::getTarget)
              .containsExactly(tuple("dam", "deleted"));
        });
  }

  @Test
  void soItDoesOnAPartnerWhoseStudyHasPutTheEntity() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          Merges merges = new Merges(home.site);
          home.fork("main", "wet");
          merges.draw("wet", "root>dam");
          merges.merge("wet", "main");
          merges.cut("main", "root", "dam");
          home.site.branch("main").write(tx -> tx.delete("dam"));
          merges.cut("wet", "root", "dam");
          home.site.age();
          merges.merge("wet", "main");
          home.sync("wet", lab, "basin");
          lab.fork("basin/wet", "study");
          put(lab.site, "study", "Weir");
          home.age();
          home.sync("main", lab, "basin");

          assertThat(conflicts(lab.site, "basin/main", "study"))
              .extracting(MergeConflict::getId, MergeConflict::getSource)
              .containsExactly(tuple("dam", "deleted"));
        });
  }

  @Test
  void garbageThatALimitedMergeBroughtFromAThirdBranchConflictsWithANewEntity() {
    play(
        1,
        home -> {
          home.fork("main", "study");
          home.fork("main", "other");
          collectDam(home.site, "other");
          History.send(
              home.site,
              History.request("other", "study").setOnly(Selection.newBuilder().addTypes("Dam")));
          make(home.site, "main", "Weir");

          assertThat(conflicts(home.site, "study", "main"))
              .extracting(MergeConflict::getKind)
              .containsExactly("type");
        });
  }

  @Test
  void putOnAPartnersRemainsMergesAlikeBeforeAndAfterPruning() {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          collectDam(home.site, "main");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          put(lab.site, "study", "");
          make(home.site, "main", "Dam");
          lab.sync("study", home, "lab");
          home.fork("lab/study", "review");
          List<MergeConflict> before = conflicts(home.site, "main", "review");
          home.age();

          assertThat(before).extracting(MergeConflict::getKind).containsExactly("type");
          assertThat(conflicts(home.site, "main", "review")).isEqualTo(before);
        });
  }

  @ParameterizedTest
  @CsvSource({"NEITHER,Weir", "TARGET,Weir", "SOURCE,Dam"})
  void carriedRemainsWithoutANameStopTheMerge(Side prefer, String type) {
    play(
        2,
        home -> {
          home.fork("main", "wet");
          home.site.commit("wet", List.of(Remains.of(Records.header("dam", "Dam", List.of()), 0)));
          make(home.site, "main", "Weir");

          assertThat(new Merges(home.site).merge("wet", "main", prefer).getConflictsList())
              .extracting(MergeConflict::getId, MergeConflict::getSource)
              .contains(tuple("dam", "deleted or collected"));
          assertThat(typeOfDam(home.site, "main")).isEqualTo(type);
        });
  }

  @Test
  void soDoesADeletionOverSuchRemainsThatMayBeOfTheOtherSidesEntity() {
    play(
        2,
        home -> {
          Site site = home.site;
          site.commit("main", List.of(Remains.of(Records.header("dam", "Dam", List.of()), 0)));
          home.fork("main", "wet");
          make(site, "wet", "Gauge");
          site.branch("main").write(tx -> tx.create("dam", "Weir", Map.of()));
          site.branch("main").write(tx -> tx.delete("dam"));

          assertThat(new Merges(site).merge("wet", "main", Side.SOURCE).getConflictsList())
              .extracting(MergeConflict::getId, MergeConflict::getTarget)
              .containsExactly(tuple("dam", "deleted or collected"));
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  /** Release 0.3.2 pruned what it had sent. */
  @ParameterizedTest
  @CsvSource({"NEITHER,true", "TARGET,true", "SOURCE,false"})
  void soDoesTheirLackInAScenarioWhileTheBaseHasThem(Side prefer, boolean stays) {
    play(
        1,
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 7);
          long since = home.site.branch("main").latestStamp();
          home.site.commit(
              "main", List.of(Remains.of(Records.header("dam", "Dam", List.of()), since)));
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          home.site.forgetPartnersWithoutTrace();
          home.age();
          home.merge("main", "wet");
          home.sync("wet", lab, "basin");
          put(lab.site, "study", "Weir");

          assertThat(new Merges(lab.site).merge("basin/wet", "study", prefer).getConflictsList())
              .extracting(MergeConflict::getId, MergeConflict::getSource)
              .contains(tuple("dam", "deleted or collected"));
          assertThat(lab.site.graph("study").live().contains("dam")).isEqualTo(stays);
        });
  }

  /** Without collection both bases would have the value, which no other branch ever saw. */
  @Test
  void baseThatHasPrunedItsOwnGarbageDiffersFromOneWithThatId() {
    play(
        1,
        home -> {
          Site site = home.site;
          home.fork("main", "wet");
          home.fork("main", "dry");
          home.set("dry", "r0", 7);
          site.branch("dry").write(tx -> tx.create("dam", "Dam", Map.of("height", 1)));
          home.age();
          make(site, "wet", "Dam");
          site.branch("wet").write(tx -> tx.set("dam", Map.of("height", 1)));
          for (String study : List.of("high", "higher")) {
            home.fork("wet", study);
            new Merges(site).merge("dry", study);
            site.branch(study).write(tx -> tx.set("dam", Map.of("height", study)));
          }

          assertThat(conflicts(site, "high", "higher"))
              .extracting(MergeConflict::getName, MergeConflict::getBase)
              .containsExactly(tuple("height", "(bases differ)"));
        });
  }

  private static void assertThatStudyKeepsItsWeir(Site lab) {
    put(lab, "study", "Weir");
    assertThat(new Merges(lab).merge("basin/wet", "study", Side.SOURCE).getConflictsList())
        .isEmpty();
    assertThat(typeOfDam(lab, "study")).isEqualTo("Weir");
  }

  private static void make(Site site, String branch, String type) {
    site.branch(branch)
        .write(
            tx -> {
              tx.create("dam", type, Map.of());
              tx.link("root", "has", "dam");
            });
  }

  private static void put(Site site, String branch, String type) {
    site.branch(branch)
        .write(
            tx -> {
              tx.put("dam", type, Map.of(), ByteString.EMPTY);
              tx.link("root", "shows", "dam");
            });
  }

  private static String typeOfDam(Site site, String branch) {
    return requireNonNull(site.graph(branch).entities().get("dam")).type();
  }

  private static List<MergeConflict> conflicts(Site site, String source, String target) {
    return History.send(site, History.request(source, target).setDryRun(true)).getConflictsList();
  }
}
