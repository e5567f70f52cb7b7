package org.branchgraph.core.transaction.snapshot;

import java.util.List;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;

/** The state that a transaction reads. Its stamp may move, so long as all that was read holds. */
public sealed interface Snapshot permits FixedSnapshot, StrongSnapshot, WeakSnapshot {
  /** One page of live records for each span. */
  List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline);

  /** 0 until the first read. */
  long stamp();

  /** No read was or is being made below this; {@code Long.MAX_VALUE} until the first begins. */
  long oldestStamp();

  /** Whether the collector may not know of it, so that what it read is not held. */
  default boolean isBehindFence() {
    return false;
  }
}
