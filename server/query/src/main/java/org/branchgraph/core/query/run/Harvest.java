package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.table.PropColumn;
import org.branchgraph.core.query.value.Meter;

/**
 * A fragment's ending. It feeds the same {@link Ranking} and {@link AggregationGroups} as the
 * gateway's operators do, and spares them the rows or formulas that a look at a column makes
 * needless.
 */
final class Harvest {

  /** Takes a batch of one table's rows. */
  interface Sink {
    void add(int[] rows, int count);

    /** False if no row of this {@linkplain PropColumn#BLOCK_ROWS block} can matter any more. */
    default boolean wants(int block) {
      return true;
    }

    /** Passes on what it has kept back. */
    default void flush() {}
  }

  private final Meter meter;
  private final List<Object[]> kept = new ArrayList<>();
  private final Function<TableRows, Sink> sinks;
  private final List<Sink> opened = new ArrayList<>();
  private Supplier<List<Object[]>> result = () -> kept;
  private Supplier<List<List<?>>> states = List::of;

  Harvest(Fragment.Ending ending, Context context, RowLayout layout) {
    meter = context.meter();
    BiFunction<List<Expr>, List<Expr.Call>, AggregationGroups> grouping =
        (keys, calls) ->
            new AggregationGroups(
                new AggregationGroups.Formulas(keys, calls, context, layout),
                meter.memory(),
                meter);
    switch (ending) {
      case Fragment.Each _ -> sinks = table -> rowByRow(row -> keep(table, row));
      case Fragment.Top top -> {
        long wanted =
            LongMath.saturatedAdd(
                Ordering.count(context.compile(top.skip(), RowLayout.EMPTY), "SKIP"),
                Ordering.count(context.compile(top.limit(), RowLayout.EMPTY), "LIMIT"));
        Ranking ranking = ranking(top, wanted, context, layout);
        sinks = table -> ranking(table, ranking, top.keys().getFirst(), wanted);
        result = () -> Lists.transform(ranking.finish(), Ranking.Entry::row);
      }
      case Fragment.Firsts(List<Expr> keys) -> {
        AggregationGroups groups = grouping.apply(keys, List.of());
        sinks =
            table ->
                new TableGrouping(table, groups, keys, List.of(), row -> keep(table, row), meter);
      }
      case Fragment.Totals totals -> {
        AggregationGroups groups = grouping.apply(totals.keys(), totals.aggregates());
        sinks =
            table ->
                new TableGrouping(
                    table, groups, totals.keys(), totals.aggregates(), _ -> {}, meter);
        states = groups::states;
      }
    }
  }

  Sink sinkFor(TableRows table) {
    opened.add(sinks.apply(table));
    return opened.getLast();
  }

  List<Object[]> rows() {
    opened.forEach(Sink::flush);
    return result.get();
  }

  List<List<?>> groups() {
    return states.get();
  }

  private static Sink rowByRow(IntConsumer taker) {
    return (rows, count) -> {
      for (int i = 0; i < count; i++) {
        taker.accept(rows[i]);
      }
    };
  }

  private void keep(TableRows table, int row) {
    kept.add(table.whole(row));
    meter.memory().add(meter.weigh(Arrays.asList(kept.getLast())));
  }

  /** Ties go by hash, as they do after an ordinary scan. */
  private static Ranking ranking(Fragment.Top top, long wanted, Context context, RowLayout layout) {
    List<Clause.SortKey> order = new ArrayList<>(top.keys());
    order.add(new Clause.SortKey(TableRows.HASH, false));
    return new Ranking(
        order,
        context.compile(Lists.transform(order, Clause.SortKey::value), layout),
        wanted,
        context.meter().memory().part(),
        context.meter());
  }

  private static Sink ranking(TableRows table, Ranking ranking, Clause.SortKey first, long wanted) {
    IntConsumer rank = row -> ranking.add(table.whole(row));
    return wanted <= Shortlist.WANTED_MAX
            && table.numbersOf(first.value()) instanceof PropColumn numbers
        ? new Shortlist(numbers, first.descending(), (int) wanted, rank)
        : rowByRow(rank);
  }
}
