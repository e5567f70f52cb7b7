package org.branchgraph.core.collector.scan;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;

/**
 * Runs one kind of background scan on a node's worker threads: all at once while the node is quiet,
 * one at a time while it applies commits, and with longer rests the more of them it applies.
 */
public final class Pace {
  private static final long SAMPLE_MILLIS = 500;
  private static final long QUIET_COMMITS_PER_SECOND = 20;
  private static final double COMMITS_PER_SECOND_PER_REST = 3000;
  private static final double REST_PER_WORK_MAX = 4;
  private static final long REST_MILLIS_MAX = 250;

  private final Lane control;
  private final LongSupplier commitsApplied;
  private final Gate turns = Gate.oneAtATime();
  private long commits;
  private long commitsPerSecond;
  private long restUntilNanos;

  /** The count is asked for in a fiber of the control lane. */
  public Pace(Lane control, LongSupplier commitsApplied) {
    this.control = control;
    this.commitsApplied = commitsApplied;
    restUntilNanos = control.nanos();
    control.every(SAMPLE_MILLIS, this::sample);
  }

  /** Call it in a fiber of the given lane. The work should take some milliseconds. */
  public <T> T run(Lane lane, Supplier<T> work) {
    return lane.on(control, () -> run(work)).await();
  }

  private <T> T run(Supplier<T> work) {
    return commitsPerSecond <= QUIET_COMMITS_PER_SECOND
        ? control.offload(work).await()
        : turns.pass(() -> restAndRun(work));
  }

  private <T> T restAndRun(Supplier<T> work) {
    long restMillis = (restUntilNanos - control.nanos()) / 1_000_000;
    if (restMillis > 0) {
      control.sleep(Math.min(restMillis, REST_MILLIS_MAX));
    }
    long began = control.nanos();
    T result = control.offload(work).await();
    double rests = Math.min(REST_PER_WORK_MAX, commitsPerSecond / COMMITS_PER_SECOND_PER_REST);
    restUntilNanos = control.nanos() + (long) (rests * (control.nanos() - began));
    return result;
  }

  private void sample() {
    long before = commits;
    commits = commitsApplied.getAsLong();
    commitsPerSecond = (commits - before) * 1000 / SAMPLE_MILLIS;
  }
}
