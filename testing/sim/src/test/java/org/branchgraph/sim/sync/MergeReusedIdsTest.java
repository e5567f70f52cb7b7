package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What a collected id has left behind neither hides an edit from a merge, nor adds one. */
class MergeReusedIdsTest {
  private static final ByteString LOG = ByteString.copyFromUtf8("log");

  @Test
  void forkThatRepeatsTheOldEntityBringsAllOfIt() {
    play(
        merges -> {
          remake(merges, "main");
          merges.site().branch("main").fork("wet");
          merges.site().branch("wet").write(MergeReusedIdsTest::drawGauge);
          assertFastForward(merges, "wet", "main");
        });
  }

  @Test
  void oldLinkThatOneOfTwoNewEntitiesRepeatsIsMerged() {
    play(
        merges -> {
          merges.site().branch("main").fork("wet");
          remake(merges, "main");
          remake(merges, "wet");
          merges.draw("wet", "gauge>river");
          assertFastForward(merges, "wet", "main");
        });
  }

  @Test
  void repeatedLinkConflictsWithTheDeletionOfItsFarEnd() {
    play(
        merges -> {
          remake(merges, "main");
          merges.site().branch("main").fork("wet");
          merges.draw("main", "gauge>river");
          merges.cut("wet", "root", "river");
          merges.site().branch("wet").write(tx -> tx.delete("river"));
          assertThat(merges.merge("wet", "main").getConflictsList())
              .extracting(MergeConflict::getId)
              .containsExactly("river");
        });
  }

  @Test
  void newEntityGetsNoLinksFromBeforeTheBase() {
    play(
        merges -> {
          merges.site().branch("main").fork("wet");
          create(merges, "wet", "gauge");
          assertFastForward(merges, "wet", "main");
        });
  }

  @Test
  void norThoseOfADraftThatTheTargetNeverHad() {
    play(
        merges -> {
          merges.site().branch("main").fork("wet");
          merges.draw("wet", "canal>river", "canal>pump");
          merges.site().tag("wet", "draft", merges.site().branch("wet").latestStamp());
          merges.site().age();
          create(merges, "wet", "canal");
          assertFastForward(merges, "wet", "main");
        });
  }

  @Test
  void oldLinksDoNotCountAsRemovedThroughAThirdBranch() {
    play(
        merges -> {
          merges.site().branch("main").fork("wet");
          merges.site().branch("main").fork("review");
          merges.draw("wet", "root>dam>turbine");
          merges.merge("wet", "main");
          merges.draw("main", "root>valley>dam");
          merges.cut("wet", "root", "dam");
          merges.site().age();
          create(merges, "wet", "dam");
          assertFastForward(merges, "wet", "review");
          assertThat(merges.merge("review", "main").getConflictsList()).isEmpty();
          assertThat(merges.site().graph("main").live()).contains("turbine");
        });
  }

  @Test
  void deletingTheNewEntityIsNoConflict() {
    play(
        merges -> {
          remake(merges, "main");
          merges.site().branch("main").fork("wet");
          merges.cut("wet", "root", "gauge");
          merges.site().branch("wet").write(tx -> tx.delete("gauge"));
          assertFastForward(merges, "wet", "main");
        });
  }

  @Test
  void retypedEntityThatCameByAMergeKeepsItsRemains() {
    play(
        merges -> {
          Site site = merges.site();
          site.branch("main").fork("wet");
          merges.draw("wet", "root>dam");
          merges.merge("wet", "main");
          site.branch("main").write(tx -> tx.put("dam", "Weir", Map.of(), ByteString.EMPTY));
          site.age();
          merges.cut("main", "root", "dam");
          // The link tells the dam's age too, and is pruned before the next pass.
          site.world.sleep(14_000);
          site.age();
          site.age();
          merges.draw("wet", "river>dam");
          assertThat(merges.mergeAnyWay("main", "wet").getConflictsList()).isEmpty();
          assertThat(site.graph("wet").live()).contains("dam");
        });
  }

  /** Main has collected a gauge, whose remains a tag keeps. Each way to merge meets each remake. */
  private static void play(Consumer<Merges> script) {
    Seeds.run(
        4,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          Merges merges = new Merges(site);
          merges.draw("main", "root>river");
          site.tag("main", "old", site.branch("main").write(MergeReusedIdsTest::drawGauge));
          site.age();
          assertThat(site.graph("main").entities()).doesNotContainKey("gauge");
          script.accept(merges);
          site.assertSound();
        });
  }

  private static void drawGauge(SimTransaction tx) {
    tx.put("gauge", "Gauge", Map.of("datum", 3), LOG);
    tx.link("gauge", "to", "river");
  }

  private static void remake(Merges merges, String branch) {
    if (merges.site().world.seed() % 4 < 2) {
      create(merges, branch, "gauge");
    } else {
      merges.draw(branch, "root>gauge");
    }
  }

  private static void create(Merges merges, String branch, String id) {
    merges
        .site()
        .branch(branch)
        .write(
            tx -> {
              tx.create(id, "New", Map.of());
              tx.link("root", "to", id);
            });
  }

  private static void assertFastForward(Merges merges, String source, String target) {
    assertThat(merges.merge(source, target).getConflictsList()).isEmpty();
    assertThat(merges.site().graph(target)).isEqualTo(merges.site().graph(source));
  }
}
