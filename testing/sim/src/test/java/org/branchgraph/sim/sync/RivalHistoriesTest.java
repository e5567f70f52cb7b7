package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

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
  void norDoesItIfTheNewerHistoryHadSentNothing() {
    mergeAfterTheReturn(RivalHistoriesTest::keepFolders);
  }

  @Test
  void earlierRevivalDoesNotMakeARivalOfARescue() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable revive = TwoHistoriesTest.commitThatARevivalLoses(pair);
          pair.sync(0, "main");
          revive.run();
          SimNode survivor = home.cluster.nodes().stream().filter(SimNode::isUp).findAny().get();
          survivor.crash();
          Runnable putBack = survivor.host().backUp();
          survivor.start();
          pair.world.sleep(15_000);
          home.populate("main", "lost", 1);
          new Pump(home.client.remote(), home.workers, true)
              .sync(pair.target.client.remote(), "", List.of("main"), 0, moved -> {});
          survivor.crash();
          putBack.run();
          home.cluster.replication().forgetHistory();
          survivor.start();
          pair.world.sleep(15_000);
          pair.target.branch("origin/main").fork("study");
          sendStudy(pair.target, home);

          new Merges(home).merge("origin/study", "main");

          assertThat(home.graph("main").entities()).containsKey("lost0");
        });
  }

  private static void sendStudy(Site lab, Site home) {
    new Pump(lab.client.remote(), lab.workers)
        .sync(home.client.remote(), "", List.of("study"), 0, moved -> {});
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
          sendStudy(pair.target, home);

          var refusal = catchThrowable(() -> new Merges(home).merge("origin/study", "main"));

          assertThat(home.graph("main").entities()).containsKey("newer0");
          assertThat(refusal).hasMessageContaining("two histories");
        });
  }
}
