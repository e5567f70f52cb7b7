package org.branchgraph.torture.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.torture.check.Event.Backup;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.StrongSnapshot;
import org.branchgraph.torture.check.Event.Sync;
import org.branchgraph.torture.check.Event.Txn;

/** Checks outcomes, and the stamps that commits, forks, syncs and backups were given. */
final class Ordering {
  /** A node's clock is set by answers that take up to this long. */
  static final long CLOCK_ERROR_NANOS = 500_000_000;

  private final History history;
  private final Tally tally;
  private final Acknowledgements all;

  private Ordering(History history, Tally tally) {
    this.history = history;
    this.tally = tally;
    this.all = Acknowledgements.ofEachBranch(history);
  }

  static void check(History history, Tally tally) {
    var ordering = new Ordering(history, tally);
    history.all(Txn.class).forEach(ordering::checkOutcome);
    ordering.checkStamps();
    ordering.checkWriteOrder();
    ordering.checkCopies();
    ordering.checkMirrorsHoldTheirSyncs();
  }

  private void checkOutcome(Txn txn) {
    if (txn.outcome() == Outcome.UNKNOWN
        || (txn.outcome() != Outcome.COMMITTED && !txn.writes().isEmpty())) {
      tally.judge(
          Promise.OUTCOMES,
          txn.outcome() != Outcome.UNKNOWN,
          () -> "the outcome of " + txn + " could never be learned");
    }
    if (txn.level() == Level.WEAK || txn.level() == Level.PAST) {
      tally.judge(
          Promise.NO_WEAK_CONFLICTS, txn.outcome() != Outcome.CONFLICT, () -> txn + " conflicted");
    }
  }

  private void checkStamps() {
    var own = Acknowledgements.ofEachClient(history);
    Set<String> taken = new HashSet<>();
    for (Txn txn : history.all(Txn.class).filter(Txn::wrote).toList()) {
      if (!taken.add(txn.stamp() + txn.branch())) {
        tally.fail(Promise.STAMPS, "%s shares stamp %s with another".formatted(txn, txn.stamp()));
      }
      long settled = all.highestBefore(txn.branch(), txn.began() - CLOCK_ERROR_NANOS);
      long floor = Math.max(Math.max(txn.snapshot(), own.highestBefore(txn)), settled);
      tally.judge(
          Promise.STAMPS,
          txn.stamp() > floor,
          () -> "%s got stamp %s after %s was given out".formatted(txn, txn.stamp(), floor));
    }
  }

  private void checkWriteOrder() {
    var ofCells = Acknowledgements.ofEachCell(history);
    for (Txn txn : history.all(Txn.class).filter(Txn::wrote).toList()) {
      long earlier = ofCells.highestBefore(txn);
      if (earlier != 0) {
        tally.judge(
            Promise.WRITE_ORDER,
            txn.stamp() > earlier,
            () ->
                "%s got stamp %s, and so lost to the earlier commit %s"
                    .formatted(txn, txn.stamp(), earlier));
      }
    }
  }

  private void checkCopies() {
    for (Fork fork : history.all(Fork.class).toList()) {
      if (fork.demanded() == 0) {
        checkFresh(fork, fork.parent(), fork.began(), fork.forkedAt());
      } else {
        tally.judge(
            Promise.DEMANDED_STAMPS,
            fork.forkedAt() == fork.demanded(),
            () -> fork + " is not at the stamp asked for");
      }
    }
    history.all(Sync.class).forEach(s -> checkFresh(s, s.branch(), s.began(), s.stamp()));
    history.all(StrongSnapshot.class).forEach(s -> checkFresh(s, s.branch(), s.began(), s.stamp()));
    history.all(Backup.class).forEach(b -> checkFresh(b, b.branch(), b.began(), b.stamp()));
  }

  private void checkFresh(Event copy, String branch, long began, long stamp) {
    long acknowledged = all.highestBefore(branch, began);
    tally.judge(
        Promise.FRESHNESS,
        stamp >= acknowledged,
        () -> copy + " lacks the acknowledged commit " + acknowledged);
  }

  private void checkMirrorsHoldTheirSyncs() {
    Map<String, NavigableMap<Long, Long>> stampsByEnd = new HashMap<>();
    for (Sync sync : history.all(Sync.class).toList()) {
      stampsByEnd
          .computeIfAbsent(sync.branch(), b -> new TreeMap<>())
          .put(sync.ended(), sync.stamp());
    }
    for (Txn txn : history.all(Txn.class).filter(one -> one.level() == Level.MIRROR).toList()) {
      var synced =
          stampsByEnd
              .getOrDefault(txn.branch(), Collections.emptyNavigableMap())
              .lowerEntry(txn.began());
      if (txn.outcome() == Outcome.COMMITTED
          && synced != null
          && txn.snapshot() < synced.getValue()) {
        tally.fail(
            Promise.MIRRORS,
            "%s read at %s after a sync to %s".formatted(txn, txn.snapshot(), synced.getValue()));
      }
    }
  }
}
