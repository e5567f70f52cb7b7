package org.branchgraph.core.query.check;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Type;
import org.jspecify.annotations.Nullable;

/** Checks one {@code RETURN} or {@code WITH}. */
final class ProjectionChecker {

  private final Set<String> parameters;
  private final ExpressionChecker plain;
  private final Clause.Projection clause;
  private final Scope before;

  /** The variables of an enclosing query, which stay visible. */
  private final Scope outer;

  ProjectionChecker(Set<String> parameters, Clause.Projection clause, Scope before, Scope outer) {
    this.parameters = parameters;
    this.clause = clause;
    this.before = before;
    this.outer = outer;
    plain = new ExpressionChecker(parameters, List.of());
  }

  /** Returns its columns. */
  Scope check() {
    List<Clause.Item> items = clause.allItems(before.names());
    if (items.isEmpty() && clause.returns()) {
      throw clause.at().error("RETURN * needs a variable to return");
    }
    List<Expr> values = items.stream().map(Clause.Item::value).toList();
    List<Expr> keys =
        values.stream().filter(value -> !value.contains(Aggregates::isAggregate)).toList();
    List<Expr.Call> aggregates = Aggregates.in(values);
    aggregates.forEach(this::aggregate);

    Scope grouped = outer;
    for (Expr.Variable key : Iterables.filter(keys, Expr.Variable.class)) {
      grouped = grouped.with(key.name(), before.typeOf(key.name(), key.at()));
    }
    // Beside an aggregate, only a key that is a variable or its prop can be told from a new value.
    Set<Expr> plainKeys = new HashSet<>(aggregates);
    keys.stream().filter(ProjectionChecker::isPropOfVariable).forEach(plainKeys::add);
    ExpressionChecker besideAggregates = new ExpressionChecker(parameters, plainKeys);

    Scope columns = Scope.EMPTY;
    for (Clause.Item item : items) {
      if (columns.has(item.name())) {
        throw item.value().at().error("two columns are named " + VariableNames.quote(item.name()));
      }
      Type type =
          item.value().contains(Aggregates::isAggregate)
              ? besideAggregates.typeOf(item.value(), grouped)
              : plain.typeOf(item.value(), before);
      columns = columns.with(item.name(), type);
    }

    boolean groups = clause.distinct() || !aggregates.isEmpty();
    Scope after = (groups ? grouped : before).with(columns);
    ExpressionChecker later =
        groups ? new ExpressionChecker(parameters, new HashSet<>(keys)) : plain;
    for (Clause.SortKey key : clause.order()) {
      (key.value().contains(Aggregates::isAggregate) ? besideAggregates : later)
          .typeOf(key.value(), after);
    }
    later.condition(clause.where(), after);
    count(clause.skip(), "SKIP");
    count(clause.limit(), "LIMIT");
    return columns;
  }

  private void aggregate(Expr.Call call) {
    plain.call(call, Aggregates.of(call).signature(), before);
    if (call.contains(Functions::isVaryingCall)) {
      throw call.at()
          .error("an aggregate cannot take a random value; compute that in a WITH before");
    }
  }

  private static boolean isPropOfVariable(Expr expr) {
    return expr instanceof Expr.Property prop
        && (prop.subject() instanceof Expr.Variable || isPropOfVariable(prop.subject()));
  }

  private void count(@Nullable Expr count, String keyword) {
    if (count == null) {
      return;
    } else if (count.contains(Expr.Subquery.class::isInstance)) {
      throw count.at().error(keyword + " cannot depend on the graph");
    }
    plain.require(count, Signature.INTEGER, keyword, Scope.EMPTY);
    if (count instanceof Expr.Literal(Long number, Position at) && number < 0) {
      throw at.error(keyword + " cannot be negative");
    }
  }
}
