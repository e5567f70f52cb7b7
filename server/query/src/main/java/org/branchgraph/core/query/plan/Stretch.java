package org.branchgraph.core.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Connection;
import org.branchgraph.core.query.syntax.PathPattern.Element;
import org.branchgraph.core.query.syntax.PathPattern.LinkPattern;
import org.branchgraph.core.query.syntax.PathPattern.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * The connection between two nodes of a pattern, ready to be followed from either.
 *
 * @param links the variable for its link, or for the list of all its links
 * @param repetition absent if it is one link
 * @param shortest present if this is a whole path, whose shortest ones a walk can find
 */
record Stretch(
    String left,
    String right,
    Step.Segment segment,
    String links,
    @Nullable Repetition repetition,
    Step.@Nullable Paths shortest) {
  static Stretch of(String left, Connection connection, String right) {
    if (connection instanceof LinkPattern link) {
      return new Stretch(
          left,
          right,
          new Step.Segment(List.of(left, right), List.of(Conditions.hop(link)), Expr.TRUE),
          link.variable(),
          null,
          null);
    }
    Repetition repetition = (Repetition) connection;
    PathPattern body = repetition.body();
    List<Expr> conditions = new ArrayList<>();
    body.elements().forEach(element -> conditions.addAll(Conditions.of(element)));
    conditions.addAll(Conditions.conjuncts(repetition.where()));
    List<String> nodes = new ArrayList<>();
    for (Element node : body.nodes()) {
      String name =
          nodes.contains(node.variable()) ? body.variable() + "." + nodes.size() : node.variable();
      if (!name.equals(node.variable())) {
        conditions.add(
            new Expr.Call(
                "=", false, QueryPlanner.variables(List.of(name, node.variable())), node.at()));
      }
      nodes.add(name);
    }
    Step.Segment segment =
        new Step.Segment(
            nodes,
            body.connections().stream().map(link -> Conditions.hop((LinkPattern) link)).toList(),
            Conditions.allOf(conditions));
    return new Stretch(left, right, segment, body.variable(), repetition, null);
  }

  /** The variables that are one node or link inside it. */
  List<String> inner() {
    return Stream.concat(segment.nodes().stream(), segment.hops().stream().map(Step.Hop::link))
        .distinct()
        .toList();
  }

  /** Whether each node that it reaches is reached by a shortest path. */
  boolean isWalkable() {
    return repetition != null
        && repetition.min() <= 1
        && segment.hops().size() == 1
        && !Functions.varies(segment.condition());
  }

  boolean mayShareLinks(Stretch other) {
    return segment.hops().stream()
        .anyMatch(hop -> other.segment.hops().stream().anyMatch(hop::mayShareLinks));
  }

  Stretch selecting(Step.Paths paths, List<Expr> onEachStep) {
    List<Expr> conditions = new ArrayList<>(Conditions.conjuncts(segment.condition()));
    conditions.addAll(onEachStep);
    return new Stretch(
        left,
        right,
        new Step.Segment(segment.nodes(), segment.hops(), Conditions.allOf(conditions)),
        links,
        repetition,
        paths);
  }

  Step.Segment segment(boolean backwards) {
    if (!backwards) {
      return segment;
    }
    List<Step.Hop> hops =
        segment.hops().reversed().stream()
            .map(hop -> new Step.Hop(hop.link(), hop.direction().reversed(), hop.labels()))
            .toList();
    return new Step.Segment(segment.nodes().reversed(), hops, segment.condition());
  }
}
