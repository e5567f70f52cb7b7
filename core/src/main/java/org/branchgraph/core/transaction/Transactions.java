package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/** The open transactions of one lane. */
public final class Transactions {
  private final Gateway gateway;
  private final long name;
  private final Set<Transaction> open = new LinkedHashSet<>();
  private long lastSequence;
  private long floor;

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
   * From now on, no transaction that can write begins below the stamp. Returns the branches on
   * which one that did is still open.
   */
  public Set<Integer> fence(long stamp) {
    floor = Math.max(floor(), stamp);
    Set<Integer> branches = new TreeSet<>();
    for (Transaction transaction : open) {
      if (transaction.holdsWhatItReads() && transaction.oldestStamp() < stamp) {
        branches.add(transaction.branch().getId());
      }
    }
    return branches;
  }

  /** The lowest stamp that an open transaction reads at; {@code Long.MAX_VALUE} if none does. */
  public long oldestSnapshot() {
    return open.stream().mapToLong(Transaction::oldestStamp).min().orElse(Long.MAX_VALUE);
  }

  /** A restart forgets the fences, but they all lie before it. */
  long floor() {
    if (floor == 0) {
      floor = gateway.clock().now();
    }
    return floor;
  }

  Transaction begin(Begin begin, Transaction.Kind kind, Deadline deadline) {
    Branch branch = gateway.views().branch(begin.getBranch(), deadline);
    Transaction transaction = new Transaction(gateway, branch, begin, kind, deadline);
    open.add(transaction);
    return transaction;
  }

  void end(Transaction transaction) {
    open.remove(transaction);
  }

  CommitId nextCommitId() {
    return CommitId.newBuilder()
        .setClient(name)
        .setSequence(++lastSequence)
        .setSent(gateway.clock().now())
        .build();
  }
}
