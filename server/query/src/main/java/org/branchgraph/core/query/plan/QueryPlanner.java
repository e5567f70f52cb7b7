package org.branchgraph.core.query.plan;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Clause.Item;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.Query;
import org.branchgraph.core.query.syntax.VariableNames;

/** Plans one sequence of clauses. */
public final class QueryPlanner {
  private final List<Clause> clauses;
  private final Pipeline pipeline;
  private final Multiset<String> mentions;

  /** The variables of an enclosing query, which stay visible. */
  private final Set<String> outer;

  /** Whether its user does not care how often a row comes. */
  private final boolean asSet;

  private List<String> columns = List.of();
  private boolean hasWritten;

  private QueryPlanner(List<Clause> clauses, Pipeline pipeline, Set<String> outer, boolean asSet) {
    this.clauses = clauses;
    this.pipeline = pipeline;
    this.outer = outer;
    this.asSet = asSet;
    mentions = VariableNames.in(clauses);
  }

  public static QueryPlan plan(Query query, Indexes indexes) {
    return union(
        query,
        part ->
            new QueryPlanner(part, new Pipeline(Set.of(), indexes), Set.of(), query.distinct()));
  }

  /** For a subquery in an expression, which sees these variables. */
  public static QueryPlan plan(Expr.Subquery subquery, Set<String> visible, Indexes indexes) {
    Query query = subquery.query();
    boolean asSet =
        query.distinct() || subquery.use() == Expr.Use.EXISTS || subquery.use() == Expr.Use.PATTERN;
    return union(
        query, part -> new QueryPlanner(part, new Pipeline(visible, indexes), visible, asSet));
  }

  private static QueryPlan union(Query query, Function<List<Clause>, QueryPlanner> planners) {
    List<QueryPlan> parts =
        query.parts().stream().map(part -> planners.apply(part).plan()).toList();
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    List<String> columns = parts.getFirst().columns();
    Step all =
        new Step.Union(parts.stream().map(part -> new QueryPlan(part.steps(), columns)).toList());
    return new QueryPlan(
        query.distinct() ? List.of(all, new Step.Distinct(variables(columns))) : List.of(all),
        columns);
  }

  private QueryPlan plan() {
    for (int i = 0; i < clauses.size(); i++) {
      try {
        if (clauses.get(i) instanceof Clause.Create) {
          i = createFrom(i);
        } else {
          add(clauses.get(i), clauses.subList(i + 1, clauses.size()));
        }
      } catch (QueryError error) {
        throw error.at(clauses.get(i).at());
      }
      hasWritten |= clauses.get(i).writes();
    }
    return pipeline.finish(columns);
  }

  private void add(Clause clause, List<Clause> later) {
    switch (clause) {
      case Clause.Match it -> match(it, Duplicates.areIgnored(it, later, asSet));
      case Clause.Unwind it ->
          pipeline.add(new Step.Unwind(it.list(), it.variable()), it.variable());
      case Clause.Projection it -> project(it);
      case Clause.Call it -> call(it);
      case Clause.Finish _, Clause.Create _ -> {}
      case Clause.Merge it -> merge(it);
      case Clause.Update it -> pipeline.add(new Step.Update(it.assignments()));
      case Clause.Delete it -> pipeline.add(new Step.Delete(it.targets(), it.detach()));
      case Clause.Foreach it -> {
        Pipeline items = pipeline.nested();
        items.add(new Step.Unwind(it.list(), it.variable()), it.variable());
        // A step that writes takes all its rows first, so several need a plan for each item.
        if (it.body().size() > 1) {
          items.apply(
              new QueryPlanner(it.body(), items.nested(), Set.of(), false).plan(), null, true);
        }
        forEffects(
            it.body().size() > 1
                ? items.finish(List.of())
                : new QueryPlanner(it.body(), items, Set.of(), false).plan(),
            true);
      }
    }
  }

  private void match(Clause.Match match, boolean ignoresDuplicates) {
    Pipeline target = match.optional() ? pipeline.nested() : pipeline;
    new MatchPlanner(target, mentions, ignoresDuplicates).plan(match.paths(), match.where());
    if (match.optional()) {
      List<String> found =
          target.newTo(pipeline).stream().filter(name -> !VariableNames.isHidden(name)).toList();
      pipeline.apply(target.finish(found), nulls(found), false);
    }
  }

  private static QueryPlan nulls(List<String> names) {
    Expr nothing = new Expr.Literal(NULL, Position.START);
    return new QueryPlan(
        List.of(new Step.Compute(names.stream().map(name -> new Item(nothing, name)).toList())),
        names);
  }

  private void project(Clause.Projection clause) {
    List<Item> items = clause.allItems(pipeline.bound());
    List<Expr> values = items.stream().map(Item::value).toList();
    List<Expr.Call> aggregates = Aggregates.in(values);
    if (!aggregates.isEmpty()) {
      pipeline.add(
          new Step.Aggregate(
              values.stream().filter(value -> !value.contains(Aggregates::isAggregate)).toList(),
              aggregates));
    } else if (clause.distinct()) {
      pipeline.add(new Step.Distinct(values));
    }
    pipeline.compute(
        items.stream()
            .filter(
                item ->
                    !(item.value() instanceof Expr.Variable variable
                        && variable.name().equals(item.name())))
            .toList());
    if (!clause.order().isEmpty() || clause.skip() != null || clause.limit() != null) {
      pipeline.add(new Step.Order(clause.order(), clause.skip(), clause.limit(), hasWritten));
    }
    pipeline.filter(clause.where());
    List<String> names = items.stream().map(Item::name).toList();
    if (clause.returns()) {
      columns = names;
    } else {
      pipeline.bound().retainAll(outer);
      pipeline.add(new Step.Keep(names), names);
    }
  }

  private void call(Clause.Call call) {
    Set<String> imports = new LinkedHashSet<>(call.importsAll() ? pipeline.bound() : Set.of());
    if (call.imports() != null) {
      call.imports().forEach(variable -> imports.add(variable.name()));
    }
    Query query = call.query();
    QueryPlan body =
        union(
            query,
            part ->
                new QueryPlanner(
                    part,
                    new Pipeline(
                        call.importsByWith(part) ? pipeline.bound() : imports, pipeline.indexes()),
                    imports,
                    query.distinct()));
    if (query.returns()) {
      pipeline.apply(body, call.optional() ? nulls(body.columns()) : null, query.writes());
    } else {
      forEffects(body, query.writes());
    }
  }

  /** Runs the plan for each row, and passes that row on. */
  private void forEffects(QueryPlan body, boolean writes) {
    List<Step> steps = new ArrayList<>(body.steps());
    steps.add(new Step.Aggregate(List.of(), List.of()));
    pipeline.apply(new QueryPlan(steps, List.of()), null, writes);
  }

  /** Clauses in a row become one step, since scripts have thousands. Returns the last of them. */
  private int createFrom(int first) {
    List<PathPattern> paths = new ArrayList<>();
    int next = first;
    while (next < clauses.size()
        && clauses.get(next) instanceof Clause.Create create
        && (next == first || isPlain(create))) {
      paths.addAll(create.paths());
      next++;
      if (!isPlain(create)) {
        break;
      }
    }
    create(paths, pipeline, false);
    return next - 1;
  }

  /** Whether it makes no difference that it is run row by row together with its neighbours. */
  private static boolean isPlain(Clause.Create create) {
    return create.paths().stream()
        .allMatch(
            path ->
                VariableNames.isHidden(path.variable())
                    && path.elements().stream()
                        .noneMatch(
                            each ->
                                each.props() != null
                                    && each.props().contains(Expr.Subquery.class::isInstance)));
  }

  private static void create(List<PathPattern> paths, Pipeline target, boolean merging) {
    Set<String> known = new HashSet<>(target.bound());
    List<Step.Creation> creations = new ArrayList<>();
    List<Item> named = new ArrayList<>();
    for (PathPattern path : paths) {
      path.nodes().stream()
          .filter(node -> known.add(node.variable()))
          .forEach(node -> creations.add(creation(node, List.of())));
      List<String> parts = new ArrayList<>(List.of(path.nodes().getFirst().variable()));
      for (int i = 0; i < path.connections().size(); i++) {
        PathPattern.LinkPattern link = (PathPattern.LinkPattern) path.connections().get(i);
        List<String> ends =
            List.of(path.nodes().get(i).variable(), path.nodes().get(i + 1).variable());
        creations.add(creation(link, link.direction() == Direction.IN ? ends.reversed() : ends));
        parts.add(link.variable());
      }
      if (!VariableNames.isHidden(path.variable())) {
        named.add(
            new Item(
                new Expr.Call(Functions.PATH, false, variables(parts), path.at()),
                path.variable()));
      }
    }
    target.add(
        new Step.Create(creations, merging), Lists.transform(creations, Step.Creation::variable));
    target.compute(named);
  }

  private static Step.Creation creation(PathPattern.Element element, List<String> ends) {
    String type = element.labels() instanceof Labels.Named(String name) ? name : "";
    Expr props =
        element.props() != null
            ? element.props()
            : new Expr.MapOf(List.of(), List.of(), element.at());
    return new Step.Creation(element.variable(), type, ends, props);
  }

  private void merge(Clause.Merge merge) {
    Pipeline matched = pipeline.nested();
    new MatchPlanner(matched, mentions, false).plan(List.of(merge.path()), Expr.TRUE);
    Pipeline created = pipeline.nested();
    create(List.of(merge.path()), created, true);
    if (!merge.onMatch().isEmpty()) {
      matched.add(new Step.Update(merge.onMatch()));
    }
    if (!merge.onCreate().isEmpty()) {
      created.add(new Step.Update(merge.onCreate()));
    }
    List<String> found =
        matched.newTo(pipeline).stream().filter(name -> !VariableNames.isHidden(name)).toList();
    pipeline.apply(matched.finish(found), created.finish(found), true);
  }

  public static List<Expr> variables(List<String> names) {
    return names.stream().<Expr>map(name -> new Expr.Variable(name, Position.START)).toList();
  }
}
