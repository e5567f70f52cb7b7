package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stamp of a lost history stays lost, whatever this history sends later. */
class LostStampTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rescueRestoresLostCommitsAfterItWasForked(boolean backsUp) {
    afterALoss(
        (pair, lost) -> {
          bringRescueHome(pair);
          pair.source.branch("origin/rescue").fork("review");
          if (backsUp) {
            backUp(pair);
          }
          assertRescued(pair);
          assertTakenOverOnlyWhenTold(pair);
        });
  }

  @Test
  void mirrorIsTakenOverAfterTheMergedRescueWasBackedUp() {
    afterALoss(
        (pair, lost) -> {
          bringRescueHome(pair);
          assertRescued(pair);
          backUp(pair);
          assertTakenOverOnlyWhenTold(pair);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130})
  void tagAtTheLostStampVouchesForNothing(int otherPlans) {
    afterALoss(
        (pair, lost) -> {
          pair.source.tag("main", "last-sync", lost);
          backUp(pair);
          for (int i = 0; i < otherPlans; i++) {
            pair.export(0, 0, "main");
          }
          assertThatThrownBy(() -> pair.export(lost, 0, "main"))
              .hasMessageContaining("without --since");
          assertTakenOverOnlyWhenTold(pair);
          bringRescueHome(pair);
          assertRescued(pair);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkAtTheLostStampIsSentAsThisHistoryHasIt(boolean byFiles) {
    afterALoss(
        (pair, lost) -> {
          pair.source.branch("main").forkAt("wet", lost);
          Pair.Export files = pair.export(0, 0, "wet");
          if (byFiles) {
            assertThat(pair.apply(files.chunks())).isEmpty();
          } else {
            pair.sync(0, "wet");
          }
          pair.assertMirrored("wet");
          assertTakenOverOnlyWhenTold(pair);
          bringRescueHome(pair);
          assertRescued(pair);
        });
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 130"})
  void forkPointThatOnlyABackupHasSentIsNotLost(boolean restored, int otherPlans) {
    Pair.play(
        1,
        SimSpec.of(1).withRetention(5000),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 1);
          home.branch("main").fork("wet");
          home.populate("wet", "w", 1);
          if (restored) {
            home.restoreInto(pair.target);
          } else {
            List<ByteString> chunks = new ArrayList<>();
            pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, c) -> chunks.add(c.bytes()));
            assertThat(pair.apply(chunks)).isEmpty();
          }
          pair.target.branch(restored ? "wet" : "origin/wet").fork("rescue");
          home.client.deleteBranch("wet");
          for (int i = 0; i < otherPlans; i++) {
            pair.export(0, 0, "main");
          }
          home.forgetPartners();
          home.age();

          bringRescueHome(pair);
          new Merges(home).merge("origin/rescue", "main");

          assertThat(home.graph("main").entities()).containsOnlyKeys("root", "r0", "w0");
        });
  }

  /** The script is given the stamp of the mirror, which the partner has forked. */
  private static void afterALoss(BiConsumer<Pair, Long> script) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 1);
          pair.sync(0, "main");
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          putBack.run();
          home.populate("main", "kept", 1);
          pair.target.branch("origin/main").fork("rescue");
          script.accept(pair, pair.target.branch("rescue").info().getForkedAt());
        });
  }

  private static void backUp(Pair pair) {
    pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> {});
  }

  private static void bringRescueHome(Pair pair) {
    new Pump(pair.target.client.remote(), pair.target.workers)
        .sync(pair.source.client.remote(), "", List.of("rescue"), 0, moved -> {});
  }

  private static void assertRescued(Pair pair) {
    new Merges(pair.source).merge("origin/rescue", "main");
    assertThat(pair.source.graph("main").entities())
        .containsOnlyKeys("root", "r0", "lost0", "kept0");
  }

  private static void assertTakenOverOnlyWhenTold(Pair pair) {
    assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
    new Pump(pair.source.client.remote(), pair.source.workers, true)
        .sync(pair.target.client.remote(), "", List.of("main"), 0, moved -> {});
    pair.assertMirrored("main");
  }
}
