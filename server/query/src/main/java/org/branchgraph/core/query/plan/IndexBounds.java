package org.branchgraph.core.query.plan;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.index.Criterion.Relation;
import org.branchgraph.core.query.syntax.Expr;
import org.jspecify.annotations.Nullable;

/** Reads conditions as bounds on the props of one node, by which an index can find it. */
final class IndexBounds {
  private static final Map<String, Relation> WITH_PROP_FIRST =
      Map.of(
          "=",
          Relation.EQUAL,
          "in",
          Relation.IN,
          "starts with",
          Relation.STARTS_WITH,
          ">",
          Relation.AT_LEAST,
          ">=",
          Relation.AT_LEAST,
          "<",
          Relation.AT_MOST,
          "<=",
          Relation.AT_MOST);

  private static final Map<String, Relation> WITH_PROP_LAST =
      Map.of(
          "=",
          Relation.EQUAL,
          ">",
          Relation.AT_MOST,
          ">=",
          Relation.AT_MOST,
          "<",
          Relation.AT_LEAST,
          "<=",
          Relation.AT_LEAST);

  private IndexBounds() {}

  /** Bounds that hold wherever the condition does. */
  static Stream<Step.Bound> on(String node, Expr condition) {
    return switch (condition) {
      // A chain such as 1 < r.flow < 2 names its middle, so as to evaluate it once.
      case Expr.Let(String middle, Expr value, Expr.Junction chain, Position _) when chain.all() ->
          chain.operands().stream()
              .flatMap(
                  link ->
                      on(
                          node,
                          link,
                          side ->
                              side instanceof Expr.Variable it && it.name().equals(middle)
                                  ? value
                                  : side));
      default -> on(node, condition, side -> side);
    };
  }

  private static Stream<Step.Bound> on(String node, Expr condition, UnaryOperator<Expr> resolve) {
    if (!(condition instanceof Expr.Call call) || call.arguments().size() != 2) {
      return Stream.empty();
    }
    Expr left = resolve.apply(call.arguments().getFirst());
    Expr right = resolve.apply(call.arguments().getLast());
    return Stream.concat(
        bound(node, left, WITH_PROP_FIRST.get(call.name()), right),
        bound(node, right, WITH_PROP_LAST.get(call.name()), left));
  }

  private static Stream<Step.Bound> bound(
      String node, Expr subject, @Nullable Relation relation, Expr value) {
    return relation != null
            && subject instanceof Expr.Property(Expr.Variable owner, String prop, Position _)
            && owner.name().equals(node)
        ? Stream.of(new Step.Bound(prop, relation, value))
        : Stream.empty();
  }

  /** How many nodes the bounds on this one's prop should leave: 0 for few, up to 2 for many. */
  static int width(Step.Bound bound, List<Step.Bound> all) {
    Set<Relation> relations =
        all.stream()
            .filter(each -> each.prop().equals(bound.prop()))
            .map(Step.Bound::relation)
            .collect(Collectors.toSet());
    if (relations.stream().anyMatch(Relation::isEquality)) {
      return 0;
    }
    return relations.size() > 1 || relations.contains(Relation.STARTS_WITH) ? 1 : 2;
  }
}
