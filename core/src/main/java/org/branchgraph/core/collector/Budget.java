package org.branchgraph.core.collector;

/**
 * How much of a node's memory collection may use.
 *
 * @param markBytes for its share of a mark
 * @param sweepRecords the most that a sweep holds, and so the largest cycle that it can remove
 */
public record Budget(long markBytes, long sweepRecords) {
  /** A record is held as a link of the survey, as a write, and in the entries that carry it. */
  private static final int SWEEP_BYTES_PER_RECORD = 600;

  public static Budget of(long bytes) {
    return new Budget(bytes, bytes / SWEEP_BYTES_PER_RECORD);
  }
}
