package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.branchgraph.core.runtime.Stamps;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The source's clock is an hour ahead of its partner's. */
class ForeignClockTest {
  @Test
  @ExpectedToFail("the fork must stamp above the mirror, and all branches share one clock")
  void aForkOfAMirrorLeavesThePartnersOwnStampsAlone() {
    Pair.play(
        1,
        pair -> {
          pair.source.restartWithClockError(TimeUnit.HOURS.toMillis(1));
          pair.source.populate("main", "reach", 1);
          pair.sync(100, "main");
          long before = pair.target.populate("main", "before", 1);

          pair.target.branch("origin/main").fork("study");
          pair.world.sleep(5000);

          assertThat(pair.target.populate("main", "after", 1) - before)
              .isLessThan(60 * Stamps.SECOND);
        });
  }
}
