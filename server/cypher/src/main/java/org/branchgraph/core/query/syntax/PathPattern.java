package org.branchgraph.core.query.syntax;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.query.error.Position;
import org.jspecify.annotations.Nullable;

/** Nodes, and one connection between each and the next. */
public record PathPattern(
    String variable,
    @Nullable Selector selector,
    List<NodePattern> nodes,
    List<Connection> connections,
    Position at) {

  /** What nodes and links have in common. */
  public sealed interface Element {
    String variable();

    @Nullable Labels labels();

    /** A map, or a parameter. */
    @Nullable Expr props();

    Expr where();

    Position at();
  }

  public sealed interface Connection {
    Position at();
  }

  public record NodePattern(
      String variable, @Nullable Labels labels, @Nullable Expr props, Expr where, Position at)
      implements Element {}

  public record LinkPattern(
      String variable,
      Direction direction,
      @Nullable Labels labels,
      @Nullable Expr props,
      Expr where,
      Position at)
      implements Element, Connection {}

  /**
   * A path without repetitions, from {@code min} to {@code max} times. Each of its variables is one
   * node or link inside it, and a list of them outside.
   */
  public record Repetition(PathPattern body, Expr where, int min, int max, Position at)
      implements Connection {
    public static final int UNBOUNDED = Integer.MAX_VALUE;
  }

  /**
   * Keeps only the shortest paths between each pair of ends.
   *
   * @param groups whether the count is of lengths, with all paths of each, and not of paths
   * @param afterWhere whether it chooses among the paths that pass the clause's {@code WHERE}, as
   *     {@code shortestPath} does
   */
  public record Selector(int count, boolean groups, boolean afterWhere) {}

  /** Its nodes and links, without those in repetitions. */
  public List<Element> elements() {
    List<Element> elements = new ArrayList<>(nodes);
    for (Connection connection : connections) {
      if (connection instanceof LinkPattern link) {
        elements.add(link);
      }
    }
    return elements;
  }

  public List<Repetition> repetitions() {
    return Lists.newArrayList(Iterables.filter(connections, Repetition.class));
  }
}
