package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.QueryPlanner;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** A plan whose steps have become operators. */
final class Program {
  /** One step for {@code EXPLAIN}, and the rows that it has given in all runs. */
  static final class Line {
    final Step step;
    final List<Program> parts = new ArrayList<>();
    long rows;

    Line(Step step) {
      this.step = step;
    }
  }

  private final Context context;
  private final RowLayout argument;
  private final List<Operator> operators = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private final List<Prefetch> onArguments = new ArrayList<>();
  private final int[] columns;
  private final RowLayout output;

  /**
   * @param argument of the row that each run begins with. All of its rows begin with those columns.
   */
  Program(QueryPlan plan, RowLayout argument, Context context) {
    this(plan, argument, argument, context);
  }

  /**
   * @param source of the rows that its first step gets
   */
  Program(QueryPlan plan, RowLayout argument, RowLayout source, Context context) {
    this.context = context;
    this.argument = argument;
    RowLayout layout = source;
    for (Step step : plan.steps()) {
      context.countStep();
      Line line = new Line(step);
      List<Step> later = plan.steps().subList(operators.size() + 1, plan.steps().size());
      Operator operator = operator(step, new QueryPlan(later, plan.columns()), layout, line);
      if (layout == argument) {
        onArguments.add(operator.prefetch());
      }
      operators.add(operator);
      lines.add(line);
      layout = operator.layout();
    }
    columns = layout.slots(plan.columns());
    output = layout;
  }

  RowLayout layout() {
    return output;
  }

  /** Where the plan's columns are in its rows. */
  int[] columns() {
    return columns;
  }

  List<Line> lines() {
    return lines;
  }

  /** Fetches the first things that runs with these arguments will read. */
  Prefetch prefetch() {
    return Prefetch.all(onArguments);
  }

  Rows open(Object[] first, QueryMemory memory) {
    return open(Rows.of(first), first, memory);
  }

  /** The plan's columns, of a run on these rows. Its argument is empty. */
  Rows resultsOn(Rows source, QueryMemory memory) {
    return narrowed(open(source, new Object[0], memory), new Object[0], columns);
  }

  private Rows open(Rows source, Object[] first, QueryMemory memory) {
    Rows rows = source;
    for (int i = 0; i < operators.size(); i++) {
      context.meter().tick(1);
      Rows uncounted = operators.get(i).opener().open(rows, first, memory);
      Line line = lines.get(i);
      rows =
          () -> {
            List<Object[]> batch = uncounted.next();
            line.rows += batch.size();
            return batch;
          };
    }
    return rows;
  }

  private Operator operator(Step step, QueryPlan rest, RowLayout input, Line line) {
    if (context.isJoint() && step.readsGraph()) {
      throw JointGraph.noPatterns();
    }
    return switch (step) {
      case Step.Scan it -> new Scanning(context, input, it.node(), it.type(), rest).scan();
      case Step.IndexSeek it ->
          new Scanning(context, input, it.node(), it.type(), rest).indexSeek(it);
      case Step.Search it -> new Scanning(context, input, it.node(), it.type(), rest).search(it);
      case Step.Seek it -> new MatchOperators(context, input).seek(it);
      case Step.Expand it -> new MatchOperators(context, input).expand(it);
      case Step.Repeat it -> new Repeating(it, rest, context, input).operator();
      case Step.Shortest it -> new Ordering(context, input).shortest(it);
      case Step.Order it -> new Ordering(context, input).order(it);
      case Step.Aggregate it -> new Grouping(context, input, argument).aggregate(it);
      case Step.Distinct it -> new Grouping(context, input, argument).distinct(it);
      case Step.Create it -> new Writing(context, input).create(it);
      case Step.Update it -> new Writing(context, input).update(it);
      case Step.Delete it -> new Writing(context, input).delete(it);
      case Step.Filter it -> filter(context.compile(it.condition(), input), input);
      case Step.Compute it -> compute(it.items(), input);
      case Step.Keep it -> keep(it.variables(), input);
      case Step.Unwind it -> unwind(context.compile(it.list(), input), input.with(it.variable()));
      case Step.Apply it -> apply(it, input, line);
      case Step.Union it -> union(it.parts(), input, line);
    };
  }

  private Operator filter(Formula condition, RowLayout input) {
    return Operator.flatMap(
        input,
        condition,
        context.meter(),
        (row, _, _) -> condition.holds(row) ? FlatMap.one(row) : Collections.emptyIterator());
  }

  private Operator compute(List<Clause.Item> items, RowLayout input) {
    List<Formula> values = context.compile(Lists.transform(items, Clause.Item::value), input);
    RowLayout layout = input.with(Lists.transform(items, Clause.Item::name));
    return Operator.flatMap(
        layout,
        Prefetch.all(values),
        context.meter(),
        (row, _, batch) -> FlatMap.one(Rows.append(row, Formula.keptIn(batch, row, values))));
  }

  private Operator keep(List<String> variables, RowLayout input) {
    List<Expr> leaves = context.leavesToCarry(input, QueryPlanner.variables(variables));
    int[] slots =
        Ints.concat(input.slots(variables), leaves.stream().mapToInt(input::find).toArray());
    return new Operator(
        argument.with(variables).withComputed(leaves),
        Prefetch.NONE,
        (rows, first, _) -> narrowed(rows, first, slots));
  }

  private Rows narrowed(Rows rows, Object[] prefix, int[] slots) {
    return () -> {
      List<Object[]> batch = rows.next();
      context.meter().tick(batch.size());
      return batch.stream().map(row -> RowLayout.join(prefix, row, slots)).toList();
    };
  }

  private Operator unwind(Formula list, RowLayout layout) {
    return Operator.flatMap(
        layout,
        list,
        context.meter(),
        (row, whileListed, _) -> {
          Object value = list.keptIn(whileListed, row);
          List<?> items =
              value instanceof List<?> all ? all : value == NULL ? List.of() : List.of(value);
          return Iterators.transform(items.iterator(), item -> Rows.append(row, (Object) item));
        });
  }

  private Program nested(QueryPlan plan, RowLayout input, Line line) {
    line.parts.add(new Program(plan, input.onlyVariables(), context));
    return line.parts.getLast();
  }

  /** Each of its rows is the argument, followed by the plan's columns. */
  Rows results(Object[] row, QueryMemory memory) {
    return narrowed(open(row, memory), row, columns);
  }

  private Operator apply(Step.Apply apply, RowLayout input, Line line) {
    Program body = nested(apply.body(), input, line);
    Program otherwise = apply.otherwise() == null ? null : nested(apply.otherwise(), input, line);
    Meter meter = context.meter();
    Operator each =
        Operator.flatMap(
            input.with(apply.body().columns()),
            body.prefetch(),
            meter,
            (row, whileListed, _) -> {
              Iterator<Object[]> found = body.results(row, whileListed).iterator();
              return otherwise == null || found.hasNext()
                  ? found
                  : otherwise.results(row, whileListed).iterator();
            });
    if (!apply.writes()) {
      return each;
    }
    return new Operator(
        each.layout(),
        each.prefetch(),
        (rows, first, memory) ->
            new Buffered(
                () -> {
                  Rows whole = new Buffered(() -> Buffered.drain(rows, first, memory, meter));
                  return Buffered.drain(
                      each.opener().open(whole, first, memory), first, memory, meter);
                }));
  }

  private Operator union(List<QueryPlan> plans, RowLayout input, Line line) {
    List<Program> parts = plans.stream().map(plan -> nested(plan, input, line)).toList();
    return Operator.flatMap(
        input.with(plans.getFirst().columns()),
        Prefetch.all(Lists.transform(parts, Program::prefetch)),
        context.meter(),
        (row, whileListed, _) ->
            Iterators.concat(
                Iterators.transform(
                    parts.iterator(), part -> part.results(row, whileListed).iterator())));
  }
}
