package org.branchgraph.core.sync.chunk;

import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/**
 * Turns an unknown outcome into a failure that the client retries, since every step of a sync may
 * be repeated.
 */
public final class Retries {
  private Retries() {}

  public static <T> T update(Catalog catalog, Deadline deadline, Function<Catalog.Update, T> body) {
    return repeatable(() -> catalog.update(deadline, body));
  }

  public static <T> T repeatable(Supplier<T> step) {
    try {
      return step.get();
    } catch (Failure failure) {
      throw failure.kind() == OUTCOME_UNKNOWN ? UNAVAILABLE.because(failure.getMessage()) : failure;
    }
  }
}
