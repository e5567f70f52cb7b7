package org.branchgraph.core.cluster;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Lane;

/** Notes which shards have been too busy for long enough to be split. */
final class Heat {
  /**
   * A burst is no reason to split, but the hotter a shard is, the sooner it is: once it has served
   * what {@code split_load} allows in this long, over two surveys at least.
   */
  private static final double PATIENCE_SECONDS = 5;

  /** A split falls where it halves the commits, which does nothing for a job's burst of reads. */
  private static final double READS_PER_COMMIT_MAX = 3;

  private final Lane lane;
  private Map<Integer, Long> hotSinceNanos = Map.of();
  private long nanos;
  private double splitLoad;

  Heat(Lane lane) {
    this.lane = lane;
  }

  void take(Census census) {
    nanos = lane.nanos();
    splitLoad = census.rules.getSplitLoad();
    Map<Integer, Long> still = new HashMap<>();
    for (Census.Group group : census.groups()) {
      if (group.leading().getLoadSplit() != 0 && requests(group) > splitLoad) {
        still.put(group.id(), hotSinceNanos.getOrDefault(group.id(), nanos));
      }
    }
    hotSinceNanos = still;
  }

  boolean isDue(Census.Group group) {
    double seconds = (nanos - hotSinceNanos.getOrDefault(group.id(), nanos)) / 1e9;
    return seconds * requests(group) > PATIENCE_SECONDS * splitLoad;
  }

  void forget(Census.Group group) {
    hotSinceNanos.remove(group.id());
  }

  private static double requests(Census.Group group) {
    double commits = group.commitsPerSecond();
    return commits + Math.min(group.readsPerSecond(), READS_PER_COMMIT_MAX * commits);
  }
}
