package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.pump.Restore;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore takes nothing from a cluster that cannot be had back. */
class RestoreIntoUsedClusterTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(10_000);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMainThatWasEmptiedKeepsItsPast(boolean onlyInATag) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          long filled = pair.target.populate("main", "r", 1);
          String work = pair.target.digest("main");
          pair.target.remove("main", "r0");
          if (onlyInATag) {
            pair.target.tag("main", "calibrated", filled);
            pair.target.age();
          }

          assertThatThrownBy(() -> pair.source.restoreInto(pair.target))
              .hasMessageContaining("its past");
          assertThat(pair.target.digest("main", filled)).isEqualTo(work);
          pair.target.populate("main", "later", 1);
        });
  }

  @Test
  void aProtectedMainIsReplacedOnlyByItsWriters() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.target.client.protect("main", "olga");
          assertThatThrownBy(() -> pair.source.restoreInto(pair.target))
              .hasMessageContaining("is protected");
          pair.target.client.protect("main", "admin");
          pair.source.restoreInto(pair.target);
        });
  }

  @Test
  void whatARestoreHasLoadedCanBeGivenUp() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 4000);
          Restore backup = RestoredRelativesTest.backUp(pair.source);
          Site site = pair.target;
          assertThatThrownBy(
                  () ->
                      backup.asMirror(
                          "main",
                          "old",
                          null,
                          site.client.remote(),
                          site.workers,
                          Operator.dyingAfter(1)))
              .hasMessage("the command died");

          site.forgetPartners();
          assertThat(site.cluster.node(0).gateway().catalog().view().branches())
              .filteredOn(each -> each.getMirror())
              .isNotEmpty()
              .allMatch(Purges::covers);

          RestoredRelativesTest.finish(
              site,
              backup.asMirror("main", "old", null, site.client.remote(), site.workers, moved -> {}),
              "old");
          assertThat(site.digest("old")).isEqualTo(pair.source.digest("main"));
        });
  }

  @Test
  void soCanASyncWhoseMirrorStays() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.sync(0, "main");
          pair.source.populate("main", "r", 20);
          pair.syncAndDie(5, 2, "main");

          pair.target.forgetPartners();
          assertThat(pair.partner.holdings().getUnfinishedList()).isEmpty();
          assertThat(pair.target.graph("origin/main").entities()).containsOnlyKeys("root");
          pair.sync(0, "main");
          pair.assertMirrored("main");
        });
  }

  @Test
  void purgingARestoredBranchTakesItsCopiesOnceNoForkNeedsThem() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 10);
          pair.source.branch("main").fork("wet");
          Site site = pair.target;
          RestoredRelativesTest.finish(
              site,
              RestoredRelativesTest.backUp(pair.source)
                  .asMirror("wet", "old", null, site.client.remote(), site.workers, moved -> {}),
              "old");
          site.branch("old").fork("study");

          assertThat(mirrorsAfterPurging(site, "old")).hasSize(2).noneMatch(Purges::covers);
          assertThat(site.digest("study")).isEqualTo(pair.source.digest("wet"));
          assertThat(mirrorsAfterPurging(site, "study")).hasSize(2).allMatch(Purges::covers);
        });
  }

  private static List<Branch> mirrorsAfterPurging(Site site, String name) {
    site.client.deleteBranch(name);
    site.client.call(
        BranchesGrpc.getPurgeBranchMethod(), BranchName.newBuilder().setName(name).build());
    return site.cluster
        .node(0)
        .gateway()
        .catalog()
        .view()
        .branches()
        .filter(Branch::getMirror)
        .toList();
  }
}
