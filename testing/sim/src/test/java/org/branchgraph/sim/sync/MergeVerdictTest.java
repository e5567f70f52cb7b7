package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.api.MergeResult;
import org.junit.jupiter.api.Test;

/** Every copy of a request gets the same verdict, whatever has happened since. */
class MergeVerdictTest {
  @Test
  void lateCopyOfARequestThatAConflictStoppedChangesNothing() {
    Site.play(
        2,
        site -> {
          site.populate("main", "r", 4);
          site.branch("main").fork("wet").write(tx -> tx.set("r0", Map.of("flow", 20)));
          site.branch("main").write(tx -> tx.set("r0", Map.of("flow", 10)));
          Merges merges = new Merges(site);
          var request = merges.request("wet", "main");
          MergeResult stopped = merges.run(request);
          site.branch("main").write(tx -> tx.set("r0", Map.of("flow", 0)));

          assertThat(stopped.getConflictCount()).isOne();
          assertThat(merges.run(request)).isEqualTo(stopped);
          assertThat(site.branch("main").strong().number("r0", "flow")).isZero();
        });
  }
}
