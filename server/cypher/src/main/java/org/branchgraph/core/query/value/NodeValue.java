package org.branchgraph.core.query.value;

/** An entity. It holds only the id: the type and props are asked of the graph. */
public record NodeValue(String id) implements Comparable<NodeValue> {
  /** For hash tables, which are slow without it if hashes collide. */
  @Override
  public int compareTo(NodeValue other) {
    return id.compareTo(other.id);
  }
}
