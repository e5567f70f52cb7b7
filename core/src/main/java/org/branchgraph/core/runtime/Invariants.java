package org.branchgraph.core.runtime;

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
}
