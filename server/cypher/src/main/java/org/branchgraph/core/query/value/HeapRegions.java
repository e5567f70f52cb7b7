package org.branchgraph.core.query.value;

import com.google.common.math.LongMath;

/**
 * The regions into which G1 divides a heap. An object lies within one, or has several to itself.
 */
record HeapRegions(long regionBytes) {
  private static final int REGIONS_PER_HEAP = 2048;
  private static final long REGION_BYTES_MIN = 1 << 20;
  private static final long REGION_BYTES_MAX = 32 << 20;

  /** Objects of which so many fit in a region leave little of it empty. */
  private static final int MANY = 64;

  static HeapRegions of(long heapBytes) {
    return new HeapRegions(
        LongMath.ceilingPowerOfTwo(
            Math.clamp(heapBytes / REGIONS_PER_HEAP, REGION_BYTES_MIN, REGION_BYTES_MAX)));
  }

  /** What each of many objects of this size takes, with the room that they leave empty. */
  long footprint(long bytes) {
    if (bytes <= regionBytes / MANY) {
      return bytes;
    }
    return bytes > regionBytes
        ? Math.ceilDiv(bytes, regionBytes) * regionBytes
        : regionBytes / (regionBytes / bytes);
  }
}
