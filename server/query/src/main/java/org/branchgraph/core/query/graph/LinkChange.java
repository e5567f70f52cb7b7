package org.branchgraph.core.query.graph;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a query has done to one link. */
final class LinkChange {
  /** The stored link is deleted. */
  boolean deletesStored;

  boolean created;

  /** It was created under a key of the user's, which another writer may choose too. */
  boolean keyed;

  /** All of them; absent once it is deleted. */
  @Nullable Map<String, Object> props;

  /** For each prop of a stored link that was set or removed, whether the link had it before. */
  final Map<String, Boolean> assigned = new HashMap<>();
}
