package org.branchgraph.core.store;

/** The store's separate key spaces. */
public enum Column {
  /** Versions of graph records. Keys start with an eight-byte position. */
  GRAPH,
  /** Entities' content, under the key of the version that refers to it. */
  CONTENT,
  /** Everything else. Keys start with the four-byte id of the group that owns them. */
  META
}
