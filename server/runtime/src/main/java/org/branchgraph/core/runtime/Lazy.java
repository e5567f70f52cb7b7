package org.branchgraph.core.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that one fiber makes when it first needs it. Guava's holds a monitor, and so cannot wait.
 */
public final class Lazy<T> implements Supplier<T> {
  private final Supplier<T> maker;
  private @Nullable T value;

  public Lazy(Supplier<T> maker) {
    this.maker = maker;
  }

  @Override
  public T get() {
    if (value == null) {
      value = maker.get();
    }
    return value;
  }
}
