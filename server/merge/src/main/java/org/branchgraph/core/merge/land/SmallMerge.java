package org.branchgraph.core.merge.land;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.commits.MergeNotes;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.decide.Merge;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.rules.RuleChecker;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;

/**
 * A merge in one strong transaction, which is given up as soon as it turns out too large, or too
 * slow for a busy target.
 */
public final class SmallMerge implements Outcome {
  private static final int RECORDS_MAX = 20_000;
  private static final int BYTES_MAX = 16 << 20;
  private static final long RELEASE_MILLIS = 30_000;

  /** A value may fill only half of its regions, and is copied into the commit. */
  private static final int COPIES = 3;

  /** Only a large merge can outlast a call, or stop the commits that keep overtaking it. */
  private static final long PATIENCE_MILLIS = 5000;

  /** Under rules, any commit on the target overtakes a try. */
  private static final int TRIES_UNDER_RULES = 3;

  private final Lane lane;
  private final Catalog catalog;
  private final HeapBudget heap;
  private final Transactions transactions;
  private final Merge.Factory merges;
  private final RuleGuard rules;
  private final MergeRequest request;
  private final SourcePin source;
  private final Deadline deadline;
  private final Deadline patience;
  private final NavigableMap<ByteString, Version> writes = new TreeMap<>(Spans.ORDER);
  private final Account memory;
  private int tries;
  private long records;
  private long bytes;
  private boolean wasEmpty;
  private boolean lacksRoom;

  public SmallMerge(
      Lane lane,
      Catalog catalog,
      HeapBudget heap,
      Transactions transactions,
      Merge.Factory merges,
      RuleGuard rules,
      MergeRequest request,
      SourcePin source,
      Deadline deadline) {
    this.lane = lane;
    this.catalog = catalog;
    this.heap = heap;
    this.transactions = transactions;
    this.merges = merges;
    this.rules = rules;
    this.request = request;
    this.source = source;
    this.deadline = deadline;
    memory = heap.open();
    patience = deadline.halfWithin(PATIENCE_MILLIS);
  }

  public static int recordsMax(MergeRequest request) {
    int asked = request.getPieceRecords();
    return asked > 0 ? Math.min(asked, RECORDS_MAX) : RECORDS_MAX;
  }

  /** Empty if the merge is too large. */
  public Optional<MergeResult> into(int target, Caller caller) {
    try (memory) {
      return Optional.of(transactions.run(target, true, deadline, tx -> attempt(tx, caller)));
    } catch (Failure failure) {
      if (isTooLarge()) {
        return Optional.empty();
      } else if (failure.kind() != Failure.Kind.OUTCOME_UNKNOWN) {
        // Else merges in the opposite direction would wait until the janitor had looked.
        lane.start(() -> source.release(0, lane.deadline(RELEASE_MILLIS)));
      }
      throw failure;
    }
  }

  /** Whether it had nothing to commit, and so has left no receipt. */
  public boolean wasEmpty() {
    return wasEmpty;
  }

  private MergeResult attempt(Transaction tx, Caller caller) {
    tx.actFor(caller);
    tx.setMessage(request.getMessage());
    writes.clear();
    records = 0;
    bytes = 0;
    if (++tries > TRIES_UNDER_RULES && rules.hasRules(tx.branch().getId())) {
      expectLongSearch();
    }
    Supplier<View> read = () -> Snapshots.view(catalog.view(), tx.branch(), tx.snapshot());
    Merge merge =
        merges.create(
            request, source, MergeSide.of(tx), read, side -> side.after(tx), this::nextRead);
    // The snapshot moves on as it reads, so its stamp must not cap the base: the target's own
    // commits above that stamp would pass for changes of the source.
    MergeResult result =
        merge.decide(() -> Snapshots.view(catalog.view(), tx.branch(), Long.MAX_VALUE), 1, this);
    if (rules.refusal(merge, result, this, tx, patience) instanceof MergeResult refusal) {
      if (RuleChecker.isOutOfTime(patience)) {
        expectLongSearch();
      }
      source.release(0, deadline);
      return refusal;
    }
    wasEmpty = merge.isWanted() && !merge.writes();
    if (merge.writes()) {
      MergeNotes.record(request.getMessage(), caller.user(), request.getRequestId())
          .ifPresent(this::write);
    }
    if (merge.isWanted()) {
      source.requireStanding();
      if (Endings.include(catalog.view(), request)) {
        throw Failure.Kind.UNAVAILABLE.because("another node has answered this request; ask again");
      }
      writes.values().forEach(tx::write);
      result = result.toBuilder().setStamp(tx.commit()).build();
    }
    source.release(merge.marks() ? result.getStamp() : 0, deadline);
    return result;
  }

  private Deadline nextRead() {
    if (patience.passed()) {
      expectLongSearch();
    }
    return deadline;
  }

  @Override
  public void write(Version version) {
    writes.put(version.getKey(), version);
    count(version.getSerializedSize());
  }

  @Override
  public void keep(ByteString key) {
    count(key.size());
  }

  @Override
  public MergeSide written() {
    return (spans, limit, content) ->
        spans.stream()
            .map(span -> writes.subMap(span.getFrom(), span.getTo()).values())
            .map(versions -> Pages.of(versions, ByteString.EMPTY))
            .toList();
  }

  /** A transaction has neither the time for it, nor room for all that it reads. */
  @Override
  public void expectLongSearch() {
    count(BYTES_MAX + 1);
  }

  private void count(int size) {
    records++;
    bytes += size;
    // To wait for room while its page holds some would be to wait for itself.
    lacksRoom |= !isTooLarge() && !memory.tryTake((long) COPIES * size);
    if (isTooLarge()) {
      throw INVALID_ARGUMENT.because("the merge is too large for a transaction");
    }
  }

  private boolean isTooLarge() {
    return lacksRoom || records > recordsMax(request) || bytes > BYTES_MAX;
  }
}
