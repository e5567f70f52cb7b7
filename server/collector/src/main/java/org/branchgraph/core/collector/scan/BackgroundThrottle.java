package org.branchgraph.core.collector.scan;

import java.util.function.Supplier;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;

/**
 * Runs one kind of background work on a node's worker threads: all at once while the node is quiet,
 * one piece at a time while it applies commits, and with longer rests the more of them it applies.
 */
public final class BackgroundThrottle {
  public static final long QUIET_COMMITS_PER_SECOND = 20;
  private static final double BUSY_COMMITS_PER_SECOND = 15_000;

  /** Work that had to wait for a core seems long, and a pass must end however busy the node is. */
  private static final long REST_MILLIS_MAX = 150;

  private final Lane control;
  private final CommitRate commits;
  private final int restPerWork;
  private final Gate turns = Gate.oneAtATime();
  private long restUntilNanos;

  /** A busy node rests that many times as long as it works. */
  public BackgroundThrottle(Lane control, CommitRate commits, int restPerWork) {
    this.control = control;
    this.commits = commits;
    this.restPerWork = restPerWork;
    restUntilNanos = control.nanos();
  }

  /** Call it in a fiber of the given lane. The work should take some milliseconds. */
  public <T> T run(Lane lane, Supplier<T> work) {
    return commits.perSecond() <= QUIET_COMMITS_PER_SECOND
        ? lane.offload(work).await()
        : lane.on(control, () -> turns.pass(() -> restAndRun(work))).await();
  }

  private <T> T restAndRun(Supplier<T> work) {
    long restMillis = (restUntilNanos - control.nanos()) / 1_000_000;
    if (restMillis > 0) {
      control.sleep(Math.min(restMillis, REST_MILLIS_MAX));
    }
    long began = control.nanos();
    T result = control.offload(work).await();
    double rests = restPerWork * Math.clamp(commits.perSecond() / BUSY_COMMITS_PER_SECOND, 0, 1);
    restUntilNanos = control.nanos() + (long) (rests * (control.nanos() - began));
    return result;
  }
}
