package org.branchgraph.torture.check;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Dependency;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Violation.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Compares every value read with the model. A difference is a lost commit, part of a commit, a
 * refused commit that took effect, a leak between branches, or a mirror in a state that its source
 * never had.
 */
final class Snapshots {
  private Snapshots() {}

  static void check(History history, Model model, Consumer<Violation> report) {
    Map<Long, Txn> byId = new HashMap<>();
    history.all(Txn.class).forEach(txn -> byId.put(txn.id(), txn));
    history.all(Txn.class).forEach(txn -> checkReads(txn, model, byId, report));
    history.all(Dependency.class).forEach(needs -> checkNeverDangles(needs, model, report));
  }

  private static void checkReads(
      Txn txn, Model model, Map<Long, Txn> byId, Consumer<Violation> report) {
    boolean asDemanded =
        txn.level() == Level.PAST
            ? txn.snapshot() == txn.demanded()
            : txn.snapshot() >= txn.demanded();
    if (!txn.reads().isEmpty() && !asDemanded) {
      report.accept(
          new Violation(
              Promise.SNAPSHOTS,
              "%s asked for stamp %d and read at %d"
                  .formatted(txn, txn.demanded(), txn.snapshot())));
    }
    for (Read read : txn.reads()) {
      long expected = model.valueAt(txn.branch(), read.cell(), txn.snapshot());
      if (read.value() != expected) {
        Txn writer = byId.get(read.value());
        report.accept(
            new Violation(
                promiseBroken(txn, writer),
                "%s read %s at %d and got %s, not %s"
                    .formatted(
                        txn,
                        read.cell(),
                        txn.snapshot(),
                        describe(read.value(), writer),
                        describe(expected, byId.get(expected)))));
        return;
      }
    }
  }

  private static Promise promiseBroken(Txn reader, @Nullable Txn writer) {
    if (reader.level() == Level.MIRROR) {
      return Promise.MIRRORS;
    }
    if (writer != null && writer.outcome() != Outcome.COMMITTED) {
      return Promise.OUTCOMES;
    }
    boolean foreign = writer != null && !writer.branch().equals(reader.branch());
    return foreign ? Promise.FORKS : Promise.SNAPSHOTS;
  }

  private static String describe(long value, @Nullable Txn writer) {
    if (writer == null) {
      return value == 0 ? "nothing" : "the unknown value " + value;
    }
    return "the write of %s (%s, stamp %d)".formatted(writer, writer.outcome(), writer.stamp());
  }

  private static void checkNeverDangles(Dependency needs, Model model, Consumer<Violation> report) {
    for (String branch : model.writtenBranches()) {
      Stream.of(needs.link(), needs.entity())
          .flatMap(cell -> model.versions(branch, cell).writers().stream())
          .filter(txn -> model.valueAt(branch, needs.link(), txn.stamp()) != 0)
          .filter(txn -> model.valueAt(branch, needs.entity(), txn.stamp()) == 0)
          .findFirst()
          .map(txn -> new Violation(Promise.LINKS, txn + " left " + needs.link() + " dangling"))
          .ifPresent(report);
    }
  }
}
