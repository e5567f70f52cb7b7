package org.branchgraph.torture.check;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Refusal;
import org.branchgraph.torture.check.Event.Txn;

/** Checks that what a commit was refused for was so while its transaction ran. */
final class Refusals {
  private Refusals() {}

  static void check(History history, Model model, Tally tally) {
    Map<Long, Txn> byId = history.all(Txn.class).collect(toMap(Txn::id, identity()));
    for (Refusal refusal : history.all(Refusal.class).toList()) {
      Txn txn = byId.get(refusal.txn());
      tally.judge(
          Promise.REFUSALS,
          txn != null && mayBeTrue(refusal, txn, model),
          () -> refusal + " held in no state that its transaction can have seen");
    }
  }

  static boolean mayBeTrue(Refusal refusal, Txn txn, Model model) {
    Model.Versions versions = model.versions(txn.branch(), refusal.cell());
    List<Txn> writers = versions.writers();
    boolean isStrong = txn.level() == Level.STRONG;
    for (int i = writers.size() - 1; i >= 0; i--) {
      Txn writer = writers.get(i);
      if ((versions.value(i) != 0) == refusal.exists()
          && writer.began() < txn.ended()
          && !(isStrong && outdatesReads(writer, txn, model))) {
        return true;
      } else if (writer.ended() < txn.began() || (isStrong && writer.stamp() <= txn.snapshot())) {
        return false;
      }
    }
    long beforeAll = writers.isEmpty() ? Long.MAX_VALUE : writers.getFirst().stamp() - 1;
    return (model.valueAt(txn.branch(), refusal.cell(), beforeAll) != 0) == refusal.exists();
  }

  /** Whether something that was read had changed for certain once the writer had committed. */
  private static boolean outdatesReads(Txn writer, Txn reader, Model model) {
    Stream<Txn> changes =
        reader
            .snapshotReads()
            .map(read -> model.versions(reader.branch(), read.cell()))
            .flatMap(
                cell -> cell.writers().stream().skip(cell.countUpTo(reader.snapshot())).limit(1));
    return changes.anyMatch(
        change -> change.id() == writer.id() || change.ended() < writer.began());
  }
}
