package org.branchgraph.files;

import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.pump.Remote;

/** Rides out failing nodes. */
public final class Retry {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private Retry() {}

  /** The work must be safe to repeat, also after it has taken effect. */
  public static <T> T patiently(Supplier<T> work) {
    return once(work, _ -> work.get());
  }

  /** Work that turns out to have committed is not repeated: its stamp gives the result. */
  public static <T> T once(Supplier<T> work, LongFunction<T> committed) {
    Instant giveUpAt = null;
    OutcomeUnknownException unresolved = null;
    while (true) {
      try {
        if (unresolved != null) {
          // Else it might yet land on top of what is written later.
          OptionalLong stamp = unresolved.resolve();
          unresolved = null;
          if (stamp.isPresent()) {
            return committed.apply(stamp.getAsLong());
          }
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
