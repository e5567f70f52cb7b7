package org.branchgraph.core.query.run;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.table.PropColumn;
import org.branchgraph.core.query.value.Meter;

/**
 * Adds one table's rows to their groups. Each row of a batch first gets a <em>slot</em>, which
 * holds its group's accumulators. If the keys' columns have few codes, the slot is their
 * combination, and its group is looked up only once. Otherwise it is the row's index in the batch.
 */
final class TableGrouping implements Harvest.Sink {
  private static final int COMBINED_CODES_MAX = 1 << 14;

  private final TableRows table;
  private final AggregationGroups groups;
  private final IntFunction<Object[]> keyReader;
  private final IntConsumer onFirstRow;
  private final Meter meter;
  private final List<PropColumn> keyColumns;
  private final boolean slotsAreCodes;
  private final int[] slots = new int[TableRun.BATCH_ROWS];
  private final AggregationGroups.Group[] groupOfSlot;

  /** By aggregate, and then by slot. */
  private final Aggregates.Accumulator[][] accumulators;

  private final List<Harvest.Sink> aggregates = new ArrayList<>();
  private int codesMet;

  /**
   * @param onFirstRow takes the first row of each new group
   */
  TableGrouping(
      TableRows table,
      AggregationGroups groups,
      List<Expr> keys,
      List<Expr.Call> calls,
      IntConsumer onFirstRow,
      Meter meter) {
    this.table = table;
    this.groups = groups;
    this.onFirstRow = onFirstRow;
    this.meter = meter;
    keyReader = table.readerFor(keys);
    List<PropColumn> coded = table.codedColumnsOf(keys);
    keyColumns = coded == null ? List.of() : coded;
    long combinations =
        keyColumns.stream().mapToLong(PropColumn::codeCount).reduce(1, LongMath::saturatedMultiply);
    slotsAreCodes = coded != null && combinations <= COMBINED_CODES_MAX;
    groupOfSlot = new AggregationGroups.Group[slotsAreCodes ? (int) combinations : slots.length];
    meter.memory().add((long) Integer.BYTES * calls.size() * groupOfSlot.length);
    accumulators = new Aggregates.Accumulator[calls.size()][groupOfSlot.length];
    for (int i = 0; i < calls.size(); i++) {
      aggregates.add(sinkFor(i, calls.get(i)));
    }
  }

  @Override
  public void add(int[] rows, int count) {
    if (count > 0) {
      assignSlots(rows, count);
      aggregates.forEach(each -> each.add(rows, count));
    }
  }

  private boolean hasOneGroup() {
    return groupOfSlot.length == 1;
  }

  private void assignSlots(int[] rows, int count) {
    if (!slotsAreCodes) {
      for (int i = 0; i < count; i++) {
        slots[i] = i;
        fill(i, rows[i]);
      }
      return;
    }
    int differing = hasOneGroup() ? 1 : count;
    Arrays.fill(slots, 0, differing, 0);
    keyColumns.forEach(column -> column.appendCodes(rows, differing, slots));
    for (int i = 0; i < differing && codesMet < groupOfSlot.length; i++) {
      if (groupOfSlot[slots[i]] == null) {
        codesMet++;
        fill(slots[i], rows[i]);
      }
    }
  }

  private void fill(int slot, int row) {
    meter.tick(1);
    int known = groups.size();
    AggregationGroups.Group group = groups.of(keyReader.apply(row));
    if (groups.size() > known) {
      onFirstRow.accept(row);
    }
    groupOfSlot[slot] = group;
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i][slot] = group.accumulators[i];
    }
  }

  private Harvest.Sink sinkFor(int index, Expr.Call call) {
    Expr argument = call.arguments().getFirst();
    PropColumn numbers = table.numbersOf(argument);
    Aggregates.Accumulator kind = Aggregates.of(call).start().get();
    Aggregates.Accumulator[] bySlot = accumulators[index];
    if (kind instanceof Aggregates.Count && argument.equals(Expr.TRUE)) {
      return (_, count) -> countRows(bySlot, count);
    } else if (kind instanceof Aggregates.Count
        && table.columnOf(argument) instanceof PropColumn column) {
      return (rows, count) -> countValues(column, bySlot, rows, count);
    } else if (kind instanceof Aggregates.Sum && numbers != null) {
      return summing(numbers, bySlot);
    } else if (kind instanceof Aggregates.Collect && hasOneGroup() && table.isId(argument)) {
      return (rows, count) -> bySlot[0].merge(table.table.ids(rows, count), meter.memory(), meter);
    }
    IntFunction<Object[]> reader = table.readerFor(call.arguments());
    return (rows, count) -> {
      for (int i = 0; i < count; i++) {
        if (numbers == null
            || !(bySlot[slots[i]] instanceof Aggregates.Extreme extreme
                && extreme.beats(numbers.number(rows[i])))) {
          groupOfSlot[slots[i]].add(index, reader.apply(rows[i]));
        }
      }
    };
  }

  private void countRows(Aggregates.Accumulator[] counts, int count) {
    if (hasOneGroup()) {
      ((Aggregates.Count) counts[0]).addRows(count);
      return;
    }
    for (int i = 0; i < count; i++) {
      ((Aggregates.Count) counts[slots[i]]).addRows(1);
    }
  }

  private void countValues(
      PropColumn column, Aggregates.Accumulator[] counts, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      ((Aggregates.Count) counts[slots[i]]).addRows(column.isMissing(rows[i]) ? 0 : 1);
    }
  }

  private Harvest.Sink summing(PropColumn numbers, Aggregates.Accumulator[] sums) {
    double[] values = new double[TableRun.BATCH_ROWS];
    return (rows, count) -> {
      numbers.numbers(rows, count, values);
      if (numbers.areFloats(values, count)) {
        sumFloats(sums, values, count);
        return;
      }
      for (int i = 0; i < count; i++) {
        Aggregates.Sum sum = (Aggregates.Sum) sums[slots[i]];
        if (numbers.isInteger(rows[i])) {
          sum.addInteger((long) values[i]);
        } else if (!numbers.isMissing(rows[i])) {
          sum.addFloat(values[i]);
        }
      }
    };
  }

  private void sumFloats(Aggregates.Accumulator[] sums, double[] values, int count) {
    if (hasOneGroup()) {
      ((Aggregates.Sum) sums[0]).addFloats(values, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      ((Aggregates.Sum) sums[slots[i]]).addFloat(values[i]);
    }
  }
}
