package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class InheritedByRebaseTest {
  @Test
  @KnownIssue(
      cause = "that stamp means the replaced branch",
      failsWith = "has no commit with the stamp")
  void commitThatARebaseBroughtCanBeReverted() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          long stamp = site.populate("main", "dam", 1);
          new Commits(site).rebase("wet", Side.NEITHER);

          new Commits(site).revert("wet", stamp, Side.NEITHER);

          assertThat(site.graph("wet").entities()).containsOnlyKeys("root");
        });
  }
}
