package org.branchgraph.core.query.graph;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a query has done to one link. */
final class LinkChange {
  /** Whether the transaction had it before the query. */
  final boolean stored;

  /** All of them; absent once it is deleted. */
  @Nullable Map<String, Object> props;

  LinkChange(boolean stored) {
    this.stored = stored;
  }
}
