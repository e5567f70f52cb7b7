package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Edit;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.WritePlan;

/**
 * Keeps the collector from taking what a transaction reads. Before a condemned entity is shown, a
 * pardon is committed, which the sweep either sees or conflicts with. Where no pardon can be had,
 * the entity is shown only if a sweep would have to ask this node first.
 *
 * <p>If the sweep came first, a strong transaction has a conflict. A weak one is shown its snapshot
 * all the same, and is refused only a commit that names an entity which has been swept.
 */
public final class CollectorReadBarrier {
  private static final long PATIENCE_MILLIS = 3000;

  private final Transactions transactions;
  private final Transaction transaction;
  private final Set<String> pardoned = new HashSet<>();

  /** Shown without a pardon. */
  private final Set<String> unpardoned = new LinkedHashSet<>();

  /** The last pardon that came too late for some entity; 0 if none did. */
  private long tooLateAt;

  CollectorReadBarrier(Transactions transactions, Transaction transaction) {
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
      hold(List.copyOf(flagged), transaction.deadline().halfWithin(PATIENCE_MILLIS));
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

  /** A swept entity has lost its links, so no pardon holds what it linked to. */
  boolean holdsAllItRead() {
    return unpardoned.isEmpty() && tooLateAt == 0;
  }

  /** Throws unless a transaction with these edits may commit. */
  void requireUsable(List<WritePlan.Step> steps) {
    catchUp();
    if (tooLateAt != 0) {
      for (List<WritePlan.Step> some : Lists.partition(steps, RecordSource.SPANS_PER_READ)) {
        List<String> ids = some.stream().flatMap(CollectorReadBarrier::namedBy).distinct().toList();
        requireUnswept(ids, tooLateAt, transaction.deadline(), EXPIRED);
      }
    }
  }

  static Stream<String> namedBy(WritePlan.Step step) {
    return switch (step) {
      case WritePlan.EditStep made -> {
        Edit edit = made.edit();
        yield Stream.of(Anchors.of(edit), edit.getLink().getTarget(), edit.getUnlink().getTarget())
            .filter(id -> !id.isEmpty());
      }
      case WritePlan.PackedRow row -> Stream.of(Anchors.of(row.edit()));
      case WritePlan.RawWrite(Version record) -> Stream.of(Keys.entity(record.getKey()));
    };
  }

  /** A sweep may have passed the fence before these were read. */
  private void catchUp() {
    if (unpardoned.isEmpty()) {
      return;
    }
    List<String> ids = List.copyOf(unpardoned);
    Deadline deadline = transaction.deadline();
    try {
      requireUnswept(ids, pardon(ids, deadline), deadline, UNAVAILABLE);
    } catch (Failure failure) {
      // The doubt is not about the transaction's own commit.
      throw failure.kind() == OUTCOME_UNKNOWN
          ? UNAVAILABLE.because("what this transaction read could not be held; run it again")
          : failure;
    }
    pardoned.addAll(ids);
    unpardoned.clear();
  }

  private void hold(List<String> ids, Deadline deadline) {
    long stamp = pardon(ids, deadline);
    if (transaction.isStrong()) {
      requireUnswept(ids, stamp, deadline, CONFLICT);
    } else if (!swept(ids, stamp, deadline).isEmpty()) {
      tooLateAt = stamp;
    }
    pardoned.addAll(ids);
  }

  private void requireUnswept(List<String> ids, long stamp, Deadline deadline, Failure.Kind kind) {
    List<String> swept = swept(ids, stamp, deadline);
    if (!swept.isEmpty()) {
      throw kind.because(
          "'%s' has been collected since this transaction began; run it again"
              .formatted(swept.getFirst()));
    }
  }

  private static boolean isFlag(PageCursor record) {
    return record.part() == Part.CONDEMNED && record.value().equals(Condemned.FLAGGED);
  }

  /** Returns the stamp of the pardons. */
  private long pardon(List<String> ids, Deadline deadline) {
    return transactions.run(
        transaction.branch().getId(),
        false,
        deadline,
        pardons -> {
          ids.forEach(id -> pardons.write(Records.of(Keys.pardon(id), Condemned.FLAGGED)));
          return pardons.commit();
        });
  }

  /** Those that were swept between the snapshot and the stamp. */
  private List<String> swept(List<String> ids, long stamp, Deadline deadline) {
    ScanSpec later =
        ScanSpec.newBuilder()
            .setLayer(transaction.branch().getId())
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
