package org.branchgraph.core.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.jspecify.annotations.Nullable;

/**
 * One step of a plan. Unless it says otherwise, it keeps the variables of the rows that it gets.
 */
public sealed interface Step {
  /** Those of a filter, a computation, an ordering or a grouping. */
  default List<Expr> expressions() {
    return switch (this) {
      case Filter it -> List.of(it.condition());
      case Compute it -> Lists.transform(it.items(), Clause.Item::value);
      case Order it -> Lists.transform(it.keys(), Clause.SortKey::value);
      case Distinct it -> it.keys();
      case Aggregate it -> Lists.newArrayList(Iterables.concat(it.keys(), it.aggregates()));
      default -> List.of();
    };
  }

  /** Whether it finds nodes or links. */
  default boolean readsGraph() {
    return switch (this) {
      case Scan _, Search _, IndexSeek _, Seek _, Expand _, Repeat _ -> true;
      default -> false;
    };
  }

  /** Each node of a type, or of all. */
  record Scan(String node, @Nullable String type) implements Step {}

  /** The nodes of a type whose prop may have the value. A filter must follow. */
  record Search(String node, @Nullable String type, String prop, Expr value) implements Step {}

  /** The nodes of a type that indexes say may be within all the bounds. A filter must follow. */
  record IndexSeek(String node, @Nullable String type, List<String> indexes, List<Bound> bounds)
      implements Step {}

  /** That a node's prop stands in some relation to a value. */
  record Bound(String prop, Criterion.Relation relation, Expr value) {}

  /** The nodes that have one of a list of ids. */
  record Seek(String node, Expr ids) implements Step {}

  /** One link onward. If {@code to} is bound already, the link must end there. */
  record Expand(String from, Hop hop, String to, boolean toIsBound, List<String> taken)
      implements Step {}

  /**
   * Paths that repeat a segment.
   *
   * @param taken variables with the links, or lists of them, that the paths must not use
   * @param lists the segment's variables that are needed afterwards
   * @param links the variable for the list of all its links, if that is needed
   * @param backwards whether it runs against the order of the pattern, which the lists still have
   */
  record Repeat(
      String from,
      Segment segment,
      int min,
      int max,
      Paths paths,
      String to,
      boolean toIsBound,
      List<String> taken,
      List<String> lists,
      @Nullable String links,
      boolean backwards)
      implements Step {}

  /** Keeps so many rows of the least lengths, or all rows of so many lengths. */
  record Shortest(Expr length, int count, boolean groups) implements Step {}

  record Filter(Expr condition) implements Step {}

  /** Adds variables. None of the values sees another. */
  record Compute(List<Clause.Item> items) implements Step {}

  /** Drops all other variables, but those that the plan began with. */
  record Keep(List<String> variables) implements Step {}

  record Unwind(Expr list, String variable) implements Step {}

  /**
   * One row for each different combination of keys, or exactly one if there are no keys. Its rows
   * hold only the keys and the aggregates, which later steps name by their expressions.
   */
  record Aggregate(List<Expr> keys, List<Expr.Call> aggregates) implements Step {}

  /** As {@link Aggregate} without aggregates, but it passes on each row at once. */
  record Distinct(List<Expr> keys) implements Step {}

  /**
   * Sorts by any keys, and then skips and limits.
   *
   * @param afterWrites whether the steps before it must run even if no row is wanted
   */
  record Order(
      List<Clause.SortKey> keys, @Nullable Expr skip, @Nullable Expr limit, boolean afterWrites)
      implements Step {}

  /**
   * Runs a plan for each row, and adds its columns. If that gives no rows, it runs the other.
   *
   * @param writes whether it must have all of its rows before it begins, and end before it gives
   *     any
   */
  record Apply(QueryPlan body, @Nullable QueryPlan otherwise, boolean writes) implements Step {}

  /** The rows of each plan in turn. It is the first step of its own. */
  record Union(List<QueryPlan> parts) implements Step {}

  /**
   * @param merging whether a null among the props is an error
   */
  record Create(List<Creation> creations, boolean merging) implements Step {}

  record Update(List<Clause.Assignment> assignments) implements Step {}

  record Delete(List<Expr> targets, boolean detach) implements Step {}

  /**
   * @param labels all that the pattern asks of the link's type
   * @param types those to follow; none for all
   */
  record Hop(String link, Direction direction, Labels labels, List<String> types) {
    Hop(String link, Direction direction, Labels labels) {
      this(link, direction, labels, labels.alternatives());
    }

    boolean mayShareLinks(Hop other) {
      return types.isEmpty()
          ? other.types.isEmpty() || other.mayShareLinks(this)
          : types.stream().anyMatch(other.labels::matches);
    }
  }

  /** A hop between each node and the next, and a condition on all of them. */
  record Segment(List<String> nodes, List<Hop> hops, Expr condition) {}

  /** Which of the paths that repeat no link are wanted. */
  enum Paths {
    ALL,
    /** One shortest path to each node. This is a breadth-first walk, which meets each node once. */
    ONE_TO_EACH,
    /** All shortest paths to each node. */
    SHORTEST
  }

  /**
   * A node, or a link between two.
   *
   * @param ends its source and target; none for a node
   */
  record Creation(String variable, String type, List<String> ends, Expr props) {}
}
