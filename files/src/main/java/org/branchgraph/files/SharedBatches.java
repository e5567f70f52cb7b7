package org.branchgraph.files;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Deals out a stream of ids to several threads, a batch at a time. */
final class SharedBatches {
  private final Iterator<List<String>> batches;

  SharedBatches(Iterator<String> ids, int size) {
    batches = Iterators.partition(ids, size);
  }

  /** Acts on batches until none is left. */
  void drain(Consumer<List<String>> action) {
    for (List<String> ids; !(ids = next()).isEmpty(); ) {
      action.accept(ids);
    }
  }

  private synchronized List<String> next() {
    return Iterators.getNext(batches, List.of());
  }
}
