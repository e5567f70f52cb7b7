package org.branchgraph.core.shard.leader;

import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Progress;

/**
 * How far ahead of the clock one leader's entries put the ceiling, and what a successor waits for.
 */
public final class Ceilings {
  /** A successor waits this out. A read beyond the ceiling waits for an entry instead. */
  private static final long LEAD_MILLIS_MAX = 200;

  /** About what a takeover takes anyway. */
  private static final long LEAD_MILLIS_MIN = 45;

  /** The ceiling reaches so many usual gaps between entries ahead. */
  private static final int GAPS_PER_CEILING = 4;

  /** A ceiling further ahead shows that a clock is wrong, and waiting for it would not end. */
  private static final long START_WAIT_MAX = 3 * Stamps.SECOND;

  /** It starts low, since a shard that has just been taken over may well be busy. */
  private long usualGapNanos;

  /**
   * For a member that has just been elected: at or above all that earlier leaders have promised.
   */
  public static long inherited(Progress start, ReplicatedLog log) {
    return Math.max(start.getCeiling(), start.getMayRest() ? log.votersCeiling() : 0);
  }

  /**
   * Whether a term that began now would stamp ahead of the clock, and so above what other shards
   * commit later.
   */
  public static boolean wouldStartAhead(Clock wall, long inherited) {
    long lead = inherited - wall.now();
    return lead > Stamps.MILLISECOND && lead <= START_WAIT_MAX;
  }

  /** For an entry that comes so long after the last. */
  long nextLead(long gapMillis) {
    long gapNanos = Math.min(gapMillis, LEAD_MILLIS_MAX / 2) * 1_000_000;
    usualGapNanos += (gapNanos - usualGapNanos) / 8;
    return Math.clamp(usualLeadMillis(), LEAD_MILLIS_MIN, LEAD_MILLIS_MAX) * Stamps.MILLISECOND;
  }

  /** Whether entries are so rare that their ceilings reach as far as any. */
  boolean areLongest() {
    return usualLeadMillis() >= LEAD_MILLIS_MAX;
  }

  private long usualLeadMillis() {
    return GAPS_PER_CEILING * usualGapNanos / 1_000_000;
  }
}
