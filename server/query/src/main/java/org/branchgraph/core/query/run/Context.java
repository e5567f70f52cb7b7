package org.branchgraph.core.query.run;

import java.util.List;
import java.util.Map;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.plan.Plan;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Node;
import org.branchgraph.core.runtime.Invariants;

/** What all operators and expressions of one query share. */
final class Context {
  private final Environment environment;
  private final Map<String, Object> parameters;
  private final Indexes indexes;
  private int steps;

  Context(Environment environment, Map<String, Object> parameters, Indexes indexes) {
    this.indexes = indexes;
    this.environment = environment;
    this.parameters = parameters;
  }

  Environment environment() {
    return environment;
  }

  Object parameter(String name) {
    return Invariants.present(parameters.get(name), "a parameter");
  }

  Indexes indexes() {
    return indexes;
  }

  Meter meter() {
    return environment.meter();
  }

  EditedGraph graph() {
    return environment.graph();
  }

  /** Call it for each step of the query and of its subqueries. */
  void countStep() {
    Plan.requireFewSteps(++steps);
  }

  Formula compile(Expr expr, Layout layout) {
    return new ExpressionCompiler(this, layout).formula(expr);
  }

  List<Formula> compile(List<? extends Expr> exprs, Layout layout) {
    return exprs.stream().map(expr -> compile(expr, layout)).toList();
  }

  /** Fetches the bodies of the nodes in one column. */
  Prefetch bodiesAt(int slot) {
    return rows -> {
      if (rows.size() > 1) {
        meter().tick(rows.size());
        graph()
            .fetchBodies(
                rows.stream()
                    .map(row -> row[slot])
                    .filter(Node.class::isInstance)
                    .map(Node.class::cast)
                    .toList());
      }
    };
  }
}
