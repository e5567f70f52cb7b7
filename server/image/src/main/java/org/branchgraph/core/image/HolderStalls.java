package org.branchgraph.core.image;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashSet;
import java.util.Set;

/** Tells one lane a holder that has stalled from one that is far away, and from an overload. */
final class HolderStalls {
  private static final long LIMIT_NANOS_MIN = 8_000_000;
  private static final int TIMES_THE_MEDIAN = 2;
  private static final long MEDIAN_NANOS_MIN = LIMIT_NANOS_MIN / TIMES_THE_MEDIAN;

  /** Each call moves the median's estimate by one part in so many. */
  private static final int MEDIAN_STEPS = 8;

  /** If over one holder in so many is silent, the shards would not do better. */
  private static final int HOLDERS_PER_STALL = 4;

  /** Of each holder's calls. Unlike their mean, it is hardly moved by a stall. */
  private final Object2LongOpenHashMap<String> medianNanos = new Object2LongOpenHashMap<>();

  /** When a call to each last ended. */
  private final Object2LongOpenHashMap<String> endedNanos = new Object2LongOpenHashMap<>();

  /** Those that have ended no call since a late one was sent. An overloaded one keeps answering. */
  private final Set<String> silent = new HashSet<>();

  HolderStalls() {
    medianNanos.defaultReturnValue(MEDIAN_NANOS_MIN);
  }

  /** A call that takes longer is late. */
  long limitMillis(String holder) {
    return Math.ceilDiv(TIMES_THE_MEDIAN * medianNanos.getLong(holder), 1_000_000);
  }

  void noteLate(String holder, long sentNanos) {
    if (endedNanos.getOrDefault(holder, sentNanos) <= sentNanos) {
      silent.add(holder);
    }
  }

  void noteEnd(String holder, long sentNanos, long nanos) {
    silent.remove(holder);
    endedNanos.put(holder, nanos);
    long median = medianNanos.getLong(holder);
    median += Long.signum(nanos - sentNanos - median) * (median / MEDIAN_STEPS);
    medianNanos.put(holder, Math.max(MEDIAN_NANOS_MIN, median));
  }

  /** Its reads then go straight to the shards. */
  boolean isStalled(String holder, int holders) {
    return silent.contains(holder) && silent.size() <= Math.ceilDiv(holders, HOLDERS_PER_STALL);
  }
}
