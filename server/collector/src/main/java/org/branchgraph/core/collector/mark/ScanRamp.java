package org.branchgraph.core.collector.mark;

import java.util.Optional;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;

/**
 * Spreads one lane's scans for a mark over its first seconds, while there are clients. All nodes
 * begin in the same moment, and their pacers would fill a shared machine before any felt it.
 */
public final class ScanRamp {
  private static final double CORES_AT_FIRST = 0.06;
  private static final double DOUBLING_SECONDS = 3;

  /** The ramp has reached a core by then, and the pacer alone holds the scans back. */
  private static final double SECONDS = 12;

  /** So that a small graph waits for nothing. */
  private static final double FREE_SECONDS = 0.02;

  private static final long POLL_MILLIS = 50;

  /** Well within the caller's patience. */
  private static final long WAIT_MILLIS_MAX = 1500;

  private final Lane lane;
  private final Pacer pacer;
  private final MarkAge age;
  private final Gate turns = Gate.oneAtATime();
  private long spentNanos;

  public ScanRamp(Lane lane, Pacer pacer) {
    this.lane = lane;
    this.pacer = pacer;
    age = MarkAge.fromNow(lane);
  }

  /** The processor time that the scans of a mark of this age may have had, in seconds. */
  private static double allowedAfter(double seconds) {
    double rate = Math.log(2) / DOUBLING_SECONDS;
    return FREE_SECONDS + CORES_AT_FIRST * StrictMath.expm1(rate * seconds) / rate;
  }

  /** Runs the work on a worker thread, when its turn has come. Empty if that is not soon. */
  public <T> Optional<T> run(Supplier<T> work) {
    Deadline patience = lane.deadline(WAIT_MILLIS_MAX);
    return holdsBack() ? turns.pass(() -> runWhenAllowed(work, patience)) : runPaced(work);
  }

  private <T> Optional<T> runWhenAllowed(Supplier<T> work, Deadline patience) {
    while (holdsBack() && spentNanos / 1e9 > allowedAfter(seconds())) {
      if (patience.passed()) {
        return Optional.empty();
      }
      lane.sleep(POLL_MILLIS);
    }
    return runPaced(
        () -> {
          long before = pacer.threadNanos();
          T result = work.get();
          spentNanos += pacer.threadNanos() - before;
          return result;
        });
  }

  private <T> Optional<T> runPaced(Supplier<T> work) {
    return Optional.of(pacer.run(lane, age.coresMin(), work));
  }

  private boolean holdsBack() {
    return seconds() < SECONDS && pacer.hasClients();
  }

  private double seconds() {
    return (lane.nanos() - age.beganNanos()) / 1e9;
  }
}
