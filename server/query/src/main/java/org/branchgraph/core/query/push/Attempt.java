package org.branchgraph.core.query.push;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of laying a view over a table.
 *
 * @param result absent if the changes were too many
 * @param depthOfExcess then the layer at which they became so, counted from the nearest
 */
record Attempt<T>(@Nullable T result, int depthOfExcess) {
  static <T> Attempt<T> of(T result) {
    return new Attempt<>(result, 0);
  }

  static <T> Attempt<T> tooManyAt(int depth) {
    return new Attempt<>(null, depth);
  }
}
