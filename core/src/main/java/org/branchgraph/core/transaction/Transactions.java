package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;

/** The open transactions of one lane. */
public final class Transactions {
  private static final long LEASE_MILLIS = 30_000;

  private final Gateway gateway;
  private final long name;
  private final Set<Transaction> open = new LinkedHashSet<>();
  private final NavigableMap<Long, Deadline> leases = new TreeMap<>();
  private long lastSequence;
  private long floor;
  private long startedAt = Long.MAX_VALUE;

  Transactions(Gateway gateway, long name) {
    this.gateway = gateway;
    this.name = name;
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
      int branch, long since, List<Span> spans, List<Version> writes, Deadline deadline) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setLayer(branch)
            .setId(nextCommitId())
            .setAfter(since)
            .setClaim(Claim.newBuilder().setAge(Long.MAX_VALUE).setOwner(name + lastSequence))
            .addReads(Reads.newBuilder().setSince(since).addAllSpans(spans).setCollector(true))
            .addAllWrites(writes);
    return new Committer(gateway, deadline).commit(request);
  }

  /**
   * From now on, no transaction that can write begins below the stamp. Returns, for each branch on
   * which one that did is still open, the oldest such snapshot.
   */
  public Map<Integer, Long> fence(long stamp) {
    floor = Math.max(floor(), stamp);
    Map<Integer, Long> oldest = new TreeMap<>();
    for (Transaction transaction : open) {
      if (transaction.holdsWhatItReads() && transaction.oldestStamp() < stamp) {
        oldest.merge(transaction.branch().getId(), transaction.oldestStamp(), Math::min);
      }
    }
    return oldest;
  }

  /** As {@link #fence}, but the older transactions are not waited for: they cannot write. */
  public void forbidWritesBelow(long stamp) {
    floor = Math.max(floor(), stamp);
    open.stream().filter(each -> each.oldestStamp() < stamp).forEach(Transaction::loseHolds);
  }

  /** The lowest stamp that an open transaction reads at; {@code Long.MAX_VALUE} if none does. */
  public long oldestSnapshot() {
    leases.values().removeIf(Deadline::passed);
    long leased = leases.isEmpty() ? Long.MAX_VALUE : leases.firstKey();
    return open.stream().mapToLong(Transaction::oldestStamp).reduce(leased, Math::min);
  }

  /** For a while, the stamp counts as an open snapshot: a job that reads in pages has no other. */
  public void lease(long stamp) {
    leases.put(stamp, gateway.lane().deadline(LEASE_MILLIS));
  }

  /** A restart forgets the fences, but they all lie before it. */
  long floor() {
    return startedAt() == Long.MAX_VALUE ? floor : Math.max(floor, startedAt);
  }

  /** A stamp from after the node's start; {@code Long.MAX_VALUE} until it knows the time. */
  long startedAt() {
    if (startedAt == Long.MAX_VALUE && gateway.clock().isAgreed()) {
      startedAt = gateway.clock().now();
    }
    return startedAt;
  }

  Transaction begin(Begin begin, Transaction.Kind kind, Deadline deadline) {
    BranchRef ref = new BranchRef(begin.getBranch(), begin.getGeneration());
    Branch branch = gateway.views().branch(ref, deadline);
    if (branch.getMirror() && begin.getStrong() && begin.getAt() == 0) {
      // A sync may have moved it on, or a restore have made an ordinary branch of it.
      gateway.catalog().refresh(deadline);
      branch = gateway.views().branch(ref, deadline);
    }
    Transaction transaction = new Transaction(gateway, branch, begin, kind, deadline);
    open.add(transaction);
    return transaction;
  }

  void end(Transaction transaction) {
    open.remove(transaction);
    transaction.ended();
  }

  CommitId nextCommitId() {
    return CommitId.newBuilder()
        .setClient(name)
        .setSequence(++lastSequence)
        .setSent(gateway.clock().now())
        .build();
  }
}
