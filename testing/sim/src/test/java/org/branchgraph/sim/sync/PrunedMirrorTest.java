package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is no newer than a pruned mirror does not bring it back. */
class PrunedMirrorTest {
  private static final SimSpec SPEC = SimSpec.of(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplayedExportChangesNothing(boolean rebased) {
    Pair.play(
        2,
        SPEC,
        pair -> {
          List<ByteString> files = applyAndMoveOn(pair, rebased);
          String last = pair.target.digest("origin/wet");
          deleteAndPrune(pair);

          assertThat(pair.apply(files)).isEmpty();

          assertThat(pair.target.branchNames()).doesNotContain("origin/wet");
          assertThat(new Names(pair.target).undelete("origin/wet")).isNull();
          assertThat(pair.target.digest("origin/wet")).isEqualTo(last);
        });
  }

  @Test
  @KnownIssue(
      cause = "the partner forgets a pruned mirror after a retention",
      failsWith = "not to contain.*origin/wet")
  void norDoesOneThatIsReplayedARetentionLater() {
    Pair.play(
        1,
        SPEC.withRetention(10_000),
        pair -> {
          List<ByteString> files = applyAndMoveOn(pair, false);
          deleteAndPrune(pair);
          pair.world.sleep(600_000);
          pair.target.age();

          pair.apply(files);

          assertThat(pair.target.branchNames()).doesNotContain("origin/wet");
        });
  }

  @Test
  void aBranchThatIsUndeletedAtTheSourceGetsAMirrorAgain() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          applyAndMoveOn(pair, false);
          deleteAndPrune(pair);
          assertThat(new Names(pair.source).undelete("wet")).isNull();

          assertThat(pair.apply(pair.export(0, 0, "wet").chunks())).isEmpty();

          pair.assertMirrored("wet");
        });
  }

  @Test
  void filesLoadAgainAfterAnAdminsDeletion() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          List<ByteString> files = applyAndMoveOn(pair, false);
          pair.target.client.deleteBranch("origin/wet");

          assertThat(pair.apply(files)).isEmpty();

          assertThat(pair.target.branchNames()).contains("origin/wet");
        });
  }

  private static List<ByteString> applyAndMoveOn(Pair pair, boolean rebases) {
    Names names = new Names(pair.source);
    pair.source.branch("main").fork("wet");
    names.setFlow("wet", "root", 1);
    List<ByteString> files = pair.export(0, 0, "wet").chunks();
    assertThat(pair.apply(files)).isEmpty();
    if (rebases) {
      pair.source.populate("main", "dam", 1);
      names.rebase("wet");
    }
    names.setFlow("wet", "root", 2);
    pair.sync(0, "wet");
    return files;
  }

  private static void deleteAndPrune(Pair pair) {
    pair.source.client.deleteBranch("wet");
    var selection =
        new Mirroring(pair.source.client.remote(), pair.source.workers)
            .select(List.of("w*"), pair.partner, true);
    assertThat(pair.partner.prune(selection.deleted()).getDeletedList())
        .containsExactly("origin/wet");
  }
}
