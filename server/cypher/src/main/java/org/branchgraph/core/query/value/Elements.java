package org.branchgraph.core.query.value;

import java.util.Map;

/** What nodes and links hold. It is all that functions know of the graph. */
public interface Elements {
  /** The prop that stands for an entity's id. */
  String ID = "~id";

  /** The prop that stands for a link's key. */
  String KEY = "~key";

  /** Fails if the node has been deleted. */
  NodeBody existing(NodeValue node);

  /** The caller may change the result. */
  Map<String, Object> props(Relationship link);
}
