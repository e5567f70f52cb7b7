package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;

/** One transaction's unfinished traversals, by their cursors. */
public final class Traversals {
  private static final int UNFINISHED_MAX = 1000;

  private final HeapBudget heap;
  private final Map<Long, Traversal> unfinished = new HashMap<>();
  private long lastCursor;

  public Traversals(HeapBudget heap) {
    this.heap = heap;
  }

  public IdPage next(GraphReader reader, Traverse query, Deadline deadline) {
    long cursor = query.getCursor();
    if (cursor == 0) {
      cursor = ++lastCursor;
      unfinished.put(cursor, new Traversal(reader, query, heap.open()));
    }
    Traversal traversal = unfinished.get(cursor);
    if (traversal == null) {
      throw INVALID_ARGUMENT.because("the cursor belongs to no traversal of this transaction");
    }
    IdPage.Builder page = traversal.next(deadline);
    if (traversal.isDone()) {
      unfinished.remove(cursor);
      traversal.close();
      return page.build();
    } else if (unfinished.size() > UNFINISHED_MAX) {
      throw INVALID_ARGUMENT.because(
          "a transaction may have " + UNFINISHED_MAX + " unfinished traversals; give them a limit");
    }
    return page.setCursor(cursor).build();
  }

  public void close() {
    unfinished.values().forEach(Traversal::close);
    unfinished.clear();
  }
}
