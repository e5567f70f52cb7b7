package org.branchgraph.core.query.run;

import java.time.Instant;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.function.Regexes;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.graph.NoGraph;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.plan.Leaves;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** What all operators and expressions of one query share. */
final class Context {
  private final EditedGraph graph;
  private final Environment environment;
  private final Map<String, Object> parameters;
  private final Indexes indexes;
  private final @Nullable Remote remote;
  private final boolean writes;
  private int steps;

  /** An aggregation whose rows are the states of its groups, for merging with other branches'. */
  Step.@Nullable Aggregate unfinished;

  /** While an {@code EXISTS} is being compiled, which wants only one row. */
  boolean wantsOneRow;

  /** Of each aggregation that is taking its rows. Fragments add their totals to them. */
  final IdentityHashMap<Step.Aggregate, AggregationGroups> openGroups = new IdentityHashMap<>();

  Context(
      EditedGraph graph,
      Environment environment,
      Map<String, Object> parameters,
      Indexes indexes,
      @Nullable Remote remote,
      boolean writes) {
    this.indexes = indexes;
    this.graph = graph;
    this.environment = environment;
    this.parameters = parameters;
    this.remote = remote;
    this.writes = writes;
  }

  /** For a fragment, which has no parameters or subqueries, and nothing random. */
  static Context detached(Meter meter) {
    RandomGenerator unused = new SplittableRandom(0);
    EditedGraph graph = new EditedGraph(new NoGraph(), meter, unused);
    Supplier<Instant> unknown =
        () -> {
          throw new QueryError("only the gateway knows when the query began");
        };
    return new Context(
        graph,
        new Environment(graph, meter, unused, new Regexes(), unknown, unknown),
        Map.of(),
        Indexes.NONE,
        null,
        false);
  }

  /** For a program that is compiled only to learn what its rows hold. */
  Context forLayouts() {
    Map<String, Object> all = new HashMap<>(parameters);
    all.put(Expr.BRANCH.name(), "");
    var nothing = new EditedGraph(new NoGraph(), meter(), environment.random());
    return new Context(nothing, environment, all, indexes, null, false);
  }

  /** For the steps that one of many branches runs alone. */
  Context of(Branches.Member member) {
    Map<String, Object> all = new HashMap<>(parameters);
    all.put(Expr.BRANCH.name(), member.name());
    return new Context(member.graph(), member.environment(), all, indexes, member.remote(), false);
  }

  Remote remote() {
    return Invariants.present(remote, "a transaction");
  }

  /** Whether its rows come from many branches, so that it has no graph to read. */
  boolean isJoint() {
    return graph.stored() instanceof JointGraph;
  }

  @SuppressWarnings("ReferenceEquality") // A subquery may have an equal one.
  boolean leavesUnfinished(Step.Aggregate step) {
    return step == unfinished;
  }

  boolean writes() {
    return writes;
  }

  Map<String, Object> parameters() {
    return parameters;
  }

  /** The leaves in these rows of the variables that are kept. A write could make them outdated. */
  List<Expr> leavesToCarry(RowLayout layout, List<Expr> kept) {
    return writes
        ? List.of()
        : layout.computed().stream()
            .filter(
                each ->
                    (Leaves.subjectOf(each) != null && kept.containsAll(each.children()))
                        || (isJoint() && each.equals(Expr.BRANCH)))
            .toList();
  }

  Environment environment() {
    return environment;
  }

  Object parameter(Expr.Parameter parameter) {
    if (isJoint() && parameter.equals(Expr.BRANCH)) {
      throw parameter
          .at()
          .error(
              "branch() has no value once the rows of many branches have been grouped; group by it");
    }
    return Invariants.present(parameters.get(parameter.name()), "a parameter");
  }

  Indexes indexes() {
    return indexes;
  }

  Meter meter() {
    return environment.meter();
  }

  EditedGraph graph() {
    return graph;
  }

  /** Call it for each step of the query and of its subqueries. */
  void countStep() {
    QueryPlan.requireFewSteps(++steps);
  }

  Formula compile(Expr expr, RowLayout layout) {
    return new ExpressionCompiler(this, layout).formula(expr);
  }

  List<Formula> compile(List<? extends Expr> exprs, RowLayout layout) {
    return exprs.stream().map(expr -> compile(expr, layout)).toList();
  }

  /** For the values by which rows are grouped. */
  List<Formula> compileKeys(List<Expr> keys, RowLayout layout) {
    List<Formula> all = compile(keys, layout);
    return isJoint() ? all.stream().map(key -> key.then(JointGraph::asKey)).toList() : all;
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
                    .filter(NodeValue.class::isInstance)
                    .map(NodeValue.class::cast)
                    .toList());
      }
    };
  }
}
