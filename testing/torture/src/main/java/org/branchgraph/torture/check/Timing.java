package org.branchgraph.torture.check;

import java.time.Duration;
import java.util.List;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.MustServe;
import org.branchgraph.torture.check.Event.NoMajority;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Txn;

/** Checks how stale reads were, and that answers came when they had to and only when they could. */
final class Timing {
  private final List<Txn> txns;
  private final Model model;
  private final Outages outages;
  private final Acknowledgements own;
  private final Tally tally;
  private long lagMaxNanos;

  private Timing(History history, Model model, Tally tally) {
    this.txns = history.all(Txn.class).toList();
    this.model = model;
    this.outages = new Outages(history);
    this.own = Acknowledgements.ofEachClient(history);
    this.tally = tally;
  }

  /** Returns the greatest lag of a weak read whose client was not cut off. */
  static Duration check(History history, Model model, Duration callMax, Tally tally) {
    var timing = new Timing(history, model, tally);
    timing.txns.forEach(txn -> timing.checkTransaction(txn, callMax));
    history.all(MustServe.class).forEach(timing::checkServed);
    history.all(NoMajority.class).forEach(timing::checkRefused);
    return Duration.ofNanos(timing.lagMaxNanos);
  }

  private void checkTransaction(Txn txn, Duration callMax) {
    if (!txn.pipelined()) {
      long slowest = txn.slowestCallNanos();
      judge(Promise.TIMEOUTS, slowest <= callMax.toNanos(), txn, "stalled for", slowest);
    }
    if (txn.reads().isEmpty()) {
      return;
    }
    if (txn.level() == Level.STRONG && txn.outcome() == Outcome.COMMITTED) {
      checkStrongSnapshot(txn);
    } else if (txn.level() == Level.WEAK) {
      checkWeakSnapshot(txn);
    }
  }

  /** One that moves forward may lie below a commit that changed nothing that it read. */
  private void checkStrongSnapshot(Txn txn) {
    long outdatedAt =
        txn.snapshotReads()
            .mapToLong(read -> model.versions(txn.branch(), read.cell()).outdatedAt(txn.snapshot()))
            .min()
            .orElse(Long.MAX_VALUE);
    long lag = lag(txn, outdatedAt);
    judge(Promise.FRESHNESS, lag == 0, txn, "missed a commit that was acknowledged for", lag);
  }

  private void checkWeakSnapshot(Txn txn) {
    long lag = lag(txn, model.outdatedAt(txn.branch(), txn.snapshot()));
    long ownLast = own.highestBefore(txn);
    boolean isExcused = outages.excuse(txn);
    long age = txn.snapshotAgeNanos();
    boolean isTrue =
        age > Outages.LAG_MAX_NANOS
            ? isExcused
            : lag <= Math.min(Outages.LAG_MAX_NANOS, age + Ordering.CLOCK_ERROR_NANOS)
                && txn.snapshot() >= ownLast;
    judge(
        Promise.SNAPSHOT_AGE,
        isTrue,
        txn,
        "gave an age of " + age / 1_000_000 + " ms, and lagged by",
        lag);
    if (isExcused) {
      return;
    }
    lagMaxNanos = Math.max(lagMaxNanos, lag);
    judge(Promise.LAG, lag <= Outages.LAG_MAX_NANOS, txn, "lagged by", lag);
    if (ownLast != 0) {
      judge(
          Promise.OWN_COMMITS,
          txn.snapshot() >= ownLast,
          txn,
          "missed its client's commit, and lagged by",
          lag);
    }
  }

  private static long lag(Txn txn, long outdatedAt) {
    return txn.began() - Math.min(outdatedAt, txn.began());
  }

  private void checkServed(MustServe window) {
    List<Txn> served =
        txns.stream()
            .filter(txn -> txn.began() >= window.began() && txn.ended() <= window.ended())
            .filter(txn -> txn.level() == Level.WEAK && !txn.reads().isEmpty())
            .toList();
    for (String client : window.clients()) {
      tally.judge(
          Promise.PARTITION_READS,
          served.stream().anyMatch(txn -> txn.client().equals(client)),
          () -> client + " served no weak read in " + window);
    }
  }

  private void checkRefused(NoMajority window) {
    for (Txn txn : txns) {
      boolean isStrong = txn.level() == Level.STRONG;
      boolean isAnswered = txn.wrote() || (isStrong && !txn.reads().isEmpty());
      if (window.covers(txn) && (isStrong || !txn.writes().isEmpty())) {
        tally.judge(
            Promise.MAJORITY,
            !isAnswered || txn.ended() > window.ended(),
            () -> outages.describe(txn) + " was answered without a majority");
      }
    }
  }

  private void judge(Promise promise, boolean held, Txn txn, String what, long nanos) {
    tally.judge(
        promise,
        held,
        () -> "%s %s %s ms".formatted(outages.describe(txn), what, nanos / 1_000_000));
  }
}
