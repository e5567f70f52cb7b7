package org.branchgraph.core.transaction;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.ScanSpec;

/**
 * Keeps the collector from taking what a transaction reads. Before a condemned entity is shown, a
 * pardon is committed, which the sweep either sees or conflicts with. If the sweep came first, the
 * entity is gone for this transaction too, along with all that linked to it.
 */
final class Rescues {
  private static final long PATIENCE_MILLIS = 3000;

  private final Transactions transactions;
  private final Transaction transaction;
  private final Set<String> pardoned = new HashSet<>();

  Rescues(Transactions transactions, Transaction transaction) {
    this.transactions = transactions;
    this.transaction = transaction;
  }

  /**
   * Rescues each entity whose flag is among these records. Returns false if it came too late for
   * any, so that what was just read is out of date.
   */
  boolean rescue(Collection<Page> pages) {
    if (!transaction.holdsWhatItReads()) {
      return true;
    }
    List<String> flagged = new ArrayList<>(0);
    for (Page page : pages) {
      for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
        if (isFlag(record) && pardoned.add(Keys.entity(record.key()))) {
          flagged.add(Keys.entity(record.key()));
        }
      }
    }
    if (flagged.isEmpty()) {
      return true;
    }
    Deadline deadline = transaction.deadline();
    try {
      long patience = Math.min(PATIENCE_MILLIS, deadline.millisLeft() / 2);
      List<String> swept = pardon(flagged, deadline.within(patience));
      swept.forEach(transaction::hide);
      return swept.isEmpty();
    } catch (Failure failure) {
      if (!failure.isTransient() && failure.kind() != Failure.Kind.OUTCOME_UNKNOWN) {
        throw failure;
      }
      // Reads stay available without a majority, at the price of writing.
      transaction.loseHolds();
      return true;
    }
  }

  private static boolean isFlag(PageCursor record) {
    return record.part() == Part.CONDEMNED && record.value().equals(Condemned.FLAGGED);
  }

  /** Returns those that were swept before. */
  private List<String> pardon(List<String> ids, Deadline deadline) {
    int layer = transaction.branch().getId();
    long stamp =
        transactions.run(
            layer,
            false,
            deadline,
            pardons -> {
              ids.forEach(id -> pardons.write(Records.of(Keys.pardon(id), Condemned.FLAGGED)));
              return pardons.commit();
            });
    ScanSpec later =
        ScanSpec.newBuilder()
            .setLayer(layer)
            .setStamp(stamp)
            .setSince(transaction.snapshot())
            .setHistory(true)
            .build();
    RecordSource flags =
        spans -> transaction.layers().reader().layers().scan(later, spans, deadline);
    List<Span> spans = ids.stream().map(id -> Spans.of(Keys.condemned(id))).toList();
    return flags.readAll(spans, Part.OUT).stream()
        .flatMap(page -> Pages.versions(page).stream())
        .filter(version -> version.getValue().equals(Condemned.SWEPT))
        .map(version -> Keys.entity(version.getKey()))
        .toList();
  }
}
