package org.branchgraph.core.collector;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.NodeRoster;

/**
 * How much of a node's memory collection may use.
 *
 * @param markBytes for its share of a mark
 * @param sweepBytes for the sweeps
 */
record Budget(long markBytes, long sweepBytes) {

  private static final int BYTES_PER_NAME = 250;
  private static final int NAMES_MIN = 1000;

  /** Enough that each of thousands of shards is asked for a hundred at a time. */
  private static final int NAMES_MAX = 500_000;

  /** For sorting a lot of suspects. The coordinator may hold a full share of the mark beside it. */
  long listBytes() {
    return sweepBytes / 2;
  }

  /** How many suspects' ids a sweep may look up at a time. */
  int namesAtOnce() {
    return Math.clamp(sweepBytes / 3 / BYTES_PER_NAME, NAMES_MIN, NAMES_MAX);
  }

  /** For what its shards keep from one mark to the next. */
  static long scanBytes() {
    return Runtime.getRuntime().maxMemory() / 16;
  }

  static Budget of(CatalogView catalog) {
    if (catalog.version() == 0) {
      throw UNAVAILABLE.because("this node has not joined its cluster yet");
    }
    long ruled = NodeRoster.rules(catalog).getCollectorBytes();
    long heap = Runtime.getRuntime().maxMemory();
    return ruled > 0 ? new Budget(ruled, ruled) : new Budget(heap / 5 * 2, heap / 3);
  }
}
