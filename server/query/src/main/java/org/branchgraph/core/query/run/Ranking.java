package org.branchgraph.core.query.run;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Sorts rows, and keeps the first. It is stable, and holds about twice as many as are wanted. */
final class Ranking {
  record Entry(Object[] keys, Object[] row, long bytes) {}

  private final List<Clause.SortKey> order;
  private final List<Formula> keys;
  private final long wanted;
  private final QueryMemory memory;
  private final Meter meter;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable Entry worstKept;

  Ranking(
      List<Clause.SortKey> order,
      List<Formula> keys,
      long wanted,
      QueryMemory memory,
      Meter meter) {
    this.order = order;
    this.keys = keys;
    this.wanted = wanted;
    this.memory = memory;
    this.meter = meter;
  }

  void add(Object[] row) {
    long before = memory.bytes();
    Object[] values = Formula.keptIn(memory, row, keys);
    if (worstKept != null && compare(new Entry(values, row, 0), worstKept) >= 0) {
      memory.shrinkTo(before);
      return;
    }
    // Without a limit no row leaves, so each may share with the one before it.
    Object[] previous =
        wanted < Long.MAX_VALUE || entries.isEmpty() ? new Object[0] : entries.getLast().row();
    memory.add(Meter.ENTRY_BYTES + Buffered.weigh(row, previous, meter));
    entries.add(new Entry(values, row, memory.bytes() - before));
    if (entries.size() / 2 > wanted) {
      worstKept = finish().isEmpty() ? null : entries.getLast();
    }
  }

  /** No row is wanted any more whose first key is a number that sorts after this. NaN if any is. */
  double cutoff() {
    return worstKept != null && worstKept.keys()[0] instanceof Number number
        ? number.doubleValue()
        : Double.NaN;
  }

  List<Entry> finish() {
    entries.sort(this::compare);
    while (entries.size() > wanted) {
      memory.add(-entries.removeLast().bytes());
    }
    return entries;
  }

  private int compare(Entry left, Entry right) {
    for (int i = 0; i < order.size(); i++) {
      int sign = Comparisons.order(left.keys()[i], right.keys()[i], meter);
      if (sign != 0) {
        return order.get(i).descending() ? -sign : sign;
      }
    }
    return 0;
  }
}
