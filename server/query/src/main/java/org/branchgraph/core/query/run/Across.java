package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.CellBatch;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.QueryPlanner;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan on many branches. Each runs the steps before the first that compares rows, and the
 * others run once, on the rows of all.
 */
final class Across {
  private static final int COLUMN_BATCHES_AHEAD = 2;

  /** Over more entities, totals with few groups are better made where the tables are. */
  private static final long COLUMN_ENTITIES_MAX = 1 << 17;

  private static final Expr ZERO = new Expr.Literal(0L, Position.START);

  private final Branches branches;
  private final Context joint;
  private final List<Step> own;

  /** Of the rows in which the branches meet. */
  private final RowLayout layout;

  private final Function<QueryMemory, Rows> source;
  private final Program rest;

  Across(QueryPlan plan, Branches branches, Context joint) {
    this.branches = branches;
    this.joint = joint;
    List<Step> steps = withSortKeysDrawnOnce(plan.steps());
    int cut = cutOf(steps);
    own = steps.subList(0, cut);
    switch (cut < steps.size() ? steps.get(cut) : null) {
      case Step.Union union -> {
        List<Across> parts =
            union.parts().stream().map(part -> new Across(part, branches, joint)).toList();
        layout = RowLayout.EMPTY.with(plan.columns());
        source =
            memory ->
                batches(
                    Iterators.concat(
                        Iterators.transform(parts.iterator(), part -> part.batches(memory))));
        cut++;
      }
      case Step.Aggregate step -> {
        layout = RowLayout.EMPTY.withComputed(step.keys()).withComputed(step.aggregates());
        source = new Totals(step)::rows;
        cut++;
      }
      case Step.Distinct step -> {
        layout = RowLayout.EMPTY.withComputed(step.keys());
        source = _ -> batches(values(with(own, step), step.keys(), Set.of()));
      }
      case Step.Order step -> {
        List<Expr> needed =
            neededAfter(
                step,
                new QueryPlan(steps.subList(cut + 1, steps.size()), plan.columns()),
                variablesAfter(own));
        layout = RowLayout.EMPTY.withComputed(needed);
        List<Step> first =
            step.limit() == null || !areConstant(step) ? own : with(own, leading(step));
        source = _ -> batches(values(first, needed, Set.copyOf(needed)));
      }
      case null, default -> {
        List<Expr> columns = QueryPlanner.variables(plan.columns());
        layout = RowLayout.EMPTY.withComputed(columns);
        source = _ -> batches(values(own, columns, Set.copyOf(columns)));
      }
    }
    rest =
        new Program(
            new QueryPlan(steps.subList(cut, steps.size()), plan.columns()),
            RowLayout.EMPTY,
            layout,
            joint);
  }

  /** The index of the first step that compares rows, or else the number of steps. */
  private static int cutOf(List<Step> steps) {
    return (int) steps.stream().takeWhile(step -> !comparesRows(step)).count();
  }

  /** Rows are sorted in their branch and again where they meet, and must keep a random key. */
  private static List<Step> withSortKeysDrawnOnce(List<Step> steps) {
    int cut = cutOf(steps);
    if (cut == steps.size() || !(steps.get(cut) instanceof Step.Order order)) {
      return steps;
    }
    List<Clause.Item> drawn = new ArrayList<>();
    List<Clause.SortKey> keys = new ArrayList<>();
    for (Clause.SortKey key : order.keys()) {
      Expr value = key.value();
      if (Functions.varies(value)) {
        drawn.add(new Clause.Item(value, VariableNames.hidden("drawn" + drawn.size())));
        value = new Expr.Variable(drawn.getLast().name(), value.at());
      }
      keys.add(new Clause.SortKey(value, key.descending()));
    }
    List<Step> changed = new ArrayList<>(steps);
    if (!drawn.isEmpty()) {
      changed.set(cut, new Step.Order(keys, order.skip(), order.limit(), order.afterWrites()));
      changed.add(cut, new Step.Compute(drawn));
    }
    return changed;
  }

  private static boolean comparesRows(Step step) {
    return step instanceof Step.Aggregate
        || step instanceof Step.Distinct
        || step instanceof Step.Order
        || step instanceof Step.Union;
  }

  /** Each row has a value for each column. */
  Rows open(QueryMemory memory) {
    return rest.resultsOn(source.apply(memory), memory);
  }

  private Iterator<List<Object[]>> batches(QueryMemory memory) {
    return batchesOf(open(memory));
  }

  private static Iterator<List<Object[]>> batchesOf(Rows rows) {
    return Stream.generate(rows::next).takeWhile(batch -> !batch.isEmpty()).iterator();
  }

  private static Rows batches(Iterator<List<Object[]>> batches) {
    return () -> batches.hasNext() ? batches.next() : List.of();
  }

  private static List<Step> with(List<Step> steps, Step last) {
    return Stream.concat(steps.stream(), Stream.of(last)).toList();
  }

  private static boolean areConstant(Step.Order step) {
    return Stream.of(step.skip(), step.limit())
        .allMatch(
            count ->
                count == null || count instanceof Expr.Literal || count instanceof Expr.Parameter);
  }

  /** Keeps the rows of one branch that may be among those wanted of all. */
  private Step leading(Step.Order step) {
    long skip =
        Ordering.count(
            joint.compile(Objects.requireNonNullElse(step.skip(), ZERO), RowLayout.EMPTY), "SKIP");
    long limit =
        Ordering.count(
            joint.compile(Objects.requireNonNull(step.limit()), RowLayout.EMPTY), "LIMIT");
    return new Step.Order(
        step.keys(),
        null,
        new Expr.Literal(LongMath.saturatedAdd(skip, limit), Position.START),
        false);
  }

  private Set<String> variablesAfter(List<Step> steps) {
    return new Program(new QueryPlan(steps, List.of()), RowLayout.EMPTY, joint.forLayouts())
        .layout()
        .variables();
  }

  /** Its keys, the branch, and the variables that the later steps use. */
  private List<Expr> neededAfter(Step.Order step, QueryPlan later, Set<String> variables) {
    Set<String> used = new LinkedHashSet<>(later.columns());
    later.steps().forEach(each -> addVariables(each, used));
    used.retainAll(variables);
    return Stream.of(
            Lists.transform(step.keys(), Clause.SortKey::value),
            List.<Expr>of(Expr.BRANCH),
            QueryPlanner.variables(List.copyOf(used)))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Those that a step may use, if it reads no graph. */
  private static void addVariables(Step step, Set<String> used) {
    List<Expr> exprs =
        switch (step) {
          case Step.Unwind it -> List.of(it.list());
          case Step.Keep it -> QueryPlanner.variables(it.variables());
          default -> step.expressions();
        };
    exprs.forEach(expr -> used.addAll(VariableNames.in(expr)));
    if (step instanceof Step.Apply apply) {
      apply.body().steps().forEach(inner -> addVariables(inner, used));
    } else if (step instanceof Step.Union union) {
      union.parts().forEach(part -> part.steps().forEach(inner -> addVariables(inner, used)));
    }
  }

  private Iterator<List<Object[]>> values(List<Step> steps, List<Expr> wanted, Set<Expr> carrying) {
    return branches.each(1, member -> values(member, steps, wanted, carrying));
  }

  /**
   * The values of some expressions after these steps, in one branch.
   *
   * @param carrying those whose nodes take their bodies along
   */
  private Iterator<List<Object[]>> values(
      Branches.Member member, List<Step> steps, List<Expr> wanted, Set<Expr> carrying) {
    List<Clause.Item> items = new ArrayList<>();
    wanted.forEach(
        value -> items.add(new Clause.Item(value, VariableNames.hidden("shared" + items.size()))));
    QueryPlan plan =
        new QueryPlan(
            with(steps, new Step.Compute(items)), Lists.transform(items, Clause.Item::name));
    Context context = joint.of(member);
    Rows rows =
        new Program(plan, RowLayout.EMPTY, context)
            .results(new Object[0], context.meter().memory());
    int[] slots =
        IntStream.range(0, wanted.size())
            .filter(slot -> carrying.contains(wanted.get(slot)))
            .toArray();
    return carry(rows, slots, context);
  }

  private static Iterator<List<Object[]>> carry(Rows rows, int[] slots, Context context) {
    QueryMemory held = context.meter().memory().part();
    Prefetch bodies = Prefetch.all(IntStream.of(slots).mapToObj(context::bodiesAt).toList());
    Meter meter = context.meter();
    return batchesOf(
        new FlatMap(
            rows,
            bodies,
            (row, _, batch) -> {
              Object[] copy = row.clone();
              for (int slot : slots) {
                long mark = meter.scratch().bytes();
                copy[slot] = JointGraph.carried(row[slot], context.graph(), meter);
                long decoded = meter.scratch().bytes() - mark;
                meter.scratch().shrinkTo(mark);
                batch.add(decoded);
              }
              return FlatMap.one(copy);
            },
            held,
            meter));
  }

  /** An aggregation of the rows of all branches. */
  private final class Totals {
    private final Step.Aggregate step;

    /** Its keys and arguments. */
    private final List<Expr> operands;

    private final AggregationGroups.Formulas formulas;
    private final @Nullable ColumnGrouping byColumns;

    Totals(Step.Aggregate step) {
      this.step = step;
      operands =
          Stream.concat(
                  step.keys().stream(),
                  step.aggregates().stream().flatMap(call -> call.arguments().stream()))
              .distinct()
              .toList();
      formulas =
          new AggregationGroups.Formulas(
              step.keys(), step.aggregates(), joint, RowLayout.EMPTY.withComputed(operands));
      byColumns = ColumnGrouping.of(with(own, step), branches.count(), joint);
    }

    Rows rows(QueryMemory memory) {
      return new Buffered(
          () -> {
            AggregationGroups groups = new AggregationGroups(formulas, memory, joint.meter());
            branches
                .<Runnable>each(
                    byColumns == null ? 1 : COLUMN_BATCHES_AHEAD,
                    member -> additions(member, groups, memory))
                .forEachRemaining(Runnable::run);
            return groups.finish(new Object[0]);
          });
    }

    /** Branches are read side by side, and added to the groups one at a time. */
    private Iterator<Runnable> additions(
        Branches.Member member, AggregationGroups groups, QueryMemory memory) {
      if (byColumns != null
          && member.columns(
                  byColumns.scan(), byColumns.keepsMuch() ? Long.MAX_VALUE : COLUMN_ENTITIES_MAX)
              instanceof Iterator<CellBatch> batches) {
        return Iterators.transform(
            batches, batch -> () -> byColumns.add(member.name(), batch, groups, memory));
      } else if (step.aggregates().stream().anyMatch(Expr.Call::distinct)) {
        // The state of such an aggregate does not say what it has seen.
        Set<Expr> kept =
            step.aggregates().stream()
                .filter(call -> !call.distinct() && !call.name().equals("count"))
                .map(call -> call.arguments().getFirst())
                .collect(Collectors.toSet());
        return Iterators.transform(
            values(member, own, operands, kept),
            rows -> () -> rows.forEach(row -> groups.of(row).add(row)));
      }
      Context context = joint.of(member);
      context.unfinished = step;
      Program program =
          new Program(new QueryPlan(with(own, step), List.of()), RowLayout.EMPTY, context);
      int keys = step.keys().size();
      int[] states = IntStream.range(keys, keys + step.aggregates().size()).toArray();
      return Iterators.transform(
          carry(program.open(new Object[0], context.meter().memory()), states, context),
          rows -> () -> rows.forEach(row -> groups.merge(withKeysOfAll(row))));
    }

    private List<Object> withKeysOfAll(Object[] state) {
      for (int i = 0; i < step.keys().size(); i++) {
        try {
          state[i] = JointGraph.asKey(state[i]);
        } catch (QueryError error) {
          throw error.at(step.keys().get(i).at());
        }
      }
      return Arrays.asList(state);
    }
  }
}
