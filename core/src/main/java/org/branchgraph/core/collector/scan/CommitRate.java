package org.branchgraph.core.collector.scan;

import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Lane;

/** How many commits a second a node applies, which is what background work gives way to. */
public final class CommitRate {
  private static final long SAMPLE_MILLIS = 500;

  /** Halves a past peak in about ten seconds. */
  private static final double FADING = 0.965;

  private final LongSupplier commitsApplied;
  private long commits;
  private volatile long perSecond;
  private volatile long lately;

  /** The count is asked for in a fiber of the lane. Any lane may read the rates. */
  public CommitRate(Lane lane, LongSupplier commitsApplied) {
    this.commitsApplied = commitsApplied;
    lane.every(SAMPLE_MILLIS, this::sample);
  }

  public long perSecond() {
    return perSecond;
  }

  /** As {@link #perSecond}, but slow to fall: for work that cannot stop when a lull ends. */
  public long lately() {
    return lately;
  }

  private void sample() {
    long before = commits;
    commits = commitsApplied.getAsLong();
    perSecond = (commits - before) * 1000 / SAMPLE_MILLIS;
    lately = Math.max(perSecond, (long) (lately * FADING));
  }
}
