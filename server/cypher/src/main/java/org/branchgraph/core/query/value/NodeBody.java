package org.branchgraph.core.query.value;

import java.util.Map;

/** An entity without its links and content. */
public interface NodeBody {
  String type();

  boolean isKept();

  /** Cypher's null if it has none of that name. */
  Object prop(String name);

  /** Sorted by name. */
  Map<String, Object> props();
}
