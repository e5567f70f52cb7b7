package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Forks of forks, to any depth. */
class ForkChainTest {
  @Test
  void theLastOfALongChainIsReadAtAStampFromBeforeTheFirst() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          long stamp = site.populate("main", "r", 3);
          site.tag("main", "start", stamp);
          String last = chain(site, 12_000);
          assertThat(site.digest(last, stamp)).isEqualTo(site.digest("main", stamp));

          ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
          long before = threads.getCurrentThreadAllocatedBytes();
          var all = PlanRequest.newBuilder().addBranches("*").build();
          assertThat(site.client.call(SyncSourceGrpc.getPlanMethod(), all).getWavesCount())
              .isGreaterThan(12_000);
          // A list of its ancestors for each fork would take over 2 GB.
          assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1L << 30);
        });
  }

  @Test
  void theSnapshotsOfAChainGrowOnlyWithItsLengthAndStillCoverIt() {
    Site.play(
        1,
        site -> {
          int depth = 300;
          site.populate("main", "r", 3);
          String last = chain(site, depth);
          site.branch(last).write(tx -> tx.set("r1", Map.of("flow", -1)));
          var all = SnapshotsRequest.newBuilder().addBranches(last).addBranches("*").build();
          var listed = site.client.call(CompareGrpc.getSnapshotsMethod(), all).getSnapshotsList();
          assertThat(listed.getFirst().getAncestorsCount()).isEqualTo(depth);
          assertThat(listed.stream().mapToInt(NamedSnapshot::getAncestorsCount).sum())
              .isLessThan(20 * depth);
          site.assertSound();
          var digests = site.inspector.digests(List.of("*"), 0);
          assertThat(digests.get("step299").digest()).isEqualTo(site.digest("main"));
          assertThat(digests.get(last).digest())
              .isEqualTo(site.digest(last))
              .isNotEqualTo(site.digest("main"));
        });
  }

  @Test
  void aBackupOfTheLastForkAloneListsAllItsAncestors() {
    Site.play(
        1,
        site -> {
          int depth = 40;
          site.populate("main", "r", 3);
          String last = chain(site, depth);
          Pump.Backup backup =
              new Pump(site.client.remote(), site.workers)
                  .backup(List.of(last), 0, moved -> {}, (wave, chunk) -> {});
          assertThat(backup.manifest().getBranchesCount()).isEqualTo(1 + depth);
        });
  }

  private static String chain(Site site, int depth) {
    SimBranch branch = site.branch("main");
    for (int i = 1; i <= depth; i++) {
      branch = branch.fork("step" + i);
    }
    return "step" + depth;
  }
}
