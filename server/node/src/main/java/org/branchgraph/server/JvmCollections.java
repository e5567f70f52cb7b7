package org.branchgraph.server;

import com.sun.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.management.NotificationEmitter;

/** What the JVM's garbage collections have left in the heap, by their own account. */
final class JvmCollections {
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
  private final List<String> heapPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  /** The listener runs on a thread of the JVM, some time after each collection. */
  void afterEach(Runnable listener) {
    for (GarbageCollectorMXBean collector : collectors) {
      ((NotificationEmitter) collector)
          .addNotificationListener((_, _) -> listener.run(), null, null);
    }
  }

  /** The collections so far, for each collector. */
  long[] counts() {
    long[] counts = new long[collectors.size()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = collectors.get(i).getCollectionCount();
    }
    return counts;
  }

  /** The bytes that each collector left at its last run, if it has run since it had that count. */
  LongStream leftSince(long[] counts) {
    return IntStream.range(0, counts.length)
        .filter(i -> collectors.get(i).getCollectionCount() > counts[i])
        .mapToObj(i -> collectors.get(i).getLastGcInfo().getMemoryUsageAfterGc())
        .mapToLong(this::usedOfHeap)
        // The collectors that only count ZGC's pauses report no figures.
        .filter(bytes -> bytes > 0);
  }

  /** Whatever is allocated between the end of the collection and this thread's turn is left out. */
  long liveBytesAfter(Runnable fullCollection) {
    long[] before = counts();
    fullCollection.run();
    return leftSince(before).min().orElse(0);
  }

  private long usedOfHeap(Map<String, MemoryUsage> pools) {
    return pools.entrySet().stream()
        .filter(pool -> heapPools.contains(pool.getKey()))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }
}
