package org.branchgraph.torture.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.torture.check.Event.Fork;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Sync;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Violation.Promise;

/** Checks outcomes, and the stamps that commits, forks and syncs were given. */
final class Ordering {
  private final History history;
  private final Consumer<Violation> report;

  private Ordering(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  static void check(History history, Consumer<Violation> report) {
    var ordering = new Ordering(history, report);
    ordering.checkCommits();
    ordering.checkForksAndSyncs();
    ordering.checkMirrorsHoldTheirSyncs();
  }

  private void checkCommits() {
    Function<Txn, String> session = txn -> txn.client() + "\n" + txn.branch();
    var own = new Acknowledgements(history, session);
    Set<String> taken = new HashSet<>();
    for (Txn txn : history.all(Txn.class).toList()) {
      if (txn.outcome() == Outcome.UNKNOWN) {
        fail(Promise.OUTCOMES, "the outcome of %s could never be learned", txn);
      }
      if (!txn.wrote()) {
        continue;
      }
      if (!taken.add(txn.stamp() + txn.branch())) {
        fail(Promise.STAMPS, "%s shares stamp %d with another", txn, txn.stamp());
      }
      long floor = Math.max(txn.snapshot(), own.highestBefore(session.apply(txn), txn.began()));
      if (txn.stamp() <= floor) {
        fail(Promise.STAMPS, "%s got stamp %d after its client saw %d", txn, txn.stamp(), floor);
      }
    }
  }

  private void checkForksAndSyncs() {
    var all = new Acknowledgements(history, Txn::branch);
    for (Fork fork : history.all(Fork.class).toList()) {
      long acknowledged = all.highestBefore(fork.parent(), fork.began());
      if (fork.demanded() != 0 && fork.forkedAt() != fork.demanded()) {
        fail(Promise.FORKS, "%s is not at the stamp asked for", fork);
      } else if (fork.demanded() == 0 && fork.forkedAt() < acknowledged) {
        fail(Promise.FRESHNESS, "%s lacks the acknowledged commit %d", fork, acknowledged);
      }
    }
    for (Sync sync : history.all(Sync.class).toList()) {
      long acknowledged = all.highestBefore(sync.branch(), sync.began());
      if (sync.stamp() < acknowledged) {
        fail(Promise.FRESHNESS, "%s lacks the acknowledged commit %d", sync, acknowledged);
      }
    }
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
        fail(
            Promise.MIRRORS,
            "%s read at %d after a sync to %d",
            txn,
            txn.snapshot(),
            synced.getValue());
      }
    }
  }

  private void fail(Promise promise, String evidence, Object... details) {
    report.accept(new Violation(promise, evidence.formatted(details)));
  }
}
