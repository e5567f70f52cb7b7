package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a user has committed counts as a change, whatever remains lie under it. */
class ReplaysOverRemainsTest {
  @Test
  void rebaseKeepsANewEntityThatRepeatsACollectedOne() {
    play(
        site -> {
          site.branch("main").fork("wet").write(ReplaysOverRemainsTest::drawGauge);
          assertRebaseChangesNothing(site);
        });
  }

  @Test
  void rebaseGivesAPutNothingOfTheCollectedEntity() {
    play(
        site -> {
          site.branch("main").fork("wet");
          new Merges(site).draw("wet", "root>gauge");
          assertRebaseChangesNothing(site);
        });
  }

  @Test
  void rebaseHeedsANamesakeThatTheParentHasMadeAndCollectedSince() {
    play(
        site -> {
          site.tag(
              "main",
              "first",
              site.branch("main").write(tx -> tx.create("weir", "Weir", Map.of())));
          site.age();
          site.branch("main").fork("wet");
          site.tag(
              "main",
              "newer",
              site.branch("main").write(tx -> tx.create("weir", "Weir", Map.of("datum", 7))));
          site.age();
          assertThat(site.graph("main").entities()).doesNotContainKey("weir");
          site.branch("wet")
              .write(
                  tx -> {
                    tx.create("weir", "Weir", Map.of("datum", 5));
                    tx.keep("weir");
                  });
          assertThat(new Commits(site).rebase("wet", Side.NEITHER).getConflictsList())
              .extracting(MergeConflict::getName)
              .isEqualTo(List.of("datum"));
        });
  }

  @Test
  void pickAndMergeBringSuchAnEntity() {
    play(
        site -> {
          site.branch("main").fork("dry");
          long stamp = site.branch("main").fork("wet").write(ReplaysOverRemainsTest::drawGauge);
          new Commits(site).pick("wet", stamp, "dry", Side.NEITHER);
          new Commits(site).pick("wet", stamp, "early", Side.NEITHER);
          new Merges(site).merge("wet", "main");
          for (String target : List.of("dry", "early", "main")) {
            assertThat(site.graph(target)).as(target).isEqualTo(site.graph("wet"));
          }
        });
  }

  @Test
  void revertRemovesAnEntityMadeUnderACollectedId() {
    play(site -> assertRevertUndoes(site, tx -> tx.create("gauge", "New", Map.of("datum", 9))));
  }

  @Test
  void thatIsAConflictIfItWasLinkedSince() {
    play(
        site -> {
          long stamp = site.branch("main").write(tx -> tx.create("gauge", "New", Map.of()));
          new Merges(site).draw("main", "root>gauge");
          assertThat(new Commits(site).revert("main", stamp, Side.NEITHER).getConflictsList())
              .extracting(MergeConflict::getKind)
              .isEqualTo(List.of("entity"));
        });
  }

  @Test
  void revertRemovesALinkAndAPropThatTheCollectedEntityHad() {
    play(
        site -> {
          new Merges(site).draw("main", "root>gauge");
          assertRevertUndoes(site, tx -> tx.link("gauge", "to", "river"));
          assertRevertUndoes(site, tx -> tx.set("gauge", Map.of("datum", 9)));
        });
  }

  @Test
  void mergePassesOnThatAResetRemovedSuchALink() {
    play(
        site -> {
          Merges merges = new Merges(site);
          merges.draw("main", "root>gauge");
          long before = site.branch("main").latestStamp();
          merges.draw("main", "gauge>river");
          site.branch("main").fork("wet");
          new Commits(site).reset("wet", before);
          merges.merge("wet", "main");
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
        });
  }

  @Test
  void revertedNamesakeIsNoDeletionOfTheOldEntity() {
    play(
        site -> {
          long stamp = site.branch("main").write(ReplaysOverRemainsTest::drawGauge);
          new Commits(site).revert("main", stamp, Side.NEITHER);
          Graph before = site.graph("keeper");
          assertThat(new Merges(site).merge("main", "keeper").getConflictsList()).isEmpty();
          assertThat(site.graph("keeper")).isEqualTo(before);
        });
  }

  @Test
  void rebasedPutStillTakesNothingFromTheOldEntity() {
    play(
        site -> {
          Merges merges = new Merges(site);
          site.branch("main").fork("wet");
          merges.draw("wet", "root>gauge");
          new Commits(site).rebase("wet", Side.NEITHER);
          Graph before = site.graph("keeper");
          assertThat(merges.merge("wet", "keeper").getConflictsList()).isEmpty();
          assertThat(site.graph("keeper")).isEqualTo(before);
        });
  }

  @Test
  void revivedLinkDoesNotSilentlyLeadToANewEntity() {
    play(site -> assertLinkToANewRiverIsAConflict(site, "keeper", "main", Side.TARGET, false));
  }

  @Test
  void norDoesOneThatTheTargetStillHas() {
    play(site -> assertLinkToANewRiverIsAConflict(site, "main", "keeper", Side.SOURCE, false));
  }

  @Test
  void norDoesOneWhoseFarEndWasMadeAnewLongAgo() {
    play(site -> assertLinkToANewRiverIsAConflict(site, "keeper", "main", Side.TARGET, true));
  }

  @Test
  void linkThatIsMadeAgainDoesNotConflictWithAnUnchangedParent() {
    for (boolean puts : List.of(false, true)) {
      play(
          site -> {
            makeRiverAnew(site);
            site.branch("main")
                .fork("wet")
                .write(
                    tx -> {
                      if (puts) {
                        tx.put("gauge", "Gauge", Map.of(), ByteString.EMPTY);
                      } else {
                        tx.create("gauge", "Gauge", Map.of());
                      }
                      tx.link("gauge", "to", "river", "k", Map.of("km", 1));
                    });

            assertThat(new Merges(site).merge("wet", "main").getConflictsList())
                .as("put: " + puts)
                .isEmpty();
            assertThat(site.graph("main").links()).isEqualTo(site.graph("wet").links());
          });
    }
  }

  @Test
  void norDoesItAfterARestore() {
    play(
        site -> {
          makeRiverAnew(site);
          assertLinkIsAConflict(site.restoredAs("heir"), "keeper", "main", Side.TARGET);
        });
  }

  @Test
  void linkComesBackIfTheDeletionOfItsFarEndWasUndone() {
    play(
        site -> {
          long before = site.branch("main").latestStamp();
          long deleted =
              site.branch("main")
                  .write(
                      tx -> {
                        tx.unlink("root", "to", "river");
                        tx.delete("river");
                      });
          undo(site, "main", before, deleted);
          assertThat(new Merges(site).merge("keeper", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(site.graph("keeper"));
        });
  }

  @ParameterizedTest
  @CsvSource({"keeper,false", "main keeper,false", "main dry keeper,false", "main keeper,true"})
  void soItDoesWhereThatDeletionWasMergedInBetween(String path, boolean madeAnew) {
    play(
        site -> {
          Merges merges = new Merges(site);
          List<String> targets = List.of(path.split(" ", -1));
          Graph wanted = site.graph("keeper");
          site.branch("main").fork("dry");
          long before = site.branch("main").fork("wet").latestStamp();
          long slip =
              site.branch("wet")
                  .write(
                      tx -> {
                        tx.unlink("root", "to", "river");
                        tx.delete("river");
                        if (madeAnew) {
                          tx.create("river", "Canal", Map.of());
                        }
                      });
          merges.merge("wet", targets.getFirst());
          undo(site, "wet", before, slip);

          String source = "wet";
          for (String target : targets) {
            assertThat(merges.merge(source, target).getConflictsList()).isEmpty();
            source = target;
          }

          assertThat(site.graph("keeper")).isEqualTo(wanted);
        });
  }

  @ParameterizedTest
  @EnumSource
  void linkDoesNotLeadToAnEntityThatWasMadeAnewBeforeTheUpgrade(Since since) {
    play(
        site -> {
          site.takeFirstVersion();
          makeRiverAnew(site);
          site.age();
          assertLinkIsAConflict(since.happen(site), "keeper", "main", Side.TARGET);
        });
  }

  @ParameterizedTest
  @EnumSource
  void namesakeThatWasMergedBeforeTheUpgradeConflictsWithAnother(Since since) {
    play(
        site -> {
          site.takeFirstVersion();
          site.branch("main")
              .fork("wet")
              .write(tx -> tx.create("gauge", "Gauge", Map.of("datum", 4)));
          site.branch("main").write(ReplaysOverRemainsTest::drawGauge);
          site.commit("main", List.of(Records.of(Rebirth.revival("gauge"), ByteString.EMPTY)));

          assertThat(new Merges(since.happen(site)).merge("wet", "main").getConflictsList())
              .extracting(MergeConflict::getKind, MergeConflict::getId)
              .contains(tuple("entity", "gauge"));
        });
  }

  @ParameterizedTest
  @CsvSource({"merge", "merge twice", "pick", "rebase"})
  void soDoesOneThatWasMergedOnAnOldPartner(String way) {
    play(
        home -> {
          Site lab = new Site(home.world, home.cluster.spec().named("lab"));
          lab.takeFirstVersion();
          home.branch("main").forkMany(List.of("wet", "review"), 0);
          home.branch("wet").write(tx -> tx.create("gauge", "Gauge", Map.of("datum", 4)));
          sync(home, lab, "basin", "main");
          lab.branch("basin/main").fork("study").write(ReplaysOverRemainsTest::drawGauge);
          lab.commit("study", List.of(Records.of(Rebirth.revival("gauge"), ByteString.EMPTY)));
          sync(lab, home, "lab", "study");
          Merges merges = new Merges(home);
          MergeResult first = merges.merge("lab/study", way.equals("merge") ? "main" : "review");
          assertThat(first.getConflictsList()).isEmpty();
          switch (way) {
            case "merge twice" -> merges.merge("review", "main");
            case "pick" -> new Commits(home).pick("review", first.getStamp(), "main", Side.NEITHER);
            case "rebase" -> {
              home.branch("main").write(tx -> tx.set("root", Map.of("flow", 7)));
              new Commits(home).rebase("review", Side.NEITHER);
              merges.merge("review", "main");
            }
            default -> {}
          }

          assertThat(merges.merge("wet", "main").getConflictsList())
              .extracting(MergeConflict::getKind, MergeConflict::getId)
              .contains(tuple("entity", "gauge"));
        });
  }

  private static void sync(Site from, Site to, String origin, String branch) {
    new Pump(from.client.remote(), from.workers)
        .sync(to.client.remote(), origin, List.of(branch), 0, _ -> {});
  }

  @ParameterizedTest
  @EnumSource
  void linkComesBackIfADeletionFromBeforeTheUpgradeIsUndone(Since since) {
    play(
        old -> {
          Graph wanted = old.graph("keeper");
          old.takeFirstVersion();
          long before = old.branch("main").fork("wet").latestStamp();
          old.tag("wet", "before", before);
          old.branch("wet")
              .write(
                  tx -> {
                    tx.unlink("root", "to", "river");
                    tx.delete("river");
                  });
          new Merges(old).merge("wet", "keeper");
          Site site = since.happen(old);
          new Commits(site).reset("wet", before);

          assertThat(new Merges(site).merge("wet", "keeper").getConflictsList()).isEmpty();

          assertThat(site.graph("keeper")).isEqualTo(wanted);
        });
  }

  /** What has become of a cluster of the first version. */
  enum Since {
    NOTHING,
    UPGRADE,
    RESTORE;

    Site happen(Site site) {
      if (this == UPGRADE) {
        site.finishUpgrade();
      }
      return this == RESTORE ? site.restoredAs("heir") : site;
    }
  }

  @Test
  void soItDoesWhereTheUndoComesByAnotherRoute() {
    play(
        site -> {
          Merges merges = new Merges(site);
          Graph wanted = site.graph("keeper");
          site.branch("main").fork("dry");
          long before = site.branch("main").fork("wet").latestStamp();
          long slip =
              site.branch("wet")
                  .write(
                      tx -> {
                        tx.unlink("root", "to", "river");
                        tx.delete("river");
                      });
          merges.merge("wet", "dry");
          merges.merge("wet", "keeper");
          undo(site, "wet", before, slip);

          assertThat(merges.merge("wet", "dry").getConflictsList()).isEmpty();
          assertThat(merges.merge("dry", "keeper").getConflictsList()).isEmpty();

          assertThat(site.graph("keeper")).as("the keeper's graph").isEqualTo(wanted);
        });
  }

  private static void undo(Site site, String branch, long before, long commit) {
    if (site.world.seed() % 2 == 0) {
      new Commits(site).reset(branch, before);
    } else {
      new Commits(site).revert(branch, commit, Side.NEITHER);
    }
  }

  private static void assertLinkToANewRiverIsAConflict(
      Site site, String source, String target, Side main, boolean longAgo) {
    makeRiverAnew(site);
    if (longAgo) {
      site.age();
    }
    assertLinkIsAConflict(site, source, target, main);
  }

  private static void makeRiverAnew(Site site) {
    Merges merges = new Merges(site);
    merges.cut("main", "root", "river");
    site.branch("main").write(tx -> tx.delete("river"));
    site.branch("main").write(tx -> tx.create("river", "Canal", Map.of()));
    merges.draw("main", "root>river");
  }

  private static void assertLinkIsAConflict(Site site, String source, String target, Side main) {

    Merges merges = new Merges(site);
    assertThat(merges.merge(source, target).getConflictsList())
        .extracting(MergeConflict::getKind)
        .isEqualTo(List.of("link"));
    merges.merge(source, target, main);
    assertThat(site.graph(target).live()).contains("gauge", "river");
    assertThat(site.graph(target).arcsAt("gauge", false, "to")).isEmpty();
  }

  private static void assertRebaseChangesNothing(Site site) {
    Graph before = site.graph("wet");
    assertThat(new Commits(site).rebase("wet", Side.NEITHER).getConflictsList()).isEmpty();
    assertThat(site.graph("wet")).isEqualTo(before);
  }

  private static void assertRevertUndoes(Site site, Consumer<SimTransaction> edits) {
    Graph before = site.graph("main");
    new Commits(site).revert("main", site.branch("main").write(edits), Side.NEITHER);
    assertThat(site.graph("main")).isEqualTo(before);
  }

  /** Main has collected a gauge, which {@code keeper} has adopted and {@code early} never had. */
  private static void play(Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          new Merges(site).draw("main", "root>river");
          site.branch("main").fork("early");
          long drawn = site.branch("main").write(ReplaysOverRemainsTest::drawGauge);
          site.tag("main", "old", drawn);
          site.age();
          site.branch("main").forkAt("keeper", drawn).write(tx -> tx.link("root", "to", "gauge"));
          assertThat(site.hasRemainsOf("gauge")).isTrue();
          script.accept(site);
          site.assertSound();
        });
  }

  private static void drawGauge(SimTransaction tx) {
    tx.create("gauge", "Gauge", Map.of("datum", 3), ByteString.copyFromUtf8("log"));
    tx.link("gauge", "to", "river");
  }
}
