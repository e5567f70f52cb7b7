package org.branchgraph.bench;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;

/** Rides out faults, for the work around a measurement that has to get done. */
public final class Patience {
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private Patience() {}

  /** Repeats a call that is safe to repeat while the cluster cannot answer it. */
  public static <T> T get(Supplier<T> call) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (true) {
      try {
        return call.get();
      } catch (UnavailableException | ConflictException | OutcomeUnknownException e) {
        if (System.nanoTime() > deadline) {
          throw e;
        }
      }
      Tasks.sleep(PAUSE);
    }
  }

  static ClusterStatus status(Database database) {
    return get(
        () -> database.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()));
  }

  /** Reads what every acknowledged commit has left. */
  public static <T> T read(Branch branch, Function<Transaction, T> reads) {
    return get(() -> branch.run(Isolation.STRONG, reads));
  }

  /** Commits the edits exactly once, and returns the stamp. */
  public static long commit(Branch branch, Consumer<Transaction> edits) {
    while (true) {
      OptionalLong stamp = get(() -> tryCommit(branch, edits));
      if (stamp.isPresent()) {
        return stamp.getAsLong();
      }
    }
  }

  /** Commits, and learns the outcome: the stamp, or nothing if it was lost on the way. */
  public static OptionalLong settle(Transaction tx) {
    try {
      return OptionalLong.of(tx.commit());
    } catch (OutcomeUnknownException unknown) {
      return resolve(unknown);
    }
  }

  public static OptionalLong resolve(OutcomeUnknownException unknown) {
    try {
      return get(unknown::resolve);
    } catch (BranchgraphException e) {
      // Of another type, so that no caller takes it for leave to commit again.
      throw new IllegalStateException("a commit's outcome stayed unknown: " + e.getMessage(), e);
    }
  }

  /** Deletes a branch. A deletion whose reply was lost is not found when it is repeated. */
  public static boolean delete(Database database, String branch) {
    return get(
        () -> {
          try {
            database.deleteBranch(branch);
            return true;
          } catch (NotFoundException gone) {
            return false;
          }
        });
  }

  private static OptionalLong tryCommit(Branch branch, Consumer<Transaction> edits) {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      edits.accept(tx);
      return settle(tx);
    }
  }
}
