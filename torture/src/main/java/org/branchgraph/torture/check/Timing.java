package org.branchgraph.torture.check;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.torture.check.Event.Fault;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.MustServe;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Violation.Promise;

/** Checks how stale reads were, and whether answers came in time. */
final class Timing {
  private static final long LAG_MAX_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Model model;
  private final List<Fault> faults;
  private final Consumer<Violation> report;
  private long lagMaxNanos;

  private Timing(History history, Model model, Consumer<Violation> report) {
    this.model = model;
    this.faults = history.all(Fault.class).toList();
    this.report = report;
  }

  /** Returns the greatest lag of a weak read while the cluster was connected. */
  static Duration check(
      History history, Model model, Duration callMax, Consumer<Violation> report) {
    var timing = new Timing(history, model, report);
    for (Txn txn : history.all(Txn.class).toList()) {
      timing.checkStaleness(txn);
      if (txn.slowestCallNanos() > callMax.toNanos()) {
        timing.fail(Promise.AVAILABILITY, txn, "stalled", txn.slowestCallNanos());
      }
    }
    history.all(MustServe.class).forEach(window -> timing.checkServed(window, history));
    return Duration.ofNanos(timing.lagMaxNanos);
  }

  private void checkStaleness(Txn txn) {
    long outdatedAt = Long.MAX_VALUE;
    for (Read read : txn.reads()) {
      outdatedAt =
          Math.min(
              outdatedAt, model.versions(txn.branch(), read.cell()).outdatedAt(txn.snapshot()));
    }
    if (outdatedAt >= txn.began()) {
      return;
    }
    long lag = txn.began() - outdatedAt;
    if (txn.level() == Level.STRONG && txn.outcome() == Outcome.COMMITTED) {
      fail(Promise.FRESHNESS, txn, "missed a commit that had been acknowledged", lag);
    } else if (txn.level() == Level.WEAK && !isDisconnected(txn)) {
      lagMaxNanos = Math.max(lagMaxNanos, lag);
      if (lag > LAG_MAX_NANOS) {
        fail(Promise.LAG, txn, "missed a commit that had been acknowledged", lag);
      }
    }
  }

  private boolean isDisconnected(Txn txn) {
    return faults.stream().anyMatch(fault -> fault.disconnects() && overlaps(fault, txn));
  }

  /** A replica that has caught up may still be as far behind as a connected one. */
  private static boolean overlaps(Fault fault, Txn txn) {
    return txn.ended() >= fault.began() && txn.began() - LAG_MAX_NANOS <= fault.ended();
  }

  private void checkServed(MustServe window, History history) {
    Set<String> unserved = new TreeSet<>(window.clients());
    history
        .all(Txn.class)
        .filter(txn -> txn.level() == Level.WEAK && !txn.reads().isEmpty())
        .filter(txn -> txn.began() >= window.began() && txn.ended() <= window.ended())
        .forEach(txn -> unserved.remove(txn.client()));
    if (!unserved.isEmpty()) {
      String during =
          during(fault -> fault.began() <= window.began() && fault.ended() >= window.ended());
      report.accept(
          new Violation(Promise.AVAILABILITY, unserved + " served no weak read" + during));
    }
  }

  private void fail(Promise promise, Txn txn, String what, long nanos) {
    report.accept(
        new Violation(
            promise,
            "%s through %s %s for %d ms%s"
                .formatted(
                    txn, txn.client(), what, nanos / 1_000_000, during(f -> overlaps(f, txn)))));
  }

  private String during(Predicate<Fault> near) {
    return faults.stream()
        .filter(near)
        .map(f -> "; near: " + f.description())
        .collect(Collectors.joining());
  }
}
