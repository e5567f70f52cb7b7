package org.branchgraph.core.view;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.route.Router;

/**
 * Reads for the caches, in the background. It pays from the heap's budget as a client does, but
 * fails where a client would wait for room.
 */
record SpareReader(Lane lane, LayerReader layers, HeapBudget heap) {
  private static final long PAGE_MILLIS = 10_000;

  /** Runs the work in a fiber, with an account that is closed when it ends. */
  Promise<Done> start(Consumer<Account> work) {
    return lane.start(
        () -> {
          try (Account account = heap.openForExtras()) {
            work.accept(account);
          }
        });
  }

  /** The first page of a span. A limit of 0 is none. */
  LayerPages page(Layer layer, Span span, int limit, Account account) {
    Deadline deadline = lane.deadline(PAGE_MILLIS).chargedTo(account);
    return layers.scan(
        layer.spec(limit, false).build(), List.of(span), deadline, Router.Patience.PATIENT);
  }
}
