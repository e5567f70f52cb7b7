package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stamp of a lost history stays lost, whatever this history sends later. */
class LostStampTest {
  @Test
  @ExpectedToFail("a backup's stop on the copy of a lost history counts as sent by this one")
  void rescueRestoresLostCommitsAfterABackup() {
    rescue(true);
  }

  @Test
  void rescueRestoresLostCommitsAfterItWasForked() {
    rescue(false);
  }

  private static void rescue(boolean backsUp) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.populate("main", "r", 1);
          pair.sync(0, "main");
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          home.populate("main", "kept", 1);
          lab.branch("origin/main").fork("rescue");
          new Pump(lab.client.remote(), lab.workers)
              .sync(home.client.remote(), "", List.of("rescue"), 0, moved -> {});
          home.branch("origin/rescue").fork("review");
          if (backsUp) {
            new Pump(home.client.remote(), home.workers)
                .backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> {});
          }

          new Merges(home).merge("origin/rescue", "main");
          assertThat(home.graph("main").entities())
              .containsOnlyKeys("root", "r0", "lost0", "kept0");
        });
  }
}
