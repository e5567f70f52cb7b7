package org.branchgraph.core.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks for impossible states. They are always on, and a broken one stops the node. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new AssertionError("broken invariant: " + invariant);
    }
  }

  public static <T> T present(@Nullable T value, String what) {
    if (value == null) {
      throw new AssertionError("broken invariant: expected " + what);
    }
    return value;
  }

  /**
   * Runs a step of a state machine. It may refuse with a {@link Failure}. Anything else that it
   * throws is a bug that may have left the state half changed, and so stops the node.
   */
  public static <T> T guard(Supplier<T> step) {
    try {
      return step.get();
    } catch (Failure refusal) {
      throw refusal;
    } catch (RuntimeException bug) {
      throw new AssertionError("a state machine has failed", bug);
    }
  }

  public static void guard(Runnable step) {
    guard(
        () -> {
          step.run();
          return Done.DONE;
        });
  }
}
