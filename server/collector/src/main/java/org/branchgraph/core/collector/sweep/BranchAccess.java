package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Count;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/**
 * How a sweep reads and writes its branch.
 *
 * @param standsFor how many of the branch's holders there are for each member of a full {@link
 *     Crew}. A member reads and writes as fast as so many would.
 */
public record BranchAccess(
    Rpc rpc,
    Catalog catalog,
    Views views,
    ViewReader reader,
    HeapBudget heap,
    Transactions transactions,
    Branch branch,
    int standsFor) {
  private static final int STANDS_FOR_MAX = 8;
  private static final long CALL_MILLIS = 15_000;
  private static final int WRITES_PER_MILLI = 10;

  /** On this node and all replicas together. */
  private static final long NANOS_PER_WRITE = 35_000;

  public BranchAccess(
      Rpc rpc,
      Catalog catalog,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      Branch branch) {
    this(
        rpc, catalog, views, reader, heap, transactions, branch, standsFor(catalog.view(), branch));
  }

  private static int standsFor(CatalogView catalog, Branch branch) {
    int shards = catalog.firstShardsOf(branch.getId(), STANDS_FOR_MAX * Crew.NODES_MAX).size();
    return shards <= Crew.NODES_MAX
        ? 1
        : Math.ceilDiv(
            Math.clamp(catalog.rows(CatalogTable.NODES, "").size(), 1, shards), Crew.NODES_MAX);
  }

  BranchAccess to(Branch other) {
    return new BranchAccess(rpc, catalog, views, reader, heap, transactions, other);
  }

  Lane lane() {
    return rpc.lane();
  }

  String name() {
    return branch.getName();
  }

  SpanReading reading() {
    return new SpanReading(reader, standsFor);
  }

  View latest() {
    return views.latest(branch, deadline(0));
  }

  /** As the other, for the coordinator, which accounts for its barriers. */
  public View latest(StepTimes times) {
    long before = views.barrierTries();
    times.add(Count.BARRIERS, 1);
    try {
      return times.get(Step.BARRIER, this::latest);
    } finally {
      times.add(Count.BARRIER_TRIES, views.barrierTries() - before);
    }
  }

  /** For a request to another node. */
  SweptBranch at(long snapshot) {
    BranchRef ref = BranchRef.of(branch);
    return SweptBranch.newBuilder()
        .setId(ref.id())
        .setGeneration(ref.generation())
        .setSnapshot(snapshot)
        .build();
  }

  View view(SweptBranch at) {
    return View.of(catalog.view(), branch, at.getSnapshot());
  }

  List<Shard> shards() {
    return catalog.view().shardsOf(branch.getId());
  }

  int shardOf(ByteString key) {
    return catalog.view().shardAt(Keys.position(branch.getId(), key)).getId();
  }

  /** What every cluster calls a sweep that has judged this snapshot, and so commits after it. */
  GlobalSnapshot sweepAfter(View snapshot) {
    return new Descents(catalog.view()).name(branch.getId(), snapshot.stamp() + 1);
  }

  /** Commits the records whatever else has happened, and returns the stamp. */
  long write(List<Version> writes) {
    return paced(
        writes,
        () ->
            transactions.run(
                branch.getId(),
                false,
                deadline(writes.size()),
                transaction -> {
                  writes.forEach(transaction::write);
                  return transaction.commit();
                }));
  }

  /**
   * Commits what the function makes of a snapshot, again if one of those records changes meanwhile.
   * Returns the stamp, or the snapshot's if there was nothing to write.
   */
  long rewrite(Function<View, List<Version>> change) {
    Deadline deadline = deadline(0);
    for (int tries = 0; ; tries++) {
      View snapshot = latest();
      List<Version> writes = change.apply(snapshot);
      try {
        return writes.isEmpty()
            ? snapshot.stamp()
            : commit(snapshot, Lists.transform(writes, each -> Spans.of(each.getKey())), writes);
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.CONFLICT) {
          throw failure;
        }
        deadline.backOff(tries, failure);
      }
    }
  }

  /** Fails with {@code CONFLICT} if any of the spans has changed since the snapshot. */
  long commit(View snapshot, List<Span> spans, List<Version> writes) {
    return commit(snapshot, spans, writes, tries -> {});
  }

  /** As the other, and tells how many tries it took, also if it fails. */
  long commit(View snapshot, List<Span> spans, List<Version> writes, IntConsumer tries) {
    return paced(
        writes,
        () ->
            transactions.commitIfUnchanged(
                branch.getId(), snapshot.stamp(), spans, writes, deadline(writes.size()), tries));
  }

  private long paced(List<Version> writes, Supplier<Long> commit) {
    return rpc.pacer()
        .spend(lane(), Pacer.coresMinFor(standsFor), NANOS_PER_WRITE * writes.size(), commit);
  }

  StagedCommit stage() {
    return transactions.stage(branch.getId(), true);
  }

  private Deadline deadline(int writes) {
    return lane().deadline(CALL_MILLIS + writes / WRITES_PER_MILLI);
  }
}
