package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Builtin;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.function.GraphFunctions;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.plan.QueryPlanner;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;

/** Turns an expression into a function of a row, and notes what that will read. */
final class ExpressionCompiler {
  /** The values that it builds stay in the meter's scratch memory until a caller shrinks that. */
  interface Evaluator extends Function<Object[], Object> {}

  private final Context context;
  private final Meter meter;
  private final RowLayout layout;

  /** The columns whose nodes it reads. Those of loops' variables lie beyond the layout. */
  private final Set<Integer> bodies = new TreeSet<>();

  private final List<Prefetch> subqueries = new ArrayList<>();

  ExpressionCompiler(Context context, RowLayout layout) {
    this.context = context;
    this.layout = layout;
    meter = context.meter();
  }

  Formula formula(Expr expr) {
    Evaluator evaluator = compile(expr);
    return new Formula(
        evaluator,
        prefetchFrom(0),
        meter,
        expr.at(),
        expr instanceof Expr.Parameter || layout.find(expr) >= 0);
  }

  /** For what has been compiled so far: its subqueries, and the nodes from this column on. */
  Prefetch prefetchFrom(int slot) {
    List<Prefetch> all = new ArrayList<>(subqueries);
    bodies.stream().filter(each -> each >= slot).forEach(each -> all.add(context.bodiesAt(each)));
    return all.isEmpty() ? Prefetch.NONE : Prefetch.all(all);
  }

  Evaluator compile(Expr expr) {
    int slot = expr instanceof Expr.Literal ? -1 : layout.find(expr);
    if (slot >= 0) {
      return row -> row[slot];
    }
    Evaluator evaluator = build(expr);
    return row -> {
      meter.tick(1);
      try {
        return evaluator.apply(row);
      } catch (QueryError error) {
        throw error.at(expr.at());
      }
    };
  }

  private Evaluator build(Expr expr) {
    return switch (expr) {
      case Expr.Literal it -> _ -> it.value();
      case Expr.Parameter it -> {
        Object value = context.parameter(it);
        yield _ -> value;
      }
      case Expr.Variable it -> throw RowLayout.unknown(it.name()).at(it.at());
      case Expr.Property it -> {
        Evaluator subject =
            it.key().equals(Elements.ID) ? compile(it.subject()) : withBody(it.subject());
        yield row -> GraphFunctions.prop(subject.apply(row), it.key(), context.graph());
      }
      case Expr.Call it -> call(it);
      case Expr.Junction it -> junction(it.all(), compileAll(it.operands()));
      case Expr.ListOf it -> {
        List<Evaluator> items = compileAll(it.items());
        yield row -> values(items, row);
      }
      case Expr.MapOf it -> map(it.keys(), compileAll(it.values()));
      case Expr.Case it ->
          choice(compileAll(it.conditions()), compileAll(it.results()), compile(it.otherwise()));
      case Expr.HasLabels it -> labels(it.labels(), withBody(it.subject()));
      case Expr.Let it -> new Loops(this, context, layout).let(it);
      case Expr.Comprehension it -> new Loops(this, context, layout).comprehension(it);
      case Expr.Quantified it -> new Loops(this, context, layout).quantified(it);
      case Expr.Reduce it -> new Loops(this, context, layout).reduce(it);
      case Expr.Subquery it -> subquery(it);
    };
  }

  /** Takes over what an inner scope reads of this one's columns. */
  void adopt(ExpressionCompiler inner) {
    inner.bodies.stream().filter(slot -> slot < layout.width()).forEach(bodies::add);
  }

  private List<Evaluator> compileAll(List<Expr> exprs) {
    List<Evaluator> all = new ArrayList<>();
    for (Expr expr : exprs) {
      all.add(compile(expr));
    }
    return all;
  }

  private Evaluator withBody(Expr subject) {
    noteBody(subject);
    return compile(subject);
  }

  private void noteBody(Expr subject) {
    if (layout.find(subject) >= 0) {
      bodies.add(layout.find(subject));
    }
  }

  private static List<Object> values(List<Evaluator> evaluators, Object[] row) {
    Object[] values = new Object[evaluators.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = evaluators.get(i).apply(row);
    }
    return Arrays.asList(values);
  }

  private Evaluator call(Expr.Call call) {
    Builtin function = Functions.of(call);
    if (function.readsBody()) {
      noteBody(call.arguments().getFirst());
    }
    List<Evaluator> arguments = compileAll(call.arguments());
    if (call.name().equals("in")) {
      InPredicate membership =
          new InPredicate(operands -> function.apply(operands, context.environment()), meter);
      return row -> membership.test(values(arguments, row));
    } else if (call.name().equals("coalesce")) {
      return row ->
          arguments.stream()
              .map(each -> each.apply(row))
              .filter(value -> value != NULL)
              .findFirst()
              .orElse(NULL);
    }
    return row -> function.apply(values(arguments, row), context.environment());
  }

  static Object truth(Object value) {
    return Signature.require(Signature.BOOLEAN, "a condition", value);
  }

  private static Evaluator junction(boolean all, List<Evaluator> operands) {
    return row -> {
      Object result = all;
      for (Evaluator operand : operands) {
        Object value = truth(operand.apply(row));
        if (value.equals(!all)) {
          return value;
        }
        result = value == NULL ? NULL : result;
      }
      return result;
    };
  }

  private static Evaluator map(List<String> keys, List<Evaluator> values) {
    return row -> {
      Map<String, Object> map = new LinkedHashMap<>();
      for (int i = 0; i < keys.size(); i++) {
        map.put(keys.get(i), values.get(i).apply(row));
      }
      return map;
    };
  }

  private static Evaluator choice(
      List<Evaluator> conditions, List<Evaluator> results, Evaluator otherwise) {
    return row -> {
      for (int i = 0; i < conditions.size(); i++) {
        if (truth(conditions.get(i).apply(row)).equals(true)) {
          return results.get(i).apply(row);
        }
      }
      return otherwise.apply(row);
    };
  }

  /** A node that the query has deleted matches no pattern. */
  private Evaluator labels(Labels labels, Evaluator subject) {
    return row ->
        switch (Signature.require(Signature.ELEMENT, "a test of labels", subject.apply(row))) {
          case NodeValue node ->
              context.graph().body(node) instanceof NodeBody body && labels.matches(body.type());
          case Relationship link -> labels.matches(link.type());
          default -> NULL;
        };
  }

  private Evaluator subquery(Expr.Subquery subquery) {
    boolean outer = context.wantsOneRow;
    context.wantsOneRow = subquery.use() == Expr.Use.EXISTS || subquery.use() == Expr.Use.PATTERN;
    Program program =
        new Program(
            QueryPlanner.plan(subquery, layout.variables(), context.indexes()),
            layout.onlyVariables(),
            context);
    context.wantsOneRow = outer;
    subqueries.add(program.prefetch());
    return row -> {
      QueryMemory memory = meter.memory().part();
      Iterator<Object[]> rows = program.open(row, memory).iterator();
      Object result =
          switch (subquery.use()) {
            case EXISTS, PATTERN -> rows.hasNext();
            case COUNT -> Streams.stream(rows).count();
            case COLLECT -> collect(rows, program.columns()[0]);
          };
      memory.clear();
      return result;
    };
  }

  private List<Object> collect(Iterator<Object[]> rows, int slot) {
    List<Object> items = new ArrayList<>();
    while (rows.hasNext()) {
      items.add(rows.next()[slot]);
      meter.allocate(meter.weigh(items.getLast()));
    }
    return items;
  }
}
