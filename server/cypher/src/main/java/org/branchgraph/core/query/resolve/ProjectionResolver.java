package org.branchgraph.core.query.resolve;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;

/**
 * Resolves one {@code RETURN} or {@code WITH}.
 *
 * @param outer the variables of an enclosing query, which stay visible
 * @param columns the variable for each column's spelling; it adds those that are missing
 */
record ProjectionResolver(
    UniqueNames names, Bindings before, Bindings outer, Map<String, String> columns) {

  /**
   * @param unstarred the variables for which a star does not stand
   */
  Clause.Projection resolve(Clause.Projection clause, Set<String> unstarred, boolean ofUnion) {
    boolean groups =
        clause.distinct()
            || clause.items().stream()
                .anyMatch(item -> item.value().contains(Aggregates::isAggregate));
    List<Clause.Item> spelt =
        clause.allItems(
            Maps.filterValues(before.visible(), name -> !unstarred.contains(name)).keySet());
    names.countColumns(spelt.size(), clause.at());
    Bindings keys = outer;
    for (Clause.Item item : spelt) {
      if (item.value() instanceof Expr.Variable(String spelling, Position at)) {
        keys = keys.with(spelling, before.variable(spelling, at));
      }
    }
    Bindings grouped = groups ? before.afterGrouping(keys, true) : before;

    List<Clause.Item> items = new ArrayList<>();
    Map<String, String> renamed = new HashMap<>();
    for (Clause.Item item : spelt) {
      Bindings seen = item.value().contains(Aggregates::isAggregate) ? grouped : before;
      Expr value = new ExpressionResolver(names, seen, before).resolve(item.value());
      boolean passesOn = item.value().equals(new Expr.Variable(item.name(), clause.at()));
      String name =
          columns.computeIfAbsent(
              item.name(),
              spelling ->
                  passesOn && !ofUnion
                      ? before.variable(spelling, clause.at())
                      : names.fresh(spelling));
      items.add(new Clause.Item(value, name));
      if (!passesOn) {
        renamed.put(item.name(), name);
      }
    }

    var inOrder = new ExpressionResolver(names, grouped.with(renamed), before);
    var inWhere =
        new ExpressionResolver(
            names, (groups ? before.afterGrouping(keys, false) : before).with(renamed));
    var inCounts = new ExpressionResolver(names, Bindings.NONE);
    // A star that only passes variables on is no use of them, so the planner need not bind them.
    boolean keepsStar = clause.star() && !groups && !clause.returns();
    return new Clause.Projection(
        clause.returns(),
        clause.distinct(),
        keepsStar,
        keepsStar ? items.subList(items.size() - clause.items().size(), items.size()) : items,
        clause.order().stream()
            .map(key -> new Clause.SortKey(inOrder.resolve(key.value()), key.descending()))
            .toList(),
        inCounts.ifPresent(clause.skip()),
        inCounts.ifPresent(clause.limit()),
        inWhere.resolve(clause.where()),
        clause.at());
  }
}
