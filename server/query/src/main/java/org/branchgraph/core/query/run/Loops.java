package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.run.ExpressionCompiler.truth;
import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.run.ExpressionCompiler.Evaluator;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;

/** Compiles the expressions that have variables of their own. Those are added to the row. */
final class Loops {
  private final ExpressionCompiler outer;
  private final Context context;
  private final RowLayout layout;
  private final Meter meter;

  Loops(ExpressionCompiler outer, Context context, RowLayout layout) {
    this.outer = outer;
    this.context = context;
    this.layout = layout;
    meter = context.meter();
  }

  Evaluator let(Expr.Let let) {
    Evaluator value = outer.compile(let.value());
    ExpressionCompiler inner = new ExpressionCompiler(context, layout.with(let.variable()));
    Evaluator body = inner.compile(let.body());
    outer.adopt(inner);
    return row -> body.apply(Rows.append(row, value.apply(row)));
  }

  Evaluator comprehension(Expr.Comprehension loop) {
    ExpressionCompiler inner = new ExpressionCompiler(context, layout.with(loop.variable()));
    Evaluator condition = inner.compile(loop.condition());
    Evaluator result = inner.compile(loop.result());
    return overItems(
        loop.list(),
        inner,
        (_, rows) -> {
          List<Object> results = new ArrayList<>();
          while (rows.hasNext()) {
            Object[] row = rows.next();
            long mark = meter.scratch().bytes();
            Object value = truth(condition.apply(row)).equals(true) ? result.apply(row) : null;
            meter.scratch().shrinkTo(mark);
            if (value != null) {
              meter.allocate(meter.weigh(value));
              results.add(value);
            }
          }
          return results;
        });
  }

  Evaluator quantified(Expr.Quantified loop) {
    ExpressionCompiler inner = new ExpressionCompiler(context, layout.with(loop.variable()));
    Evaluator condition = inner.compile(loop.condition());
    Expr.Quantifier quantifier = loop.quantifier();
    Boolean sought = quantifier != Expr.Quantifier.ALL;
    int deciding = quantifier == Expr.Quantifier.SINGLE ? 2 : 1;
    return overItems(
        loop.list(),
        inner,
        (_, rows) -> {
          int found = 0;
          boolean unknown = false;
          long mark = meter.scratch().bytes();
          while (found < deciding && rows.hasNext()) {
            Object value = truth(condition.apply(rows.next()));
            meter.scratch().shrinkTo(mark);
            found += value.equals(sought) ? 1 : 0;
            unknown |= value == NULL;
          }
          boolean wantsOne =
              quantifier == Expr.Quantifier.ANY || quantifier == Expr.Quantifier.SINGLE;
          return unknown && found < deciding ? NULL : found == (wantsOne ? 1 : 0);
        });
  }

  Evaluator reduce(Expr.Reduce loop) {
    Evaluator initial = outer.compile(loop.initial());
    RowLayout withItem = layout.with(loop.variable());
    ExpressionCompiler inner = new ExpressionCompiler(context, withItem.with(loop.accumulator()));
    Evaluator step = inner.compile(loop.step());
    ExpressionCompiler ofItems = new ExpressionCompiler(context, withItem);
    ofItems.adopt(inner);
    return overItems(
        loop.list(),
        ofItems,
        (row, rows) -> {
          Object accumulated = initial.apply(row);
          long mark = meter.scratch().bytes();
          while (rows.hasNext()) {
            accumulated = step.apply(Rows.append(rows.next(), accumulated));
            meter.scratch().shrinkTo(mark);
            meter.allocate(meter.weigh(accumulated));
          }
          return accumulated;
        });
  }

  /** Gives the body a row for each item, and fetches what it will read of them in batches. */
  private Evaluator overItems(
      Expr list, ExpressionCompiler inner, BiFunction<Object[], Iterator<Object[]>, Object> body) {
    Evaluator items = outer.compile(list);
    Prefetch prefetch = inner.prefetchFrom(layout.width());
    outer.adopt(inner);
    return row -> {
      if (!(Signature.require(Signature.LIST, "IN", items.apply(row)) instanceof List<?> all)) {
        return NULL;
      }
      Iterator<? extends List<?>> batches = Lists.partition(all, Rows.BATCH_ROWS_MAX).iterator();
      Rows rows =
          () -> {
            List<?> next = batches.hasNext() ? batches.next() : List.of();
            List<Object[]> batch =
                next.stream().map(item -> Rows.append(row, (Object) item)).toList();
            meter.pass((long) Long.BYTES * (row.length + Long.BYTES) * batch.size());
            prefetch.forRows(batch);
            return batch;
          };
      return body.apply(row, rows.iterator());
    };
  }
}
