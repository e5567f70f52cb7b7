package org.branchgraph.core.query.plan;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;

/**
 * The part of a plan that looks at one node at a time, and so can run where the nodes are stored.
 *
 * @param leaves all that it reads of a node: see {@link Leaves}. The other expressions mention the
 *     node only within these, and no other variable of the plan.
 */
public record Fragment(List<Expr> leaves, List<Expr> conditions, Ending ending) {
  static final Fragment EMPTY = new Fragment(List.of(), List.of(), new Each());

  /** What is sent back of the nodes that pass the conditions. */
  public sealed interface Ending {
    /** Whether the result shows the order in which the nodes were met. */
    default boolean showsOrder() {
      return this instanceof Each
          || (this instanceof Totals totals
              && totals.aggregates().stream().anyMatch(Aggregates::showsOrder));
    }
  }

  /** All of them. */
  public record Each() implements Ending {}

  /** Those that come first in this order. */
  public record Top(List<Clause.SortKey> keys, Expr skip, Expr limit) implements Ending {}

  /** One for each different combination of keys. */
  public record Firsts(List<Expr> keys) implements Ending {}

  /** No nodes, but the unfinished aggregates of each group. */
  public record Totals(List<Expr> keys, List<Expr.Call> aggregates) implements Ending {}

  public Fragment endingWith(Ending other) {
    return new Fragment(leaves, conditions, other);
  }

  /** With one more condition on the node. */
  public Fragment requiring(String node, Expr condition) {
    return new Fragment(
        Stream.concat(leaves.stream(), Leaves.of(node, List.of(condition)).stream())
            .distinct()
            .toList(),
        Stream.concat(Stream.of(condition), conditions.stream()).toList(),
        ending);
  }

  public Set<String> props() {
    return leaves.stream()
        .flatMap(leaf -> Leaves.propOf(leaf).stream())
        .collect(ImmutableSet.toImmutableSet());
  }
}
