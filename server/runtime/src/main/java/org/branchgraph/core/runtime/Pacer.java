package org.branchgraph.core.runtime;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gives all of a node's background work one share of the processors, by what it costs the clients.
 * Any thread may call.
 *
 * <p>While the node serves no clients there is no limit. Otherwise the share starts at a floor,
 * grows while it is used and the node shows no {@link Strain}, and halves when it does. Pieces of
 * work take turns in the order of their arrival, so the floor bounds the time of every job. See
 * journal/design/pacer.md.
 */
public final class Pacer {
  /** The share, in cores, that no strain takes away. */
  public static final double CORES_MIN = 0.15;

  private static final double CORES_MAX = 16;

  /** Slow, since all nodes of a machine grow into the same spare cores. */
  private static final double CORES_GAINED = 0.02;

  private static final double GROWTH = 1.04;
  private static final long MILLISECOND = 1_000_000;
  private static final long PERIOD_NANOS = 50 * MILLISECOND;

  /** How long a client's request counts, and how long an unused share is remembered. */
  private static final long MEMORY_NANOS = 1000 * MILLISECOND;

  /** A piece that was too long must not make the calls behind it time out. */
  private static final long TURN_NANOS_MAX = 150 * MILLISECOND;

  private static final long REST_NANOS_MAX = 500 * MILLISECOND;

  /** A job of small steps waits for no more than so many steps of their size from other jobs. */
  private static final int JOBS_AHEAD_MAX = 8;

  /** A call that takes so much longer than its work has met a queue that clients stand in too. */
  private static final long SLOW_CALL_NANOS = 50 * MILLISECOND;

  /** A thread's job works for so long between rests. A lane that shares its core waits as long. */
  private static final long SLICE_NANOS = 2 * MILLISECOND;

  private record Waiter(Lane lane, Promise<Done> turn) {}

  private final Lane clock;
  private final LongSupplier threadNanos;
  private final Strain strain;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private volatile long requestedNanos;
  private double cores = CORES_MIN;
  private long adjustedNanos;
  private long paidUntilNanos;
  private boolean heldBack;
  private boolean slowedElsewhere;
  private int running;
  private long workedNanos;

  /**
   * @param threadNanos the processor time that the calling thread has had
   */
  public Pacer(List<? extends Lane> lanes, LongSupplier threadNanos) {
    this.threadNanos = threadNanos;
    clock = lanes.getFirst();
    strain = new Strain(lanes);
    paidUntilNanos = clock.nanos();
    adjustedNanos = paidUntilNanos;
    requestedNanos = paidUntilNanos - MEMORY_NANOS;
  }

  /**
   * The floor of a node that works on behalf of so many. Where a few nodes do a large cluster's
   * job, their own floors would make it take the longer the larger the cluster is.
   */
  public static double coresMinFor(int nodes) {
    return Math.min(1, CORES_MIN * nodes);
  }

  /** Notes a client's request, or a call that is made for one. */
  public void noteRequest() {
    long now = clock.nanos();
    // So that the lanes mostly only read it.
    if (now - requestedNanos > PERIOD_NANOS) {
      requestedNanos = now;
    }
  }

  /** Notes that clients have waited for something that no processor shows, such as the disk. */
  public synchronized void noteStrain() {
    slowedElsewhere = true;
  }

  /** Whether there are clients to give way to. */
  public boolean hasClients() {
    return clock.nanos() - requestedNanos < MEMORY_NANOS;
  }

  /** The present share; infinite without clients. */
  public synchronized double cores() {
    return hasClients() ? adjust() : Double.POSITIVE_INFINITY;
  }

  /** The processor time that the calling thread has had. */
  public long threadNanos() {
    return threadNanos.getAsLong();
  }

  /** The processor time of all work that was charged. */
  public synchronized long workedNanos() {
    return workedNanos;
  }

  /**
   * Runs work of some milliseconds on a worker thread, when its turn has come. Call it in a fiber
   * of the lane.
   */
  public <T> T run(Lane lane, Supplier<T> work) {
    return run(lane, 0, work);
  }

  /** As the other, for a job that is so late that it takes at least this many cores, up to one. */
  public <T> T run(Lane lane, double coresMin, Supplier<T> work) {
    if (!hasClients()) {
      return lane.offload(() -> measure(work, coresMin, rest -> {})).await();
    }
    enter(lane).await();
    long[] restNanos = {0};
    try {
      return lane.offload(() -> measure(work, coresMin, rest -> restNanos[0] = rest)).await();
    } finally {
      // The result need not wait for the rest, but the next piece does.
      lane.schedule(Math.min(restNanos[0], TURN_NANOS_MAX) / MILLISECOND, this::leave);
    }
  }

  /**
   * Charges work that the calling fiber has done by other means, such as on its lane or through
   * commits, and waits until that is paid for.
   */
  public void rest(Lane lane, long workNanos) {
    rest(lane, 0, workNanos);
  }

  private void rest(Lane lane, double coresMin, long workNanos) {
    long millis = charge(0, workNanos, coresMin) / MILLISECOND;
    if (millis > 0) {
      lane.sleep(millis);
    }
  }

  /**
   * As {@link #rest}, before a call that sets other nodes to so much work. Their strain shows here
   * in how long they take.
   */
  public <T> T spend(Lane lane, long workNanos, Supplier<T> call) {
    return spend(lane, 0, workNanos, call);
  }

  /** As the other, for a job that takes at least this many cores, up to one. */
  public <T> T spend(Lane lane, double coresMin, long workNanos, Supplier<T> call) {
    rest(lane, coresMin, workNanos);
    long began = clock.nanos();
    try {
      return call.get();
    } finally {
      if (clock.nanos() - began > SLOW_CALL_NANOS + workNanos) {
        noteStrain();
      }
    }
  }

  /**
   * For a job with a thread of its own, which runs the result often and is then made to sleep now
   * and then. Make it on that thread, as the job begins.
   *
   * @param sleep takes nanoseconds
   */
  public Runnable restsFor(LongConsumer sleep) {
    return new Runnable() {
      private long began = clock.nanos();
      private long computed = threadNanos.getAsLong();

      @Override
      public void run() {
        long elapsed = clock.nanos() - began;
        if (elapsed >= SLICE_NANOS) {
          long rest = charge(elapsed, threadNanos.getAsLong() - computed, 0);
          if (rest > 0) {
            sleep.accept(rest);
          }
          began = clock.nanos();
          computed = threadNanos.getAsLong();
        }
      }
    };
  }

  private <T> T measure(Supplier<T> work, double coresMin, LongConsumer rest) {
    long began = clock.nanos();
    long computed = threadNanos.getAsLong();
    try {
      return work.get();
    } finally {
      rest.accept(charge(clock.nanos() - began, threadNanos.getAsLong() - computed, coresMin));
    }
  }

  /** Returns how long to rest after work that has just ended. */
  private synchronized long charge(long elapsedNanos, long computedNanos, double coresMin) {
    workedNanos += computedNanos;
    if (!hasClients()) {
      return 0;
    }
    strain.noteWork(elapsedNanos, Math.min(elapsedNanos, computedNanos));
    long now = clock.nanos();
    long price = (long) (computedNanos / Math.max(adjust(), coresMin));
    long owed = Math.max(paidUntilNanos - now, -elapsedNanos) + price;
    paidUntilNanos = now + Math.min(owed, REST_NANOS_MAX);
    heldBack |= owed > 0;
    return Math.clamp(owed, 0, Math.min(REST_NANOS_MAX, JOBS_AHEAD_MAX * price));
  }

  /** Measures only while there is work to pace, so an idle node is never woken for it. */
  private double adjust() {
    long now = clock.nanos();
    if (now - adjustedNanos >= PERIOD_NANOS) {
      boolean strained = strain.sample(now) || slowedElsewhere;
      if (now - adjustedNanos >= MEMORY_NANOS) {
        cores = CORES_MIN;
      } else if (strained) {
        cores = Math.max(CORES_MIN, cores / 2);
      } else if (heldBack || !waiting.isEmpty()) {
        cores = Math.min(CORES_MAX, cores * GROWTH + CORES_GAINED);
      }
      adjustedNanos = now;
      heldBack = false;
      slowedElsewhere = false;
    }
    return cores;
  }

  private synchronized Promise<Done> enter(Lane lane) {
    if (waiting.isEmpty() && running < cores()) {
      running++;
      return Promise.of(Done.DONE);
    }
    Waiter waiter = new Waiter(lane, new Promise<>());
    waiting.add(waiter);
    return waiter.turn();
  }

  private synchronized void leave() {
    for (running--; !waiting.isEmpty() && running < cores(); running++) {
      Waiter next = waiting.remove();
      next.lane().execute(() -> next.turn().complete(Done.DONE));
    }
  }
}
