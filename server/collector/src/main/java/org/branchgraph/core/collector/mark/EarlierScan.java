package org.branchgraph.core.collector.mark;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * What the last mark left of a shard, and where commits have written since. Immutable.
 *
 * @param segments by their first positions
 * @param changed sorted positions
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record EarlierScan(NavigableMap<Long, LayerSegment> segments, long[] changed) {
  static final EarlierScan NONE = new EarlierScan(Collections.emptyNavigableMap(), new long[0]);

  /** The segment that covers the position, if it is of that branch. */
  @Nullable LayerSegment at(long position, long createdIn) {
    Map.Entry<Long, LayerSegment> entry = segments.floorEntry(position);
    LayerSegment segment = entry == null ? null : entry.getValue();
    return segment != null && position < segment.to && segment.createdIn == createdIn
        ? segment
        : null;
  }

  long nextStart(long position) {
    Long start = segments.higherKey(position);
    return start == null ? Long.MAX_VALUE : start;
  }

  long[] changedIn(LayerSegment segment) {
    return Arrays.copyOfRange(changed, firstFrom(segment.from), firstFrom(segment.to));
  }

  private int firstFrom(long position) {
    int found = Arrays.binarySearch(changed, position);
    return found < 0 ? -found - 1 : found;
  }
}
