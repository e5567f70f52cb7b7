package org.branchgraph.torture.check;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Dependency;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;

/**
 * Compares every value read with the model. A difference is a lost commit, part of a commit, a
 * refused commit that took effect, an edit seen out of turn, a leak between branches, or a mirror
 * or a restore in a state that its source never had.
 */
final class Snapshots {
  private final Map<Long, Txn> byId = new HashMap<>();
  private final Model model;
  private final Tally tally;

  private Snapshots(Model model, Tally tally) {
    this.model = model;
    this.tally = tally;
  }

  static void check(History history, Model model, Tally tally) {
    var snapshots = new Snapshots(model, tally);
    history.all(Txn.class).forEach(txn -> snapshots.byId.put(txn.id(), txn));
    history.all(Txn.class).filter(txn -> !txn.reads().isEmpty()).forEach(snapshots::checkReads);
    history.all(Dependency.class).forEach(snapshots::checkNeverDangles);
  }

  private void checkReads(Txn txn) {
    if (txn.demanded() != 0) {
      tally.judge(
          Promise.DEMANDED_STAMPS,
          txn.level() == Level.PAST
              ? txn.snapshot() == txn.demanded()
              : txn.snapshot() >= txn.demanded(),
          () ->
              "%s asked for stamp %s and read at %s"
                  .formatted(txn, txn.demanded(), txn.snapshot()));
    }
    for (Read read : txn.reads()) {
      long expected = model.expected(txn, read, txn.snapshot());
      if (read.value() != expected) {
        Txn writer = byId.get(read.value());
        boolean isDirty =
            writer != null && writer.id() != txn.id() && writer.outcome() != Outcome.COMMITTED;
        tally.fail(
            isDirty ? Promise.OUTCOMES : promiseOf(txn),
            "%s read %s at %s and got %s, not %s"
                .formatted(
                    txn, read.cell(), txn.snapshot(), describe(read.value()), describe(expected)));
        return;
      }
    }
    tally.count(promiseOf(txn));
  }

  private Promise promiseOf(Txn reader) {
    if (reader.pipelined()) {
      return Promise.PIPELINING;
    }
    return switch (reader.level()) {
      case MIRROR -> Promise.MIRRORS;
      case RESTORED -> Promise.RESTORES;
      case STRONG, WEAK, PAST -> model.isFork(reader.branch()) ? Promise.FORKS : Promise.SNAPSHOTS;
    };
  }

  private String describe(long value) {
    Txn writer = byId.get(value);
    if (writer == null) {
      return value == 0 ? "nothing" : "the unknown value " + value;
    }
    return "the write of %s (%s, stamp %s)".formatted(writer, writer.outcome(), writer.stamp());
  }

  private void checkNeverDangles(Dependency needs) {
    for (String branch : model.writtenBranches()) {
      Stream.of(needs.link(), needs.entity())
          .flatMap(cell -> model.versions(branch, cell).writers().stream())
          .forEach(
              txn ->
                  tally.judge(
                      Promise.LINKS,
                      model.valueAt(branch, needs.link(), txn.stamp()) == 0
                          || model.valueAt(branch, needs.entity(), txn.stamp()) != 0,
                      () -> txn + " left " + needs.link() + " dangling"));
    }
  }
}
