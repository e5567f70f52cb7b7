package org.branchgraph.core.query.plan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Elements;
import org.jspecify.annotations.Nullable;

/**
 * A leaf is an expression that reads one fact of a node: {@code n.flow}, {@code elementId(n)},
 * {@code n:Reach} or {@code labels(n)}. A row that carries its value need not have the node read.
 */
public final class Leaves {
  private static final Set<String> FUNCTIONS = Set.of("id", "elementid", "labels");

  private Leaves() {}

  /** The variable of which it is a leaf; null if it is none. */
  public static @Nullable String subjectOf(Expr expr) {
    boolean reads =
        expr instanceof Expr.Property
            || expr instanceof Expr.HasLabels
            || (expr instanceof Expr.Call call && FUNCTIONS.contains(call.name()));
    return reads && expr.children().getFirst() instanceof Expr.Variable node ? node.name() : null;
  }

  public static Optional<String> propOf(Expr leaf) {
    return leaf instanceof Expr.Property prop && !prop.key().equals(Elements.ID)
        ? Optional.of(prop.key())
        : Optional.empty();
  }

  public static boolean readsType(Expr leaf) {
    return leaf instanceof Expr.HasLabels
        || (leaf instanceof Expr.Call call && call.name().equals("labels"));
  }

  /** The different leaves of the node within these expressions. */
  static List<Expr> of(String node, List<? extends Expr> exprs) {
    Set<Expr> found = new LinkedHashSet<>();
    for (Expr expr : exprs) {
      found.addAll(node.equals(subjectOf(expr)) ? List.of(expr) : of(node, expr.children()));
    }
    return List.copyOf(found);
  }

  /** Whether its value follows from the node's leaves and from these other variables. */
  static boolean determine(Expr expr, String node, Set<String> others) {
    return determine(expr, node, others, false);
  }

  /**
   * @param withDegrees whether the node's {@linkplain Degree degrees} count as leaves
   */
  static boolean determine(Expr expr, String node, Set<String> others, boolean withDegrees) {
    if (node.equals(subjectOf(expr))
        || (withDegrees
            && Degree.Question.in(expr).filter(it -> it.node().equals(node)).isPresent())) {
      return true;
    } else if (expr instanceof Expr.Variable variable) {
      return others.contains(variable.name());
    }
    Set<String> own = declaredBy(expr);
    if (expr instanceof Expr.Subquery
        || own.contains(node)
        || (expr instanceof Expr.Call call
            && (Aggregates.isAggregate(call) || Functions.of(call).varies()))) {
      return false;
    }
    // The first children are evaluated before its own variables exist.
    int outside = expr instanceof Expr.Reduce ? 2 : 1;
    Set<String> inside = own.isEmpty() ? others : Sets.union(own, others);
    List<Expr> children = expr.children();
    for (int i = 0; i < children.size(); i++) {
      if (!determine(children.get(i), node, i < outside ? others : inside, withDegrees)) {
        return false;
      }
    }
    return true;
  }

  private static Set<String> declaredBy(Expr expr) {
    return switch (expr) {
      case Expr.Let it -> Set.of(it.variable());
      case Expr.Comprehension it -> Set.of(it.variable());
      case Expr.Quantified it -> Set.of(it.variable());
      case Expr.Reduce it -> ImmutableSet.of(it.variable(), it.accumulator());
      default -> Set.of();
    };
  }
}
