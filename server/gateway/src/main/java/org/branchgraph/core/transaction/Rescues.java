package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
import org.branchgraph.core.transaction.plan.RecordSource;

/**
 * Keeps the collector from taking what a transaction reads. Before a condemned entity is shown, a
 * pardon is committed, which the sweep either sees or conflicts with. If the sweep came first, the
 * read fails: it can neither hold the entity nor leave it out of its snapshot. Where no pardon can
 * be had, the entity is shown only if a sweep would have to ask this node first.
 */
public final class Rescues {
  private static final long PATIENCE_MILLIS = 3000;

  private final Transactions transactions;
  private final Transaction transaction;
  private final Set<String> pardoned = new HashSet<>();

  /** Shown without a pardon. */
  private final Set<String> unpardoned = new LinkedHashSet<>();

  Rescues(Transactions transactions, Transaction transaction) {
    this.transactions = transactions;
    this.transaction = transaction;
  }

  /** Rescues each entity whose flag is among these records. */
  public void rescue(Collection<Page> pages) {
    if (!transaction.holdsWhatItReads()) {
      return;
    }
    Set<String> flagged = new LinkedHashSet<>(0);
    long oldestFlag = Long.MAX_VALUE;
    for (Page page : pages) {
      for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
        if (isFlag(record)
            && !pardoned.contains(Keys.entity(record.key()))
            && !unpardoned.contains(Keys.entity(record.key()))) {
          flagged.add(Keys.entity(record.key()));
          oldestFlag = Math.min(oldestFlag, record.stamp());
        }
      }
    }
    if (flagged.isEmpty()) {
      return;
    }
    try {
      // A weak transaction never conflicts: the collector has stopped waiting for it.
      Failure.Kind tooLate = transaction.isStrong() ? CONFLICT : Failure.Kind.EXPIRED;
      hold(List.copyOf(flagged), transaction.deadline().halfWithin(PATIENCE_MILLIS), tooLate);
    } catch (Failure failure) {
      if (!failure.isTransient() && failure.kind() != OUTCOME_UNKNOWN) {
        throw failure;
      } else if (oldestFlag <= transactions.forfeitedUntil(transaction.branch().getId())) {
        throw UNAVAILABLE.because(
            "this read met garbage that is being collected, and could not hold it; run it again");
      }
      // Reads stay available without a majority. The fence then does what the pardon would.
      unpardoned.addAll(flagged);
    }
  }

  boolean lacksPardons() {
    return !unpardoned.isEmpty();
  }

  /** Before a commit, since a sweep may have passed the fence before they were read. */
  void catchUp() {
    try {
      if (lacksPardons()) {
        hold(List.copyOf(unpardoned), transaction.deadline(), UNAVAILABLE);
      }
    } catch (Failure failure) {
      // The doubt is not about the transaction's own commit.
      throw failure.kind() == OUTCOME_UNKNOWN
          ? UNAVAILABLE.because("what this transaction read could not be held; run it again")
          : failure;
    }
  }

  private void hold(List<String> ids, Deadline deadline, Failure.Kind tooLate) {
    List<String> swept = pardon(ids, deadline);
    if (!swept.isEmpty()) {
      throw tooLate.because(
          "'%s' has been collected since this transaction began; run it again"
              .formatted(swept.getFirst()));
    }
    pardoned.addAll(ids);
    ids.forEach(unpardoned::remove);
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
