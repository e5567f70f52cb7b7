package org.branchgraph.core.shard.cache;

import java.util.Arrays;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.StoredValues;
import org.jspecify.annotations.Nullable;

/** One record's stored values from some stamp on. Nearly all are added at the end. */
final class Versions {
  private static final byte[] DROPPED = {};

  private long[] stamps = new long[4];
  private byte[][] values = new byte[4][];
  private int from;
  private int to = 1;

  Versions(long stamp, byte[] value) {
    stamps[0] = stamp;
    values[0] = value;
  }

  int size() {
    return to - from;
  }

  long firstStamp() {
    return stamps[from];
  }

  /** The last one at or below the stamp; null if that lies before the first. */
  @Nullable Version at(long stamp) {
    int index = floor(stamp);
    return index < from ? null : StoredValues.version(stamps[index], values[index]);
  }

  /** Ignores one from before the first, since those between are not known. */
  void add(long stamp, byte[] value) {
    if (to == stamps.length) {
      stamps = Arrays.copyOfRange(stamps, from, to + size());
      values = Arrays.copyOfRange(values, from, to + size());
      to -= from;
      from = 0;
    }
    int index = floor(stamp);
    if (index < from) {
      return;
    } else if (stamps[index] != stamp) {
      index++;
      System.arraycopy(stamps, index, stamps, index + 1, to - index);
      System.arraycopy(values, index, values, index + 1, to - index);
      stamps[index] = stamp;
      to++;
    }
    values[index] = value;
  }

  /** There must be another. */
  void dropFirst() {
    values[from++] = DROPPED;
  }

  private int floor(long stamp) {
    int found = stamp >= stamps[to - 1] ? to - 1 : Arrays.binarySearch(stamps, from, to, stamp);
    return found < 0 ? -found - 2 : found;
  }
}
