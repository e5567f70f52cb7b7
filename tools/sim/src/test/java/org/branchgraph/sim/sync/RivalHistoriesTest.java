package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source goes on from a cold copy for a while, and then returns to the history that it left. */
class RivalHistoriesTest {
  @Test
  void studyFromTheTimeOnAColdCopyDeletesNothingInARestoredCluster() {
    mergeAfterTheReturn(
        home -> {
          Site heir = home.restoredAs("heir");
          return () -> heir;
        });
  }

  @Test
  void norDoesItOnceTheNewerFoldersAreBack() {
    mergeAfterTheReturn(
        home -> {
          new Pump(home.client.remote(), home.workers)
              .backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> {});
          return keepFolders(home);
        });
  }

  @Test
  @ExpectedToFail("only a sync, export or backup tells the two histories apart")
  void norDoesItIfTheNewerHistoryHadSentNothing() {
    mergeAfterTheReturn(RivalHistoriesTest::keepFolders);
  }

  private static Supplier<Site> keepFolders(Site home) {
    Runnable putBack = TwoHistoriesTest.coldCopy(home);
    return () -> {
      putBack.run();
      return home;
    };
  }

  private static void mergeAfterTheReturn(Function<Site, Supplier<Site>> keep) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.source.populate("main", "r", 1);
          Runnable putBack = TwoHistoriesTest.coldCopy(pair.source);
          pair.source.populate("main", "newer", 1);
          Supplier<Site> kept = keep.apply(pair.source);
          putBack.run();
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          pair.target.populate("study", "own", 1);
          Site home = kept.get();
          new Pump(pair.target.client.remote(), pair.target.workers)
              .sync(home.client.remote(), "", List.of("study"), 0, moved -> {});

          var refusal = catchThrowable(() -> new Merges(home).merge("origin/study", "main"));

          assertThat(home.graph("main").entities()).containsKey("newer0");
          assertThat(refusal).hasMessageContaining("two histories");
        });
  }
}
