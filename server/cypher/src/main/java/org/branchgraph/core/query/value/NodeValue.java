package org.branchgraph.core.query.value;

/**
 * An entity. It holds only the id: the type and props are asked of the graph.
 *
 * @param life how many entities of that id the query deleted before it made this one
 */
public record NodeValue(String id, int life) implements Comparable<NodeValue> {
  public NodeValue(String id) {
    this(id, 0);
  }

  /** For hash tables, which are slow without it if hashes collide. */
  @Override
  public int compareTo(NodeValue other) {
    int order = id.compareTo(other.id);
    return order != 0 ? order : Integer.compare(life, other.life);
  }
}
