package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.table.Column;
import org.branchgraph.core.query.value.Meter;

/**
 * A fragment's ending. It feeds the same {@link Ranking} and {@link Groups} as the gateway's
 * operators do, and spares them the rows or formulas that a look at a column makes needless.
 */
final class Harvest {
  private static final int COMBINED_CODES_MAX = 1 << 14;

  /** Takes a batch of one table's rows. */
  interface Sink {
    void add(int[] rows, int count);

    /** False if no row of this {@linkplain Column#BLOCK_ROWS block} can matter any more. */
    default boolean wants(int block) {
      return true;
    }
  }

  private final Meter meter;
  private final List<Object[]> kept = new ArrayList<>();
  private final Function<TableRows, Sink> sinks;
  private Supplier<List<Object[]>> result = () -> kept;
  private Supplier<List<List<?>>> states = List::of;

  Harvest(Fragment.Ending ending, Context context, Layout layout) {
    meter = context.meter();
    BiFunction<List<Expr>, List<Expr.Call>, Groups> grouping =
        (keys, calls) ->
            new Groups(new Groups.Formulas(keys, calls, context, layout), meter.memory(), meter);
    switch (ending) {
      case Fragment.Each _ -> sinks = this::keeping;
      case Fragment.Top top -> {
        Ranking ranking = ranking(top, context, layout);
        sinks = table -> ranking(table, ranking, top.keys().getFirst());
        result = () -> Lists.transform(ranking.finish(), Ranking.Entry::row);
      }
      case Fragment.Firsts(List<Expr> keys) -> {
        Groups groups = grouping.apply(keys, List.of());
        sinks = table -> new Grouper(table, groups, keys, row -> keep(table, row))::assign;
      }
      case Fragment.Totals totals -> {
        Groups groups = grouping.apply(totals.keys(), totals.aggregates());
        sinks = table -> totalling(table, groups, totals);
        states = groups::states;
      }
    }
  }

  Sink sinkFor(TableRows table) {
    return sinks.apply(table);
  }

  List<Object[]> rows() {
    return result.get();
  }

  List<List<?>> groups() {
    return states.get();
  }

  private Sink keeping(TableRows table) {
    return (rows, count) -> {
      for (int i = 0; i < count; i++) {
        keep(table, rows[i]);
      }
    };
  }

  private void keep(TableRows table, int row) {
    kept.add(table.whole(row));
    meter.memory().add(meter.weigh(Arrays.asList(kept.getLast())));
  }

  /** Ties go by hash, as they do after an ordinary scan. */
  private static Ranking ranking(Fragment.Top top, Context context, Layout layout) {
    List<Clause.SortKey> order = new ArrayList<>(top.keys());
    order.add(new Clause.SortKey(TableRows.HASH, false));
    return new Ranking(
        order,
        context.compile(Lists.transform(order, Clause.SortKey::value), layout),
        LongMath.saturatedAdd(
            Ordering.count(context.compile(top.skip(), Layout.EMPTY), "SKIP"),
            Ordering.count(context.compile(top.limit(), Layout.EMPTY), "LIMIT")),
        context.meter().memory().part(),
        context.meter());
  }

  private static Sink ranking(TableRows table, Ranking ranking, Clause.SortKey first) {
    Column numbers = table.numbersOf(first.value());
    double sign = first.descending() ? -1 : 1;
    return new Sink() {
      @Override
      public void add(int[] rows, int count) {
        double cutoff = sign * ranking.cutoff();
        for (int i = 0; i < count; i++) {
          if (numbers == null || !(sign * numbers.number(rows[i]) > cutoff)) {
            ranking.add(table.whole(rows[i]));
            cutoff = sign * ranking.cutoff();
          }
        }
      }

      @Override
      public boolean wants(int block) {
        return numbers == null
            || !(first.descending()
                ? numbers.greatest(block) < ranking.cutoff()
                : numbers.least(block) > ranking.cutoff());
      }
    };
  }

  /** Finds each row's group. Rows whose columns have the same codes have the same keys. */
  private final class Grouper {
    final Groups.Group[] assigned = new Groups.Group[TableRun.BATCH_ROWS];
    private final int[] codes = new int[TableRun.BATCH_ROWS];
    private final Groups groups;
    private final IntFunction<Object[]> reader;
    private final IntConsumer onFirstRow;
    private final List<Column> coded;

    /** Empty if there are no codes, or too many. */
    private final Groups.Group[] byCode;

    Grouper(TableRows table, Groups groups, List<Expr> keys, IntConsumer onFirstRow) {
      this.groups = groups;
      this.onFirstRow = onFirstRow;
      reader = table.readerFor(keys);
      List<Column> columns = table.codedColumnsOf(keys);
      coded = columns == null ? List.of() : columns;
      long combinations = columns == null ? 0 : 1;
      for (Column column : coded) {
        combinations = LongMath.saturatedMultiply(combinations, column.codeCount());
      }
      byCode = new Groups.Group[combinations > COMBINED_CODES_MAX ? 0 : (int) combinations];
    }

    void assign(int[] rows, int count) {
      if (byCode.length == 0) {
        for (int i = 0; i < count; i++) {
          assigned[i] = find(rows[i]);
        }
        return;
      }
      Arrays.fill(codes, 0, count, 0);
      for (Column column : coded) {
        for (int i = 0; i < count; i++) {
          codes[i] = codes[i] * column.codeCount() + column.code(rows[i]);
        }
      }
      for (int i = 0; i < count; i++) {
        if (byCode[codes[i]] == null) {
          byCode[codes[i]] = find(rows[i]);
        }
      }
    }

    /** Of the row at this place in the last batch. */
    Groups.Group at(int index) {
      return byCode.length == 0 ? assigned[index] : byCode[codes[index]];
    }

    private Groups.Group find(int row) {
      meter.tick(1);
      int known = groups.size();
      Groups.Group group = groups.of(reader.apply(row));
      if (groups.size() > known) {
        onFirstRow.accept(row);
      }
      return group;
    }
  }

  private Sink totalling(TableRows table, Groups groups, Fragment.Totals totals) {
    Grouper grouper = new Grouper(table, groups, totals.keys(), _ -> {});
    List<Sink> all = Lists.newArrayList((Sink) grouper::assign);
    for (int i = 0; i < totals.aggregates().size(); i++) {
      all.add(accumulating(table, grouper, i, totals.aggregates().get(i)));
    }
    return (rows, count) -> all.forEach(each -> each.add(rows, count));
  }

  private static Sink summing(Column numbers, Grouper groups, int index) {
    double[] values = new double[TableRun.BATCH_ROWS];
    boolean onlyFloats = numbers.hasOnlyFloats();
    return (rows, count) -> {
      numbers.numbers(rows, count, values);
      for (int i = 0; i < count; i++) {
        Aggregates.Sum sum = (Aggregates.Sum) groups.at(i).accumulators[index];
        if (onlyFloats || !(numbers.isInteger(rows[i]) || numbers.isMissing(rows[i]))) {
          sum.addFloat(values[i]);
        } else if (numbers.isInteger(rows[i])) {
          sum.addInteger((long) values[i]);
        }
      }
    };
  }

  private static Sink accumulating(TableRows table, Grouper groups, int index, Expr.Call call) {
    Expr argument = call.arguments().getFirst();
    Column column = table.columnOf(argument);
    Column numbers = table.numbersOf(argument);
    Aggregates.Accumulator kind = Aggregates.of(call).start().get();
    if (kind instanceof Aggregates.Count && (column != null || argument.equals(Expr.TRUE))) {
      return (rows, count) -> {
        for (int i = 0; i < count; i++) {
          if (column == null || !column.isMissing(rows[i])) {
            ((Aggregates.Count) groups.at(i).accumulators[index]).addOne();
          }
        }
      };
    } else if (kind instanceof Aggregates.Sum && numbers != null) {
      return summing(numbers, groups, index);
    }
    IntFunction<Object[]> reader = table.readerFor(call.arguments());
    return (rows, count) -> {
      for (int i = 0; i < count; i++) {
        if (numbers == null
            || !(groups.at(i).accumulators[index] instanceof Aggregates.Extreme extreme
                && extreme.beats(numbers.number(rows[i])))) {
          groups.at(i).add(index, reader.apply(rows[i]));
        }
      }
    };
  }
}
