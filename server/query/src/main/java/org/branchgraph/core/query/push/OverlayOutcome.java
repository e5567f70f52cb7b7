package org.branchgraph.core.query.push;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of laying a view over a table.
 *
 * @param result absent if the changes were too many
 * @param depthOfExcess then the layer at which they became so, counted from the nearest
 */
record OverlayOutcome<T>(@Nullable T result, int depthOfExcess) {
  static <T> OverlayOutcome<T> of(T result) {
    return new OverlayOutcome<>(result, 0);
  }

  static <T> OverlayOutcome<T> tooManyAt(int depth) {
    return new OverlayOutcome<>(null, depth);
  }
}
