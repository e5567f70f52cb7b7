package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short histories whose merges once went wrong. */
class StoriesTest {
  private static final String KEEPER = "s fork main; k fork main old; k edit link root a; ";

  @Test
  void resetCountsOnlyTheEntitiesThatItChanges() {
    Seeds.run(
        1,
        world -> {
          Story story = new Story(world, "plain", false);
          long before = story.site().branch("main").latestStamp();
          story.take("main edit set b p=1, set c p=1");
          story.take("main edit set c p=0");

          assertThat(new Commits(story.site()).reset("main", before).getEntities()).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m fork main; d: s edit delete c; m merge s; k merge s; s revert d; m merge s; k merge m",
        "m fork main; d: s edit delete c; m merge s; k merge s; s reset d; m merge s; k merge m",
        "d: s edit delete c; k merge s; s merge k; s revert d; k merge s",
        "d: s edit delete c; s merge k; s revert d",
        "main edit delete c; d: main merge k; k rebase; main reset d; k merge main;"
            + " main edit put c T; main merge k",
        "s edit delete c; s edit create c U, keep c; s rebase; k merge s",
        "main edit delete c; d: k merge main; k revert d; s merge main; main merge k; s merge main",
        "d: s edit delete c; k edit link b c w=1; s revert d; s merge k",
        "main edit delete c; main merge k; s edit link root c; s merge main target",
        "d: s edit delete c; s rebase; u: s revert d; s reset d; s revert u target",
        "main edit delete c; main merge k; main edit delete b; d: s merge main; s revert d; k merge s",
        "main edit delete c; d: s edit delete c; s merge main; k merge main; s revert d;"
            + " e: k edit delete b; main merge k; k revert e; main merge k; s merge main source"
      })
  void collectedLinkGoesAndComesWithItsFarEnd(String steps) {
    Seeds.run(
        2,
        world -> {
          Story story = new Story(world, "collected", true);
          Story twin = new Story(world, "plain", false);
          for (String step : Splitter.on("; ").split(KEEPER + steps)) {
            Story.Result got = story.take(step);
            Story.Result wanted = twin.take(step);
            assertThat(got.conflicts()).as(step).isEqualTo(wanted.conflicts());
            assertThat(got.graph().live()).as(step).isEqualTo(wanted.graph().live());
            assertThat(got.graph())
                .as(step)
                .isEqualTo(wanted.graph().only(got.graph().entities()::containsKey));
          }
          story.site().assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d: k edit delete b; p: s pick d source; s edit create b T p=1 x, link c b;"
            + " s revert p target",
        "d: k edit delete a; s pick d target; c: s edit create a T p=0, keep a; main pick c source",
        "k edit delete a; k rebase source; c: k edit create a T p=1 x, keep a; s pick c source",
        "d: k edit delete a; s pick d; main pick d; s edit create a T p=1, keep a; main merge s",
        "k edit delete a; k merge s; main merge k; c: main edit create a T p=2, keep a;"
            + " s pick c target",
        "k edit delete b; k merge main; m: main merge k; s pick m; s edit create b T p=2, keep b;"
            + " main merge s target",
        "d: k edit delete a; s pick d; main pick d; s edit create a T p=0 q=1, keep a;"
            + " main edit create a T p=1, keep a; main merge s",
        "d: k edit delete a; s pick d; main pick d; s edit create a T p=1, keep a;"
            + " main edit create a T p=1 x, keep a; s rebase"
      })
  void entityThatIsMadeAfterSuchADeletionMergesAsWithoutCollection(String steps) {
    collectedLinkGoesAndComesWithItsFarEnd(steps);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s fork main; k fork main; s edit create a T q=1, link c a; k edit put a T q=1; k rebase;"
            + " RESTORE; s merge k source",
        "k fork main; main edit put a T p=0 x, keep a; e: k edit put b U q=1 x; k merge main;"
            + " k reset e; main merge k target; RESTORE; k merge main source",
        "s fork main; f1 fork s; n1: f1 edit create b T q=1 x; "
            + "s edit create a T q=1 x, link root a, set c q=0; n3: s edit delete c; "
            + "s merge f1 source; n5: s edit delete b; f1 revert n1 target; "
            + "n7: s edit create b U p=0, link root b, create c U p=0, link a c; s reset n7; "
            + "f10 fork f1; f10 rebase target; "
            + "n11: f10 edit create a T p=0, keep a, link c c w=1; s reset n5; "
            + "n13: f10 merge s source; s reset n7; RESTORE; n15: f10 pick n1 source; "
            + "f1 merge s target; n17: s merge f10 target; s edit release a; "
            + "n19: s edit unlink root a, put c T q=1 x, link root c; f10 merge f1 source",
        "s fork main; k fork main old; f1 fork s; n1: s edit create b T q=0 x, link b b; "
            + "f1 edit create a U p=1, keep a, delete a; n3: s merge k source; f1 rebase target; "
            + "n5: s edit set b q=0; k merge f1 source; "
            + "n7: k edit put a T q=1 x, link c a, link c a w=1; s revert n1 source; "
            + "n9: f1 merge s source; "
            + "f1 edit create a T q=0, link c a, create b U p=1 x, keep b; "
            + "n11: k merge s target; k merge s target; n13: f1 edit delete c; k reset n11; "
            + "n15: f1 revert n9 source; f1 revert n15 target; n17: s edit set c q=0; "
            + "k revert n11 source; n19: f1 edit put c U p=1 x, release a; RESTORE; "
            + "s revert n1 source; n21: k edit release c, keep b; k edit set c q=0; "
            + "n23: k revert n21 source; s merge k source; n25: s revert n5 target; "
            + "f1 edit release b; n27: s merge k target; s revert n17 source; "
            + "n29: s merge f1 target",
        "s fork main; k fork main old; f1 fork s; n1: s edit create b U q=1 x, link c b; "
            + "s edit set c p=0; n3: f1 edit link c c; s revert n1 source; "
            + "n5: k merge f1 source; k revert n5 source; n7: f1 edit delete c; "
            + "k revert n5 target; n9: s merge f1 source; k merge f1 target; "
            + "n11: k edit set b q=0, link root b; s edit create a T q=0 x, link root a; "
            + "n13: k pick n1 source; k revert n5 source; n15: s merge k source; "
            + "s revert n15 source; RESTORE; n17: f1 merge s source; s merge f1 target; "
            + "n19: k edit set a p=0, set b p=0; k reset n11; n21: f1 merge s target; "
            + "f1 merge k target; n23: k merge s target"
      })
  void restoredClusterMergesAsItsOriginal(String steps) {
    Seeds.run(
        2,
        world -> {
          Story story = new Story(world, "copied", true);
          Story twin = new Story(world, "original", true);
          for (String step : Splitter.on("; ").split(steps)) {
            if (step.equals("RESTORE")) {
              story.restore("heir");
            } else {
              assertThat(story.take(step)).as(step).isEqualTo(twin.take(step));
            }
          }
        });
  }
}
