package org.branchgraph.core.query.plan;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern.Element;
import org.branchgraph.core.query.syntax.PathPattern.LinkPattern;
import org.branchgraph.core.query.value.Elements;

/** Takes conditions apart, and finds those that can start a search. */
final class Conditions {
  private Conditions() {}

  /** The conditions that together make this one. */
  static List<Expr> conjuncts(Expr condition) {
    if (condition instanceof Expr.Junction junction && junction.all()) {
      return junction.operands().stream().flatMap(operand -> conjuncts(operand).stream()).toList();
    }
    return condition.equals(Expr.TRUE) ? List.of() : List.of(condition);
  }

  static Expr allOf(List<Expr> conditions) {
    return conditions.isEmpty()
        ? Expr.TRUE
        : conditions.size() == 1
            ? conditions.getFirst()
            : new Expr.Junction(true, List.copyOf(conditions), conditions.getFirst().at());
  }

  /** All that a pattern asks of a node or link, but for the types that a hop selects itself. */
  static List<Expr> of(Element element) {
    Expr subject = new Expr.Variable(element.variable(), element.at());
    List<Expr> conditions = new ArrayList<>();
    if (element.labels() != null
        && !(element instanceof LinkPattern link && !hop(link).types().isEmpty())) {
      conditions.add(new Expr.HasLabels(subject, element.labels(), element.at()));
    }
    if (element.props() instanceof Expr.MapOf map) {
      for (int i = 0; i < map.keys().size(); i++) {
        conditions.add(
            Expr.call(
                "=",
                map.at(),
                new Expr.Property(subject, map.keys().get(i), map.at()),
                map.values().get(i)));
      }
    }
    conditions.addAll(conjuncts(element.where()));
    return conditions;
  }

  static Step.Hop hop(LinkPattern link) {
    return new Step.Hop(
        link.variable(),
        link.direction(),
        link.labels() == null ? new Labels.All(List.of()) : link.labels());
  }

  /**
   * That a node's prop is one of some values.
   *
   * @param prop {@link Elements#ID} for its id
   * @param many whether the value is a list of them
   */
  record Lookup(String node, String prop, Expr value, boolean many) {}

  /** The ways to read a condition as a look-up. */
  static List<Lookup> lookups(Expr condition) {
    if (!(condition instanceof Expr.Call call)
        || !(call.name().equals("=") || call.name().equals("in"))) {
      return List.of();
    }
    boolean many = call.name().equals("in");
    List<Lookup> lookups = new ArrayList<>();
    for (List<Expr> sides :
        many ? List.of(call.arguments()) : List.of(call.arguments(), call.arguments().reversed())) {
      if (sides.getFirst() instanceof Expr.Property prop
          && prop.subject() instanceof Expr.Variable node) {
        lookups.add(new Lookup(node.name(), prop.key(), sides.getLast(), many));
      } else if (sides.getFirst() instanceof Expr.Call id
          && (id.name().equals("elementid") || id.name().equals("id"))
          && id.arguments().getFirst() instanceof Expr.Variable node) {
        lookups.add(new Lookup(node.name(), Elements.ID, sides.getLast(), many));
      }
    }
    return lookups;
  }
}
