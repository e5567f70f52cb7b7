package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.function.Consumer;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.sim.Seeds;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * A study comes home, and only retention keeps its base there. {@link RoundTripTest} meets these
 * too.
 */
class UnpinnedBasesTest {
  @Test
  @KnownIssue(
      cause = "no backup says what was collected since",
      failsWith = "after a restore.*deleted or collected")
  void aRestoredClusterTrustsADeletionAsItsOriginalDoes() {
    play(
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "home");
          lab.fork("home/main", "study");
          home.site.forgetPartners();
          home.site.remove("main", "r1");

          onBoth(
              home,
              each -> {
                lab.sync("study", each, "lab");
                each.fork("lab/study", "review");
                assertThat(new Merges(each.site).merge("main", "review").getConflictsList())
                    .map(MergeConflict::getSource)
                    .isEmpty();
              });
        });
  }

  @Test
  @KnownIssue(
      cause = "no backup holds the base",
      failsWith = "after a restore.*is no longer stored")
  void aRestoredClusterHasTheForkPointOfADeletedScenario() {
    play(
        home -> {
          History lab = home.another("lab");
          home.fork("main", "wet");
          home.set("main", "r0", 5);
          home.syncByFiles("main", 0, lab, "home");
          home.sync("wet", lab, "home");
          lab.fork("home/wet", "study");
          home.delete("wet");

          onBoth(
              home,
              each -> {
                lab.sync("study", each, "lab");
                each.merge("lab/study", "main");
              });
        });
  }

  private static void play(Consumer<History> script) {
    Seeds.run(1, world -> script.accept(new History(world)));
  }

  private static void onBoth(History home, Consumer<History> steps) {
    home.backUp();
    History restored = home.restored("restored");
    steps.accept(home);
    assertThatCode(() -> steps.accept(restored)).as("after a restore").doesNotThrowAnyException();
  }
}
