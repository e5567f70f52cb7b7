package org.branchgraph.core.query.resolve;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the expressions of one place.
 *
 * @param inAggregates what the arguments of an aggregate see
 */
record ExpressionResolver(UniqueNames names, Bindings bindings, Bindings inAggregates) {
  ExpressionResolver(UniqueNames names, Bindings bindings) {
    this(names, bindings, bindings);
  }

  Expr resolve(Expr expr) {
    Position at = expr.at();
    return switch (expr) {
      case Expr.Literal _, Expr.Parameter _ -> expr;
      case Expr.Variable it -> variable(it);
      case Expr.Property it -> new Expr.Property(resolve(it.subject()), it.key(), at);
      case Expr.Call it -> call(it);
      case Expr.Junction it -> new Expr.Junction(it.all(), all(it.operands()), at);
      case Expr.ListOf it -> new Expr.ListOf(all(it.items()), at);
      case Expr.MapOf it -> new Expr.MapOf(it.keys(), all(it.values()), at);
      case Expr.Case it ->
          new Expr.Case(all(it.conditions()), all(it.results()), resolve(it.otherwise()), at);
      case Expr.HasLabels it -> new Expr.HasLabels(resolve(it.subject()), it.labels(), at);
      case Expr.Let it ->
          new Expr.Let(
              local(it.variable()),
              resolve(it.value()),
              within(it.variable()).resolve(it.body()),
              at);
      case Expr.Comprehension it ->
          new Expr.Comprehension(
              local(it.variable()),
              resolve(it.list()),
              within(it.variable()).resolve(it.condition()),
              within(it.variable()).resolve(it.result()),
              at);
      case Expr.Quantified it ->
          new Expr.Quantified(
              it.quantifier(),
              local(it.variable()),
              resolve(it.list()),
              within(it.variable()).resolve(it.condition()),
              at);
      case Expr.Reduce it ->
          new Expr.Reduce(
              within(it.variable()).local(it.accumulator()),
              resolve(it.initial()),
              local(it.variable()),
              resolve(it.list()),
              within(it.variable()).within(it.accumulator()).resolve(it.step()),
              at);
      case Expr.Subquery it ->
          new Expr.Subquery(it.use(), QueryResolver.resolve(it.query(), names, bindings), at);
    };
  }

  @Nullable Expr ifPresent(@Nullable Expr expr) {
    return expr == null ? null : resolve(expr);
  }

  List<Expr> all(List<Expr> exprs) {
    List<Expr> all = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      all.add(resolve(expr));
    }
    return all;
  }

  Expr.Variable variable(Expr.Variable spelt) {
    return new Expr.Variable(bindings.variable(spelt.name(), spelt.at()), spelt.at());
  }

  private Expr call(Expr.Call call) {
    boolean aggregates = Aggregates.isAggregate(call);
    ExpressionResolver inner = aggregates ? new ExpressionResolver(names, inAggregates) : this;
    Expr resolved =
        new Expr.Call(call.name(), call.distinct(), inner.all(call.arguments()), call.at());
    // Equal expressions may share a value, so no two calls of rand() may be equal.
    return !aggregates && Functions.of(call).varies()
        ? new Expr.Let(names.fresh(VariableNames.hidden("call")), Expr.TRUE, resolved, call.at())
        : resolved;
  }

  /** It differs only from those around it, so that two loops which read alike stay equal. */
  private String local(String spelling) {
    return VariableNames.local(spelling, bindings.visible().get(spelling));
  }

  private ExpressionResolver within(String spelling) {
    return new ExpressionResolver(
        names,
        bindings.with(spelling, local(spelling)),
        inAggregates.with(spelling, local(spelling)));
  }
}
