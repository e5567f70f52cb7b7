package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.branchgraph.core.runtime.HeapBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node alive when the {@link HeapBudget}'s estimates are wrong. It measures the heap after
 * each of the JVM's collections, and raises the budget's alarm while live objects nearly fill it.
 */
final class HeapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HeapGuard.class);

  /** G1 aims to stay below this with its garbage, so a healthy node is spared a full collection. */
  private static final double SUSPECT_SHARE = 0.85;

  private static final double FULL_SHARE = 0.8;

  /** Work that held so much beyond its account has filled the heap. */
  private static final double CULPRIT_SHARE = 0.125;

  /** The first alarm stops work that has handled an eighth of the heap. */
  private static final int FIRST_CUTOFF_DIVISOR = 8;

  private static final int NEXT_CUTOFF_DIVISOR = 16;
  private static final long CUTOFF_BYTES_MIN = 256 << 10;

  /** For stopped work to notice, and to drop what it holds. */
  private static final long GRACE_NANOS = 250_000_000;

  private static final int RESTS_PER_PAUSE = 10;

  private final HeapBudget budget;
  private final Semaphore suspicions = new Semaphore(0);
  private final List<String> heapPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  private HeapGuard(HeapBudget budget) {
    this.budget = budget;
  }

  /** It runs until the process ends. */
  static void start(HeapBudget budget) {
    HeapGuard guard = new HeapGuard(budget);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener((notice, _) -> guard.collected(notice), null, null);
    }
    Thread.ofPlatform().name("heap-guard").daemon().start(guard::watch);
  }

  private void collected(Notification notice) {
    var collection = GarbageCollectionNotificationInfo.from((CompositeData) notice.getUserData());
    long used =
        collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> heapPools.contains(pool.getKey()))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    if (used > SUSPECT_SHARE * budget.heapBytes()
        && !collection.getGcCause().equals("System.gc()")) {
      suspicions.release();
    }
  }

  private void watch() {
    while (true) {
      suspicions.acquireUninterruptibly();
      stopWorkUntilThereIsRoom();
      budget.endAlarm();
    }
  }

  private void stopWorkUntilThereIsRoom() {
    Runtime jvm = Runtime.getRuntime();
    long hiddenBefore = 0;
    for (long cutoff = budget.heapBytes() / FIRST_CUTOFF_DIVISOR; ; ) {
      long began = System.nanoTime();
      // Only a full collection tells live objects from old garbage.
      jvm.gc();
      long live = jvm.totalMemory() - jvm.freeMemory();
      suspicions.drainPermits();
      long hidden = live - budget.heldBytes();
      if (hiddenBefore - hidden >= CULPRIT_SHARE * budget.heapBytes()) {
        budget.noteHiddenMemoryFreed();
      }
      hiddenBefore = hidden;
      if (live <= FULL_SHARE * budget.heapBytes()) {
        return;
      }
      budget.raiseAlarm(cutoff);
      LOG.warn(
          "{} of the heap's {} MiB are in use, of which requests account for {}; stopping those that have handled over {} KiB",
          live >> 20,
          budget.heapBytes() >> 20,
          budget.heldBytes() >> 20,
          cutoff >> 10);
      if (cutoff == CUTOFF_BYTES_MIN) {
        // Nothing more can be stopped, so more collections would only stall the node.
        Uninterruptibles.sleepUninterruptibly(
            GRACE_NANOS + RESTS_PER_PAUSE * (System.nanoTime() - began), NANOSECONDS);
      } else {
        var unused =
            Uninterruptibles.tryAcquireUninterruptibly(suspicions, GRACE_NANOS, NANOSECONDS);
      }
      cutoff = Math.max(CUTOFF_BYTES_MIN, cutoff / NEXT_CUTOFF_DIVISOR);
    }
  }
}
