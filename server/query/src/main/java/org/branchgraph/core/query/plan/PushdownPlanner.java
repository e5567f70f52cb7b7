package org.branchgraph.core.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;

/** Goes along the steps after a scan or walk, for as long as they concern only its node. */
final class PushdownPlanner {
  private static final Expr ZERO = new Expr.Literal(0L, Position.START);

  private final String node;
  private final Expr subject;
  private final QueryPlan rest;
  private final boolean withDegrees;
  private final List<Expr> degrees = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();
  private final List<Expr> otherConditions = new ArrayList<>();

  /** The variables whose values follow from the node's leaves. */
  private final Map<String, Expr> definitions = new LinkedHashMap<>();

  private Fragment.Ending ending = new Fragment.Each();
  private Step.@Nullable Aggregate totals;
  private boolean countsOnce;

  /** Once the node is not, a subquery may give its name to another. */
  private boolean inScope = true;

  PushdownPlanner(String node, @Nullable String type, QueryPlan rest, boolean withDegrees) {
    this.node = node;
    this.withDegrees = withDegrees;
    this.rest = rest;
    subject = new Expr.Variable(node, Position.START);
    if (type != null) {
      conditions.add(new Expr.HasLabels(subject, new Labels.Named(type), Position.START));
    }
  }

  Pushdown plan() {
    int taken = 0;
    while (taken < rest.steps().size() && take(rest.steps().get(taken))) {
      taken++;
    }
    if (withDegrees
        && inScope
        && otherConditions.isEmpty()
        && taken + 1 < rest.steps().size()
        && rest.steps().get(taken) instanceof Step.Expand expand
        && rest.steps().get(taken + 1) instanceof Step.Aggregate aggregate) {
      Degree.listedBy(expand, node).ifPresent(it -> endWithLinkCounts(it, expand, aggregate));
    }
    List<Expr> read = new ArrayList<>(conditions);
    boolean needsNodes = !gatherUntilDropped(read) || read.stream().anyMatch(this::usesWholeNode);
    read.addAll(degrees);
    return new Pushdown(
        new Fragment(Leaves.of(node, read), conditions.stream().distinct().toList(), ending),
        totals,
        totals != null && (countsOnce || ending.showsOrder()),
        needsNodes,
        stopsEarly(),
        otherConditions);
  }

  /** Says whether the next step may be taken too. */
  private boolean take(Step step) {
    switch (step) {
      case Step.Filter it when inScope || isKnown(it.condition()) ->
          Conditions.conjuncts(it.condition()).forEach(this::require);
      case Step.Keep it -> {
        definitions.keySet().retainAll(it.variables());
        inScope &= it.variables().contains(node);
      }
      case Step.Compute it when !rebinds(it) -> it.items().forEach(this::define);
      case Step.Distinct it when it.keys().equals(List.of(subject)) -> countsOnce = true;
      default -> {
        if (otherConditions.isEmpty()) {
          endWith(step);
        }
        return false;
      }
    }
    return true;
  }

  private boolean rebinds(Step.Compute step) {
    return step.items().stream().anyMatch(item -> item.name().equals(node));
  }

  private void require(Expr condition) {
    if (isKnown(condition)) {
      conditions.add(standalone(condition));
    } else {
      otherConditions.add(condition);
    }
  }

  private void define(Clause.Item item) {
    definitions.remove(item.name());
    if (Leaves.determine(item.value(), node, Set.of(), withDegrees && inScope)) {
      definitions.put(item.name(), item.value());
    }
  }

  private void endWith(Step step) {
    switch (step) {
      case Step.Distinct it -> endWithFirsts(it.keys());
      case Step.Aggregate it -> endWithGroups(it);
      case Step.Order(List<Clause.SortKey> keys, Expr skip, Expr limit, boolean _)
          when limit != null && !keys.isEmpty() && areKnown(expressionsOf(step)) ->
          ending =
              new Fragment.Top(
                  keys.stream()
                      .map(key -> new Clause.SortKey(standalone(key.value()), key.descending()))
                      .toList(),
                  skip == null ? ZERO : skip,
                  limit);
      default -> {}
    }
    if (ending instanceof Fragment.Top top && !areKnown(List.of(top.skip(), top.limit()))) {
      ending = new Fragment.Each();
    }
  }

  private void endWithFirsts(List<Expr> keys) {
    if (areKnown(keys)) {
      ending = new Fragment.Firsts(standalone(keys));
    }
  }

  private void endWithGroups(Step.Aggregate step) {
    List<Expr.Call> calls =
        step.aggregates().stream()
            .map(call -> countsNodes(call) ? Expr.call("count", call.at(), Expr.TRUE) : call)
            .toList();
    if (areKnown(step.keys())
        && calls.stream().allMatch(call -> !call.distinct() && areKnown(call.arguments()))) {
      totals = step;
      countsOnce |= step.aggregates().stream().anyMatch(Expr.Call::distinct);
      ending =
          new Fragment.Totals(
              standalone(step.keys()),
              calls.stream()
                  .map(it -> new Expr.Call(it.name(), false, standalone(it.arguments()), it.at()))
                  .toList());
    } else if (step.aggregates().stream().allMatch(Aggregates::ignoresRepeats)) {
      List<Expr> all = new ArrayList<>(step.keys());
      step.aggregates().forEach(call -> all.addAll(call.arguments()));
      endWithFirsts(all);
    }
  }

  /** Counts of a node's links are sums of its degree. */
  private void endWithLinkCounts(Degree degree, Step.Expand expand, Step.Aggregate step) {
    List<Expr> neverNull = Lists.newArrayList(Expr.TRUE, subject);
    neverNull.addAll(QueryPlanner.variables(List.of(expand.hop().link(), expand.to())));
    Predicate<Expr.Call> countsRows =
        call ->
            call.name().equals("count")
                && !call.distinct()
                && neverNull.containsAll(call.arguments());
    if (areKnown(step.keys()) && step.aggregates().stream().allMatch(countsRows)) {
      conditions.add(degree.isPositiveFor(node));
      totals = step;
      Expr.Call sum = Expr.call("sum", Position.START, degree.of(node));
      ending =
          new Fragment.Totals(
              standalone(step.keys()), Collections.nCopies(step.aggregates().size(), sum));
    }
  }

  private boolean countsNodes(Expr expr) {
    return expr instanceof Expr.Call call
        && call.name().equals("count")
        && call.arguments().equals(List.of(subject));
  }

  private boolean isKnown(Expr expr) {
    return Leaves.determine(expr, node, definitions.keySet(), withDegrees && inScope);
  }

  private boolean areKnown(List<Expr> exprs) {
    return exprs.stream().allMatch(this::isKnown);
  }

  private List<Expr> standalone(List<Expr> exprs) {
    return exprs.stream().map(this::standalone).toList();
  }

  /** With the definitions of its variables. */
  private Expr standalone(Expr expr) {
    Expr whole = expr;
    for (String name : VariableNames.in(expr).elementSet()) {
      if (definitions.get(name) instanceof Expr value) {
        whole = expr instanceof Expr.Variable ? value : new Expr.Let(name, value, whole, expr.at());
      }
    }
    noteDegrees(whole);
    return whole;
  }

  private void noteDegrees(Expr expr) {
    Degree.Question.in(expr).ifPresent(it -> degrees.add(it.degree().of(node)));
    expr.children().forEach(this::noteDegrees);
  }

  /** Adds the expressions of the steps that see the node, and says whether those were all. */
  private boolean gatherUntilDropped(List<Expr> read) {
    for (Step step : rest.steps()) {
      read.addAll(expressionsOf(step));
      switch (step) {
        case Step.Filter _, Step.Order _ -> {}
        case Step.Compute it when !rebinds(it) -> {}
        case Step.Keep it when it.variables().contains(node) -> {}
        case Step.Distinct it when it.keys().contains(subject) -> {}
        default -> {
          return step instanceof Step.Keep
              || step instanceof Step.Distinct
              || step instanceof Step.Aggregate;
        }
      }
    }
    return !rest.columns().contains(node);
  }

  private List<Expr> expressionsOf(Step step) {
    return step instanceof Step.Distinct it
        ? it.keys().stream().filter(key -> !key.equals(subject)).toList()
        : step.expressions();
  }

  private boolean usesWholeNode(Expr expr) {
    if (node.equals(Leaves.subjectOf(expr)) || countsNodes(expr)) {
      return false;
    }
    return expr.equals(subject) || Iterables.any(expr.children(), this::usesWholeNode);
  }

  private boolean stopsEarly() {
    for (Step step : rest.steps()) {
      if (step instanceof Step.Order order) {
        return order.keys().isEmpty();
      } else if (step instanceof Step.Aggregate) {
        return false;
      }
    }
    return false;
  }
}
