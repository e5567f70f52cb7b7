package org.branchgraph.files;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.pump.Remote;

/** Rides out failing nodes. */
final class Retry {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private Retry() {}

  /** The work must be safe to repeat, also after it has taken effect. */
  static <T> T patiently(Supplier<T> work) {
    Instant giveUpAt = null;
    OutcomeUnknownException unresolved = null;
    while (true) {
      try {
        if (unresolved != null) {
          unresolved.resolve(); // Else it might yet land on top of what is written later.
          unresolved = null;
        }
        return work.get();
      } catch (UnavailableException | ConflictException | OutcomeUnknownException e) {
        unresolved = e instanceof OutcomeUnknownException unknown ? unknown : unresolved;
        giveUpAt = giveUpAt == null ? Instant.now().plus(Remote.PATIENCE) : giveUpAt;
        LockSupport.parkNanos(PAUSE.toNanos());
        if (Instant.now().isAfter(giveUpAt) || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }
}
