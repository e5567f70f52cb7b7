package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fork holds commits that its source lost, and one cluster is restored before it is merged. */
class RestoredRescueTest {
  @Test
  void partnerDoesNotMergeTheLostCommitsAway() {
    mergeOnThePartner(lab -> lab);
  }

  @Test
  void restoredPartnerDoesNotMergeTheLostCommitsAway() {
    mergeOnThePartner(lab -> lab.restoredAs("heir"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lostCommitsInADeletedMirrorAreNotMergedAwayAfterRestores(int restores) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          Site lab = pair.target;
          lab.client.deleteBranch("origin/main");
          for (int i = 0; i < restores; i++) {
            lab = lab.restoredAs("heir" + i);
          }
          sync(pair.source, lab, "main", false);

          assertNotMergedAway(lab, "origin/main");
          sync(lab, pair.source, "rescue", false);
          new Merges(pair.source).merge("origin/rescue", "main");
          assertThat(pair.source.graph("main").entities()).containsKeys("lost0", "new0", "own0");
        });
  }

  @Test
  void mirrorThatWasRestoredByNameDoesNotMergeTheLostCommitsAway() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          sync(pair.source, pair.target, "main", true);
          Site heir = restored(pair.target, "*", "origin/*");

          assertNotMergedAway(heir, "origin/main");
        });
  }

  @Test
  void sourceGetsTheLostCommitsBack() {
    mergeAtTheSource(home -> home);
  }

  @Test
  void restoredSourceGetsTheLostCommitsBack() {
    mergeAtTheSource(home -> home.restoredAs("heir"));
  }

  @Test
  void sourceThatWasRestoredTwiceGetsTheLostCommitsBack() {
    mergeAtTheSource(home -> home.restoredAs("heir").restoredAs("second"));
  }

  @Test
  void rescueThatCameHomeBeforeTheBackupIsMergedAfterTheRestore() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          sync(pair.target, pair.source, "rescue", false);
          pair.source.branch("origin/rescue").fork("review");
          Site heir = pair.source.restoredAs("heir");
          new Merges(heir).merge("review", "main");
          assertThat(heir.graph("main").entities()).containsKeys("lost0", "new0", "own0");
        });
  }

  @Test
  void restoredSourceKnowsThatTheMirrorIsAheadAndSaysSo() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          Site heir = pair.source.restoredAs("heir");
          assertThatThrownBy(() -> sync(heir, pair.target, "main", false))
              .hasMessageContaining("--take-over");
          sync(heir, pair.target, "main", true);
          assertThat(pair.target.graph("origin/main")).isEqualTo(heir.graph("main"));
          assertNotMergedAway(pair.target, "origin/main");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirdClusterDoesNotMergeTheLostCommitsAway(boolean relayed) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          Site third = new Site(pair.world, SimSpec.of(1).named("third"));
          new Pump(pair.target.client.remote(), pair.target.workers)
              .sync(third.client.remote(), "lab", List.of("rescue"), 0, moved -> {});
          third.branch("lab/rescue").fork("rescue");
          if (relayed) {
            sync(pair.source, pair.target, "main", true);
            sync(pair.target, third, "origin/main", false);
          } else {
            sync(pair.source, third, "main", false);
          }
          assertNotMergedAway(third, relayed ? "origin/origin/main" : "origin/main");
        });
  }

  @Test
  void forkPointThatBothHistoriesHadIsNotLostAfterARestore() {
    mergeFromASharedForkPoint("*");
  }

  @Test
  void norIsItIfOnlyTheForkWasBackedUp() {
    mergeFromASharedForkPoint("wet");
  }

  @Test
  void forkPointThatOnlyTheLostHistoryHadStaysLostAfterARestore() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          home.branch("main").fork("wet");
          pair.sync(0, "main");
          Site heir = home.restoredAs("heir");
          putBack.run();
          home.populate("main", "new", 1);
          sync(home, pair.target, "main", true);
          sync(heir, pair.target, "wet", false);
          pair.target.branch("origin/wet").fork("rescue");

          var refusal =
              catchThrowable(() -> new Merges(pair.target).merge("origin/main", "rescue"));

          assertThat(pair.target.graph("rescue").entities()).containsKey("lost0");
          assertThat(refusal).isNotNull();
        });
  }

  private static void mergeFromASharedForkPoint(String backedUp) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          pair.sync(0, "main");
          pair.source.populate("main", "shared", 1);
          pair.source.branch("main").fork("wet");
          loseACommitThatAForkRescues(pair);
          sync(pair.source, pair.target, "main", true);
          Site heir = restored(pair.source, backedUp);
          sync(heir, pair.target, backedUp, false);
          pair.target.branch("origin/wet").fork("study");

          new Merges(pair.target).merge("origin/main", "study");

          assertThat(pair.target.graph("study")).isEqualTo(pair.source.graph("main"));
        });
  }

  private static Site restored(Site site, String... branches) {
    List<ByteString> chunks = new ArrayList<>();
    Pump.Backup backup =
        new Pump(site.client.remote(), site.workers)
            .backup(List.of(branches), 0, m -> {}, (w, c) -> chunks.add(c.bytes()));
    Site heir = new Site(site.world, SimSpec.of(1).named("heir"));
    heir.restore(chunks, List.of(backup.manifest()));
    return heir;
  }

  private static void assertNotMergedAway(Site site, String mirror) {
    var refusal = catchThrowable(() -> new Merges(site).merge(mirror, "rescue"));
    assertThat(site.graph("rescue").entities()).containsKey("lost0");
    assertThat(refusal).hasMessageContaining("own cluster first");
  }

  private static void mergeOnThePartner(UnaryOperator<Site> successor) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          sync(pair.source, pair.target, "main", true);
          Site lab = successor.apply(pair.target);
          sync(pair.source, lab, "main", false);

          assertNotMergedAway(lab, "origin/main");
        });
  }

  private static void mergeAtTheSource(UnaryOperator<Site> successor) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          loseACommitThatAForkRescues(pair);
          sync(pair.source, pair.target, "main", true);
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
  }

  private static void sync(Site from, Site to, String branch, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }
}
