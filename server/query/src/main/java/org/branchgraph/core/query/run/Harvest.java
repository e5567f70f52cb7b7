package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
import org.branchgraph.core.query.table.PropColumn;
import org.branchgraph.core.query.value.Meter;

/**
 * A fragment's ending. It feeds the same {@link Ranking} and {@link AggregationGroups} as the
 * gateway's operators do, and spares them the rows or formulas that a look at a column makes
 * needless.
 */
final class Harvest {
  private static final int COMBINED_CODES_MAX = 1 << 14;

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
        sinks = table -> new Grouper(table, groups, keys, row -> keep(table, row))::assign;
      }
      case Fragment.Totals totals -> {
        AggregationGroups groups = grouping.apply(totals.keys(), totals.aggregates());
        sinks = table -> totalling(table, groups, totals);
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

  /** Finds each row's group. Rows whose columns have the same codes have the same keys. */
  private final class Grouper {
    /** The groups of the last batch. One may be listed several times. */
    final List<AggregationGroups.Group> met = new ArrayList<>();

    /** For each row of that batch, its group's place in that list. */
    final int[] places = new int[TableRun.BATCH_ROWS];

    /** How many rows have each place. */
    final int[] sizes = new int[TableRun.BATCH_ROWS];

    private final AggregationGroups groups;
    private final IntFunction<Object[]> reader;
    private final IntConsumer onFirstRow;
    private final List<PropColumn> coded;

    /** Empty if there are no codes, or too many. */
    private final AggregationGroups.Group[] byCode;

    /** Counted from 1, while a batch is being assigned. */
    private final char[] placeOfCode;

    private final IntArrayList codesMet = new IntArrayList();

    Grouper(TableRows table, AggregationGroups groups, List<Expr> keys, IntConsumer onFirstRow) {
      this.groups = groups;
      this.onFirstRow = onFirstRow;
      reader = table.readerFor(keys);
      List<PropColumn> columns = table.codedColumnsOf(keys);
      coded = columns == null ? List.of() : columns;
      long combinations = columns == null ? 0 : 1;
      for (PropColumn column : coded) {
        combinations = LongMath.saturatedMultiply(combinations, column.codeCount());
      }
      byCode =
          new AggregationGroups.Group[combinations > COMBINED_CODES_MAX ? 0 : (int) combinations];
      placeOfCode = new char[byCode.length];
    }

    void assign(int[] rows, int count) {
      met.clear();
      Arrays.fill(sizes, 0, count, byCode.length == 0 ? 1 : 0);
      if (byCode.length > 0) {
        assignByCode(rows, count);
        return;
      }
      for (int i = 0; i < count; i++) {
        places[i] = i;
        met.add(find(rows[i]));
      }
    }

    private void assignByCode(int[] rows, int count) {
      int[] codes = places;
      Arrays.fill(codes, 0, count, 0);
      coded.forEach(column -> column.appendCodes(rows, count, codes));
      for (int i = 0; i < count; i++) {
        int code = codes[i];
        if (placeOfCode[code] == 0) {
          meet(code, rows[i]);
        }
        places[i] = placeOfCode[code] - 1;
        sizes[places[i]]++;
      }
      codesMet.forEach(code -> placeOfCode[code] = 0);
      codesMet.clear();
    }

    private void meet(int code, int row) {
      if (byCode[code] == null) {
        byCode[code] = find(row);
      }
      met.add(byCode[code]);
      codesMet.add(code);
      placeOfCode[code] = (char) met.size();
    }

    private AggregationGroups.Group find(int row) {
      meter.tick(1);
      int known = groups.size();
      AggregationGroups.Group group = groups.of(reader.apply(row));
      if (groups.size() > known) {
        onFirstRow.accept(row);
      }
      return group;
    }
  }

  private Sink totalling(TableRows table, AggregationGroups groups, Fragment.Totals totals) {
    Grouper grouper = new Grouper(table, groups, totals.keys(), _ -> {});
    List<Sink> all = Lists.newArrayList((Sink) grouper::assign);
    for (int i = 0; i < totals.aggregates().size(); i++) {
      all.add(accumulating(table, grouper, i, totals.aggregates().get(i)));
    }
    return (rows, count) -> all.forEach(each -> each.add(rows, count));
  }

  private static Sink summing(PropColumn numbers, Grouper groups, int index) {
    double[] values = new double[TableRun.BATCH_ROWS];
    boolean onlyFloats = numbers.hasOnlyFloats();
    return (rows, count) -> {
      numbers.numbers(rows, count, values);
      Aggregates.Sum[] sums = new Aggregates.Sum[groups.met.size()];
      Arrays.setAll(sums, place -> (Aggregates.Sum) groups.met.get(place).accumulators[index]);
      for (int i = 0; i < count; i++) {
        Aggregates.Sum sum = sums[groups.places[i]];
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
    PropColumn column = table.columnOf(argument);
    PropColumn numbers = table.numbersOf(argument);
    Aggregates.Accumulator kind = Aggregates.of(call).start().get();
    if (kind instanceof Aggregates.Count && (column != null || argument.equals(Expr.TRUE))) {
      return (rows, count) -> {
        int[] sizes = Arrays.copyOf(groups.sizes, groups.met.size());
        for (int i = 0; column != null && i < count; i++) {
          sizes[groups.places[i]] -= column.isMissing(rows[i]) ? 1 : 0;
        }
        for (int place = 0; place < sizes.length; place++) {
          ((Aggregates.Count) groups.met.get(place).accumulators[index]).addRows(sizes[place]);
        }
      };
    } else if (kind instanceof Aggregates.Sum && numbers != null) {
      return summing(numbers, groups, index);
    }
    IntFunction<Object[]> reader = table.readerFor(call.arguments());
    return (rows, count) -> {
      for (int i = 0; i < count; i++) {
        AggregationGroups.Group group = groups.met.get(groups.places[i]);
        if (numbers == null
            || !(group.accumulators[index] instanceof Aggregates.Extreme extreme
                && extreme.beats(numbers.number(rows[i])))) {
          group.add(index, reader.apply(rows[i]));
        }
      }
    };
  }
}
