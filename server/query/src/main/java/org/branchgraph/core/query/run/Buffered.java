package org.branchgraph.core.query.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Rows that are all made at the first request, and let go of as they are given. */
final class Buffered implements Rows {
  private final Supplier<Collection<Object[]>> work;
  private @Nullable Deque<Object[]> left;

  Buffered(Supplier<Collection<Object[]>> work) {
    this.work = work;
  }

  /** Takes all the rows, and pays for what they have beyond the row that their plan began with. */
  static List<Object[]> drain(Rows input, Object[] first, QueryMemory memory, Meter meter) {
    List<Object[]> all = new ArrayList<>();
    for (List<Object[]> batch = input.next(); !batch.isEmpty(); batch = input.next()) {
      // Rows often share a long list, such as the one that they were unwound from.
      for (Object[] row : batch) {
        memory.add(weigh(row, all.isEmpty() ? first : all.getLast(), meter));
        all.add(row);
      }
    }
    return all;
  }

  /** What a row takes beyond the one before it. */
  static long weigh(Object[] row, Object[] previous, Meter meter) {
    long bytes = Meter.OBJECT_BYTES + (long) Long.BYTES * row.length;
    for (int i = 0; i < row.length; i++) {
      bytes += i < previous.length && row[i] == previous[i] ? 0 : meter.weigh(row[i]);
    }
    meter.pass(Long.BYTES * (long) row.length);
    return bytes;
  }

  @Override
  public List<Object[]> next() {
    if (left == null) {
      left = new ArrayDeque<>(work.get());
    }
    List<Object[]> batch = new ArrayList<>();
    while (batch.size() < BATCH_ROWS_MAX && !left.isEmpty()) {
      batch.add(left.remove());
    }
    return batch;
  }
}
