package org.branchgraph.core.query.value;

import org.jspecify.annotations.Nullable;

/**
 * An entity. It holds only the id: the type and props are asked of the graph.
 *
 * @param life how many entities of that id the query deleted before it made this one
 * @param carried its body, if it has left its branch to meet the rows of others
 */
public record NodeValue(String id, int life, @Nullable NodeBody carried)
    implements Comparable<NodeValue> {
  public NodeValue(String id) {
    this(id, 0);
  }

  public NodeValue(String id, int life) {
    this(id, life, null);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeValue node && life == node.life && id.equals(node.id);
  }

  @Override
  public int hashCode() {
    return 31 * id.hashCode() + life;
  }

  /** For hash tables, which are slow without it if hashes collide. */
  @Override
  public int compareTo(NodeValue other) {
    int order = id.compareTo(other.id);
    return order != 0 ? order : Integer.compare(life, other.life);
  }
}
