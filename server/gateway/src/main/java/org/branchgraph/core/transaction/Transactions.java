package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Inheritance;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Presence;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Bag;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.plan.WriteSet;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.transaction.snapshot.SnapshotFactory;
import org.branchgraph.core.transaction.snapshot.SnapshotFloor;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** The open transactions of one lane. */
public final class Transactions {
  private static final long LEASE_MILLIS = 30_000;
  private static final int LARGE_DELETES_AT_ONCE = 2;

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final SnapshotFactory snapshots;
  private final SnapshotFloor floor;
  private final Committer.Factory committers;
  private final JobGate largeDeletes;
  private final long openedNanos;
  private final long name;
  private final Bag<Transaction> open = new Bag<>();
  private final NavigableMap<Long, Deadline> leases = new TreeMap<>();
  private final Map<Integer, Long> forfeited = new HashMap<>();
  private Presence presence = Presence.UNBROKEN;
  private long returns;
  private long lastSequence;
  private LinkSource.Factory linkSources = (reader, query, progress) -> LinkSource.of(reader);

  Transactions(
      Lane lane,
      Catalog catalog,
      ViewReader reader,
      HeapBudget heap,
      SnapshotFactory snapshots,
      Committer.Factory committers) {
    this.lane = lane;
    this.catalog = catalog;
    this.reader = reader;
    this.heap = heap;
    largeDeletes = new JobGate(lane, heap, LARGE_DELETES_AT_ONCE);
    this.snapshots = snapshots;
    this.committers = committers;
    clock = snapshots.clock();
    views = snapshots.views();
    floor = snapshots.floor();
    name = lane.random().nextLong();
    openedNanos = lane.nanos();
  }

  /** Call it before the lane gets any work. */
  public void setPresence(Presence ofNode) {
    presence = ofNode;
  }

  /** See {@link Presence#returns}. */
  long returns() {
    long now = presence.returns();
    if (now != returns) {
      returns = now;
      floor.startAgain();
    }
    return now;
  }

  /** Whether the collector may have gone on without this node since it had so many returns. */
  boolean wasGivenUpSince(long returnsBefore, CatalogView view) {
    // In this order, since a node counts its return before it ceases to be given up.
    return presence.isGivenUp(view) || returns() != returnsBefore;
  }

  /** Has traversals take their links from there. */
  public void walkWith(LinkSource.Factory sources) {
    linkSources = sources;
  }

  public LinkSource.Factory linkSources() {
    return linkSources;
  }

  /** Runs one of the cluster's own transactions, and commits it unless the body did. */
  public <T> T run(int branch, boolean strong, Deadline deadline, Function<Transaction, T> body) {
    for (int retries = 0; ; retries++) {
      Begin begin =
          Begin.newBuilder().setBranch(branch).setStrong(strong).setRetries(retries).build();
      Transaction transaction = begin(begin, Transaction.Kind.SYSTEM, deadline);
      try {
        T result = body.apply(transaction);
        transaction.commit();
        return result;
      } catch (Failure failure) {
        if (failure.kind() != CONFLICT) {
          throw failure;
        }
        deadline.backOff(retries, failure);
      } finally {
        end(transaction);
      }
    }
  }

  /**
   * Commits raw records, provided that the spans have no version above the stamp, be it a user's or
   * the collector's. It yields its locks to any other transaction. Returns the commit's stamp.
   */
  public long commitIfUnchanged(
      int branch,
      long since,
      List<Span> spans,
      List<Version> writes,
      Deadline deadline,
      IntConsumer tries) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setLayer(branch)
            .setId(nextCommitId())
            .setAfter(since)
            .setClaim(Claim.newBuilder().setAge(Long.MAX_VALUE).setOwner(name + lastSequence))
            .addReads(
                Reads.newBuilder()
                    .setSince(since)
                    .addAllSpans(Span.toMessages(spans))
                    .setCollector(true));
    Committer committer = committer(deadline);
    try {
      return committer.commit(Writes.pack(writes, request));
    } finally {
      tries.accept(committer.tries());
    }
  }

  /**
   * From now on, no transaction that can write begins below the stamp. Returns, for each branch on
   * which one that did is still open, the oldest such snapshot.
   *
   * @param sweeping for some branches, the stamp up to which flagged entities are about to go
   */
  public Map<Integer, Long> fence(long stamp, Map<Integer, Long> sweeping) {
    floor.raiseTo(stamp);
    Map<Integer, Long> oldest = new TreeMap<>();
    for (Transaction transaction : open) {
      if (transaction.unpardonedSince() < stamp) {
        oldest.merge(transaction.branch().getId(), transaction.unpardonedSince(), Math::min);
      }
    }
    sweeping.forEach(
        (branch, going) ->
            forfeited.merge(
                branch, Math.min(going, oldest.getOrDefault(branch, going)), Math::max));
    return oldest;
  }

  /**
   * What was flagged on the branch up to this stamp may go without this lane being asked again. A
   * restart forgets the sweeps under way, but their flags all lie before it.
   */
  long forfeitedUntil(int branch) {
    return Math.max(floor.startedAt(), forfeited.getOrDefault(branch, 0L));
  }

  /** The lowest stamp that an open transaction reads at; {@code Long.MAX_VALUE} if none does. */
  public long oldestSnapshot() {
    leases.values().removeIf(Deadline::passed);
    long leased = leases.isEmpty() ? Long.MAX_VALUE : leases.firstKey();
    return open.stream().mapToLong(Transaction::oldestStamp).reduce(leased, Math::min);
  }

  /** For a while, the stamp counts as an open snapshot: a job that reads in pages has no other. */
  public void lease(long stamp) {
    leases.put(stamp, lane.deadline(LEASE_MILLIS));
  }

  /**
   * @param collector whether flags and pardons count as writes
   */
  public StagedCommit stage(int layer, boolean collector) {
    return new StagedCommit(committers.router(), clock, this, layer, collector);
  }

  LargeDelete deleteInStage(Branch branch, WriteSet writes) {
    return new LargeDelete(lane, this, views, reader, heap, largeDeletes, branch, writes);
  }

  Committer committer(Deadline deadline) {
    return committers.until(deadline);
  }

  /** See {@link ForkChanges#inheritance}. */
  public @Nullable Inheritance inheritance(Transaction transaction) {
    return ForkChanges.inheritance(transaction, clock, (lane.nanos() - openedNanos) / 1_000_000);
  }

  public Transaction begin(Begin begin, Transaction.Kind kind, Deadline deadline) {
    BranchRef ref =
        kind == Transaction.Kind.SYSTEM
            ? new BranchRef(begin.getBranch(), 0)
            : BranchRef.requested(begin.getBranch(), begin.getGeneration());
    Branch branch = views.branch(ref, deadline);
    views.requireWhole(branch, begin.getAt() == 0 ? Long.MAX_VALUE : begin.getAt(), deadline);
    long mirrorAgeMillis = 0;
    if (branch.getMirror() && begin.getAt() == 0) {
      // A sync may have moved it on, or a restore have made an ordinary branch of it.
      if (begin.getStrong()) {
        catalog.refresh(deadline);
      } else {
        mirrorAgeMillis = views.catchUp(begin.getFreshOnly(), deadline);
      }
      branch = views.branch(ref, deadline);
      views.requireWhole(branch, Long.MAX_VALUE, deadline);
    } else if (kind != Transaction.Kind.SYSTEM && begin.getAt() != 0) {
      views.requireLive(branch, deadline);
      branch = Rebases.holderOf(catalog.view(), branch, begin.getAt());
    }
    if (!SnapshotFactory.isFixed(branch, begin)) {
      views.requireIssued(branch, begin.getAfter(), deadline);
      views.requireIssued(branch, begin.getOwnLast(), deadline);
    }
    Transaction transaction = open(branch, begin, kind, deadline);
    transaction.noteAge(mirrorAgeMillis);
    return transaction;
  }

  private Transaction open(Branch branch, Begin begin, Transaction.Kind kind, Deadline deadline) {
    Transaction transaction =
        new Transaction(
            this, snapshots, new BranchReader(catalog, reader, branch), begin, kind, deadline);
    open.add(transaction);
    return transaction;
  }

  public void end(Transaction transaction) {
    open.remove(transaction);
    transaction.ended();
  }

  CommitId nextCommitId() {
    return CommitId.newBuilder()
        .setClient(name)
        .setSequence(++lastSequence)
        .setSent(clock.now())
        .build();
  }
}
