package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.UnaryOperator;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fork holds commits that its source lost, and one cluster is restored before it is merged. */
class RestoredRescueTest {
  @Test
  void partnerDoesNotMergeTheLostCommitsAway() {
    mergeOnThePartner(lab -> lab);
  }

  @Test
  @ExpectedToFail("a backup does not say which copies hold a history that their source gave up")
  void restoredPartnerDoesNotMergeTheLostCommitsAway() {
    mergeOnThePartner(lab -> lab.restoredAs("heir"));
  }

  @Test
  void sourceGetsTheLostCommitsBack() {
    mergeAtTheSource(home -> home);
  }

  @Test
  @ExpectedToFail("a backup does not say which stamps its cluster lost")
  void restoredSourceGetsTheLostCommitsBack() {
    mergeAtTheSource(home -> home.restoredAs("heir"));
  }

  private static void mergeOnThePartner(UnaryOperator<Site> successor) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          Site lab = successor.apply(pair.target);
          sync(pair.source, lab, "main", false);

          var refusal = catchThrowable(() -> new Merges(lab).merge("origin/main", "rescue"));

          assertThat(lab.graph("rescue").entities()).containsKey("lost0");
          assertThat(refusal).hasMessageContaining("own cluster first");
        });
  }

  private static void mergeAtTheSource(UnaryOperator<Site> successor) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          Site home = successor.apply(pair.source);
          sync(pair.target, home, "rescue", false);

          new Merges(home).merge("origin/rescue", "main");

          assertThat(home.graph("main").entities()).containsKeys("lost0", "new0", "own0");
        });
  }

  private static void loseACommitThatAForkRescues(Pair pair) {
    Site home = pair.source;
    home.populate("main", "r", 3);
    Runnable putBack = TwoHistoriesTest.coldCopy(home);
    home.populate("main", "lost", 1);
    pair.sync(0, "main");
    putBack.run();
    home.populate("main", "new", 1);
    pair.target.branch("origin/main").fork("rescue");
    pair.target.populate("rescue", "own", 1);
    sync(home, pair.target, "main", true);
  }

  private static void sync(Site from, Site to, String branch, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }
}
