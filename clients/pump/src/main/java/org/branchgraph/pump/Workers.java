package org.branchgraph.pump;

import java.util.List;
import java.util.function.Consumer;

/** A way to keep several calls under way. */
public interface Workers {
  /** Runs the task for every item, some at a time. If one throws, so does this, once none runs. */
  <T> void forEach(List<T> items, Consumer<T> task);

  static Workers threads(int count) {
    return new Threads(count);
  }
}
