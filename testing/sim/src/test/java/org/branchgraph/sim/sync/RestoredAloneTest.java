package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.SetLabelsRequest;
import org.branchgraph.pump.Restore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a branch has besides its graph, when it is restored into a cluster that is in use. */
class RestoredAloneTest {
  @Test
  void itHasLabelsOnlyAtTheStampThatTheyDescribe() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          site.tag("wet", "start", 0);
          site.populate("wet", "result", 1);
          site.client.call(
              BranchesGrpc.getSetLabelsMethod(),
              SetLabelsRequest.newBuilder().setBranch("wet").putSet("state", "done").build());
          Restore backup = RestoredRelativesTest.backUp(site);

          assertThat(load(site, backup, "start").labels()).isEmpty();
          assertThat(load(site, backup, null).labels()).containsEntry("state", "done");
        });
  }

  @Test
  void itsLogHasItsOwnMergesAndNotItsParents() {
    Site.play(
        1,
        site -> {
          mergeAnIdea(site, "main");
          site.branch("main").fork("wet");
          long merged = mergeAnIdea(site, "wet");
          Restore backup = RestoredRelativesTest.backUp(site);
          RestoredRelativesTest.finish(site, load(site, backup, null), "copy");
          long later = new Names(site).setFlow("copy", "root", 1);

          assertThat(new Commits(site).stamps(Commits.of("copy"))).containsExactly(later, merged);
        });
  }

  private static long mergeAnIdea(Site site, String target) {
    String idea = "idea-for-" + target;
    site.branch(target).fork(idea);
    site.populate(idea, idea, 1);
    return new Merges(site).merge(idea, target).getStamp();
  }

  private static Restore.Loaded load(Site site, Restore backup, @Nullable String tag) {
    return backup.asMirror("wet", "copy", tag, site.client.remote(), site.workers, moved -> {});
  }
}
