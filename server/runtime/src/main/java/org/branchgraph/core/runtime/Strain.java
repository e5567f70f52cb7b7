package org.branchgraph.core.runtime;

import java.util.List;

/**
 * Tells whether a node's work waits for processors, whoever has taken them: its own threads,
 * another node on the machine, or the machine's host. The {@link Pacer} asks it, under its lock.
 *
 * <p>A lane shows that by the time in which it has work and no core. But a quiet node's lanes show
 * nothing while its jobs slow a busy neighbour, so the jobs' own waits count too.
 */
final class Strain {
  /** A lane that gathers its work sleeps for up to a quarter of this. */
  private static final long LAG_NANOS_MAX = 8_000_000;

  private static final double LANE_BUSY_MAX = 0.9;
  private static final double LANE_WAITING_MAX = 0.1;
  private static final double WORK_WAITING_MAX = 0.25;

  /** One interruption takes this long, and shows no shortage. */
  private static final long WAIT_NANOS_MIN = 2_000_000;

  private final List<Probe> probes;
  private long workedNanos;
  private long workWaitedNanos;

  Strain(List<? extends Lane> lanes) {
    probes = lanes.stream().map(Probe::new).toList();
  }

  void noteWork(long elapsedNanos, long computedNanos) {
    workedNanos += elapsedNanos;
    workWaitedNanos += elapsedNanos - computedNanos;
  }

  /** Whether there was any since the last call. It also sets off the lanes' next measurements. */
  boolean sample(long now) {
    boolean strained = workWaitedNanos > Math.max(WAIT_NANOS_MIN, WORK_WAITING_MAX * workedNanos);
    workedNanos = 0;
    workWaitedNanos = 0;
    for (Probe probe : probes) {
      strained |= probe.sample(now);
    }
    return strained;
  }

  private static final class Probe implements Runnable {
    private final Lane lane;
    private volatile boolean queued;
    private volatile boolean strained;
    private long queuedNanos;
    private boolean measured;
    private long measuredNanos;
    private long idleNanos;
    private long computedNanos;

    Probe(Lane lane) {
      this.lane = lane;
    }

    boolean sample(long now) {
      if (queued) {
        return true;
      }
      boolean verdict = strained;
      queuedNanos = now;
      queued = true;
      lane.execute(this);
      return verdict;
    }

    @Override
    public void run() {
      long now = lane.nanos();
      long idle = lane.idleNanos();
      long computed = lane.computedNanos();
      long elapsed = now - measuredNanos;
      long busy = elapsed - (idle - idleNanos);
      long waiting = busy - (computed - computedNanos);
      strained =
          now - queuedNanos > LAG_NANOS_MAX
              || (measured
                  && (busy > LANE_BUSY_MAX * elapsed || waiting > LANE_WAITING_MAX * elapsed));
      measured = true;
      measuredNanos = now;
      idleNanos = idle;
      computedNanos = computed;
      queued = false;
    }
  }
}
