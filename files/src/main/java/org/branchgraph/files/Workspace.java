package org.branchgraph.files;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.pump.Remote;

/**
 * A branch while an import writes to it.
 *
 * <p>Until its links are there, an entity is unreachable, and an import may outlast the retention.
 * So one transaction stays open throughout: the collector waits for it.
 */
final class Workspace implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Branch branch;
  private final long startStamp;
  private final Transaction guard;

  Workspace(Branch branch) {
    this.branch = branch;
    this.startStamp = branch.latestStamp();
    this.guard = branch.transactionAfter(Isolation.WEAK, startStamp);
    guard.snapshot();
  }

  long startStamp() {
    return startStamp;
  }

  /**
   * Runs a function in a transaction that sees all that came before the import, and the import's
   * own commits. It rides out failing nodes, so the function must be safe to repeat.
   */
  <T> T run(Function<Transaction, T> work) {
    Instant giveUpAt = Instant.now().plus(Remote.PATIENCE);
    OutcomeUnknownException unresolved = null;
    while (true) {
      try (Transaction transaction = branch.transactionAfter(Isolation.WEAK, startStamp)) {
        if (unresolved != null) {
          unresolved.resolve(); // Else it might yet land on top of what a later file sets.
          unresolved = null;
        }
        T result = work.apply(transaction);
        transaction.commit();
        return result;
      } catch (UnavailableException | ConflictException | OutcomeUnknownException e) {
        unresolved = e instanceof OutcomeUnknownException unknown ? unknown : null;
        if (Instant.now().isAfter(giveUpAt) || !pause()) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    guard.close();
  }

  private static boolean pause() {
    try {
      Thread.sleep(PAUSE);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
