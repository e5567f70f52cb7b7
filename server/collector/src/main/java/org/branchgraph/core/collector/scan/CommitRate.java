package org.branchgraph.core.collector.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Lane;

/** How many commits a second a node applies. Any lane may read the rate. */
public final class CommitRate {
  private static final long SAMPLE_MILLIS = 2000;

  /** Halves a past peak in about ten seconds. */
  private static final double FADING = 0.87;

  private final List<Meter> meters = new ArrayList<>();

  /** Call it before the lanes get any work. The count is asked for on its own lane. */
  public void add(Lane lane, LongSupplier commitsApplied) {
    Meter meter = new Meter();
    meters.add(meter);
    lane.every(SAMPLE_MILLIS, () -> meter.sample(commitsApplied.getAsLong()));
  }

  /** Slow to fall, for work that cannot stop when a lull ends. */
  public long lately() {
    return meters.stream().mapToLong(meter -> meter.lately).sum();
  }

  private static final class Meter {
    private long commits;
    private volatile long lately;

    void sample(long count) {
      long perSecond = Math.max(0, count - commits) * 1000 / SAMPLE_MILLIS;
      lately = Math.max(perSecond, (long) (lately * FADING));
      commits = count;
    }
  }
}
