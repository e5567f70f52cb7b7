package org.branchgraph.core.query.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.jspecify.annotations.Nullable;

/** A plan that is being made. */
final class Pipeline {
  private final List<Step> steps = new ArrayList<>();
  private final Set<String> bound;
  private final Indexes indexes;

  Pipeline(Collection<String> bound, Indexes indexes) {
    this.indexes = indexes;
    this.bound = new LinkedHashSet<>(bound);
  }

  /** For a plan that runs for each of this one's rows. */
  Pipeline nested() {
    return new Pipeline(bound, indexes);
  }

  Indexes indexes() {
    return indexes;
  }

  /** The variables that its rows have so far. */
  Set<String> bound() {
    return bound;
  }

  boolean binds(String variable) {
    return bound.contains(variable);
  }

  void add(Step step, String... variables) {
    add(step, List.of(variables));
  }

  void add(Step step, Collection<String> variables) {
    QueryPlan.requireFewSteps(steps.size() + 1);
    steps.add(step);
    bound.addAll(variables);
  }

  void apply(QueryPlan body, @Nullable QueryPlan otherwise, boolean writes) {
    add(new Step.Apply(body, otherwise, writes), body.columns());
  }

  void compute(List<Clause.Item> items) {
    if (!items.isEmpty()) {
      add(new Step.Compute(items), Lists.transform(items, Clause.Item::name));
    }
  }

  void filter(Expr condition) {
    if (!condition.equals(Expr.TRUE)) {
      add(new Step.Filter(condition));
    }
  }

  /** The variables that it has bound beyond those of the other. */
  List<String> newTo(Pipeline other) {
    return List.copyOf(Sets.difference(bound, other.bound));
  }

  QueryPlan finish(List<String> columns) {
    return new QueryPlan(List.copyOf(steps), columns);
  }
}
