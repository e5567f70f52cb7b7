package org.branchgraph.core.shard;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.runtime.Stamps;

/** By how much a shard's stamps ran ahead of the clock, as they can when that was set back. */
final class StampLeads {
  /** Leads are rounded up to this, which keeps the map small. */
  private static final long STEP = 50 * Stamps.MILLISECOND;

  /** The leads fall as the stamps rise. */
  private final NavigableMap<Long, Long> byStamp = new TreeMap<>();

  /** The stamp must be above that of an earlier call. */
  void note(long stamp, long lead) {
    long rounded = Math.ceilDiv(lead, STEP) * STEP;
    while (!byStamp.isEmpty() && byStamp.lastEntry().getValue() <= rounded) {
      byStamp.pollLastEntry();
    }
    byStamp.put(stamp, rounded);
  }

  /** A snapshot holds the commits below its stamp, so their leads do not add to its age. */
  long greatestFrom(long stamp) {
    Map.Entry<Long, Long> first = byStamp.ceilingEntry(stamp);
    return first == null ? 0 : first.getValue();
  }
}
