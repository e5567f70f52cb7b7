package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Pruned;
import org.branchgraph.api.TokenRole;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Partner;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;

/** A sync that prunes the mirrors of deleted branches, and verifies the others. */
class MirroringTest {
  private static Mirroring from(Site source) {
    return new Mirroring(source.client.remote(), source.workers);
  }

  private static Pruned prune(Site source, Partner partner, String... branches) {
    return partner.prune(from(source).select(List.of(branches), partner, true).deleted());
  }

  private static SimClient lab(Pair pair) {
    return SimUser.create(pair.target.client, "lab", TokenRole.PARTNER)
        .via(pair.target.cluster.nodes());
  }

  @Test
  void onlyMatchingMirrorsGoThatThePartnerHasNotTaggedOrProtected() {
    Pair.play(
        2,
        SimSpec.of(3).withRetention(10_000),
        pair -> {
          SimClient lab = lab(pair);
          List<String> doomed = List.of("s-plain", "s-forked", "s-tagged", "s-protected", "other");
          doomed.forEach(pair.source.branch("main")::fork);
          pair.source.populate("s-forked", "a", 3);
          pair.source.branch("s-forked").fork("s-live");
          pair.pump.sync(lab.remote(), "", List.of("*"), 5, moved -> {});
          pair.target.branch("lab/s-forked").fork("study");
          pair.target.tag("lab/s-tagged", "kept", 0);
          pair.target.client.protect("lab/s-protected", "admin");
          String forked = pair.source.digest("s-forked");
          doomed.forEach(pair.source.client::deleteBranch);
          pair.source.age();

          Pruned pruned = prune(pair.source, new Partner(lab.remote(), ""), "s-*");
          pair.target.age();
          pair.source.populate("s-live", "b", 3);
          pair.pump.sync(lab.remote(), "", List.of("s-*"), 5, moved -> {});

          assertThat(pruned.getDeletedList()).containsOnly("lab/s-plain", "lab/s-forked");
          assertThat(pruned.getKeptList()).containsOnly("lab/s-tagged", "lab/s-protected");
          assertThat(pair.target.branchNames())
              .contains("lab/other", "lab/s-tagged", "lab/s-protected")
              .doesNotContain("lab/s-plain", "lab/s-forked");
          assertThat(pair.target.digest("study")).isEqualTo(forked);
          assertThat(pair.target.graph("lab/s-live")).isEqualTo(pair.source.graph("s-live"));
          pair.target.assertSound();
        });
  }

  @Test
  void aBranchThatWasLostInARestoreKeepsItsMirror() {
    Pair.play(
        1,
        pair -> {
          pair.source.branch("main").fork("s-early");
          Site restored = pair.source.restoredAs("restored");
          pair.source.branch("main").fork("s-late");
          pair.source.populate("s-early", "a", 1);
          pair.sync(100, "*");
          restored.client.deleteBranch("s-early");

          assertThat(prune(restored, pair.partner, "s-*").getDeletedList()).isEmpty();
          pair.assertMirrored("s-early", "s-late");
        });
  }

  @Test
  void aLateRequestSparesTheNextMirrorOfTheName() {
    Pair.play(
        1,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.sync(100, "wet");
          pair.source.client.deleteBranch("wet");
          var selection = from(pair.source).select(List.of("wet", "x*"), pair.partner, false);
          assertThat(selection.branches()).containsExactly("x*");
          assertThat(selection.deleted()).map(HeldBranch::getName).containsExactly("wet");
          pair.source.branch("main").fork("wet");
          pair.sync(100, "wet");

          assertThat(pair.partner.prune(selection.deleted()).getDeletedList()).isEmpty();
          pair.assertMirrored("wet");
        });
  }

  @Test
  void aPartnersTokenVerifiesItsOwnMirrorsAndDigestsNothingElse() {
    Pair.play(
        1,
        pair -> {
          SimClient lab = lab(pair);
          Partner partner = new Partner(lab.remote(), "");
          pair.source.populate("main", "a", 5);
          pair.source.branch("main").fork("dry");
          pair.source.branch("main").fork("wet").write(tx -> tx.set("a0", Map.of("flow", 9)));
          List<NamedSnapshot> sent =
              pair.pump.sync(lab.remote(), "", List.of("dry", "wet"), 5, moved -> {}).branches();
          pair.sync(100, "main");
          pair.source.populate("wet", "later", 1);

          assertThat(from(pair.source).differing(sent, partner)).isEmpty();
          NamedSnapshot mistaken = sent.getFirst().toBuilder().setName("wet").build();
          assertThat(from(pair.source).differing(List.of(mistaken), partner)).containsOnly("wet");
          for (String foreign : List.of("main", "origin/main")) {
            List<NamedSnapshot> others = pair.target.inspector.snapshots(List.of(foreign), 0);
            assertThat(ClientError.codeOf(() -> partner.digests(others, pair.source.workers)))
                .isEqualTo(DENIED);
          }
        });
  }
}
