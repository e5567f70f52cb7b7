package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.branchgraph.core.runtime.HeapBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node alive when the {@link HeapBudget}'s estimates are wrong. It looks at the heap after
 * each of the JVM's collections, and raises the budget's alarm while live objects nearly fill it.
 * Growing work looks too, and waits while the heap is measured, so it cannot outrun the guard.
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
  private final JvmCollections collections = new JvmCollections();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("heap-guard").daemon().factory());

  /** The counts of the collections that have been looked at. */
  private volatile long[] seen = collections.counts();

  private long measurements;

  /** That of the alarm, or 0 without one. */
  private long cutoffBytes;

  /** The least that was live and on no account at the last measurement of this alarm. */
  private long hiddenBytes;

  private HeapGuard(HeapBudget budget) {
    this.budget = budget;
  }

  /** It runs until the process ends. */
  static void start(HeapBudget budget) {
    HeapGuard guard = new HeapGuard(budget);
    guard.collections.afterEach(guard::check);
    budget.guardWith(guard::check);
  }

  private void check() {
    if (!Arrays.equals(seen, collections.counts())) {
      lookAtNewCollections();
    }
  }

  private synchronized void lookAtNewCollections() {
    long[] counts = collections.counts();
    // At the last cutoff nothing more can be stopped, so more collections would only stall the
    // node.
    if (cutoffBytes != CUTOFF_BYTES_MIN
        && collections.leftSince(seen).anyMatch(bytes -> bytes > share(SUSPECT_SHARE))) {
      measure();
    } else {
      seen = counts;
    }
  }

  private synchronized void measureUnlessDoneSince(long measurement) {
    if (measurement == measurements) {
      measure();
    }
  }

  private void measure() {
    long measurement = ++measurements;
    long began = System.nanoTime();
    long heldBefore = budget.heldBytes();
    // Only a full collection tells live objects from old garbage.
    long live = collections.liveBytesAfter(System::gc);
    long[] counts = collections.counts();
    long heldAfter = budget.heldBytes();
    // Accounts may change meanwhile, and the doubt is in favour of the stopped work.
    if (hiddenBytes - (live - Math.min(heldBefore, heldAfter)) >= share(CULPRIT_SHARE)) {
      budget.noteHiddenMemoryFreed();
    }
    if (live <= share(FULL_SHARE)) {
      hiddenBytes = 0;
      cutoffBytes = 0;
      budget.endAlarm();
    } else {
      hiddenBytes = live - Math.max(heldBefore, heldAfter);
      stopMoreWork(live);
      long rest =
          cutoffBytes == CUTOFF_BYTES_MIN ? RESTS_PER_PAUSE * (System.nanoTime() - began) : 0;
      var unused =
          thread.schedule(
              () -> measureUnlessDoneSince(measurement), GRACE_NANOS + rest, NANOSECONDS);
    }
    seen = counts;
  }

  private void stopMoreWork(long live) {
    cutoffBytes =
        cutoffBytes == 0
            ? budget.heapBytes() / FIRST_CUTOFF_DIVISOR
            : Math.max(CUTOFF_BYTES_MIN, cutoffBytes / NEXT_CUTOFF_DIVISOR);
    budget.raiseAlarm(cutoffBytes);
    // Caches have locks of their own, which work that waits for this one may hold.
    thread.execute(budget::reclaim);
    LOG.warn(
        "{} of the heap's {} MiB are in use, of which requests account for {}; stopping those that have handled over {} KiB",
        live >> 20,
        budget.heapBytes() >> 20,
        budget.heldBytes() >> 20,
        cutoffBytes >> 10);
  }

  private double share(double ofHeap) {
    return ofHeap * budget.heapBytes();
  }
}
