package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Memory;
import org.branchgraph.core.query.value.Meter;

/** The operators that sort rows, and that keep only the first. */
record Ordering(Context context, Layout input) {
  private record Entry(Object[] keys, Object[] row, long bytes) {}

  Operator order(Step.Order order) {
    List<Formula> keys =
        context.compile(Lists.transform(order.keys(), Clause.SortKey::value), input);
    Formula skip = order.skip() == null ? null : context.compile(order.skip(), Layout.EMPTY);
    Formula limit = order.limit() == null ? null : context.compile(order.limit(), Layout.EMPTY);
    return new Operator(
        input,
        Prefetch.all(keys),
        (rows, _, memory) -> {
          long from = skip == null ? 0 : count(skip, "SKIP");
          long to =
              limit == null ? Long.MAX_VALUE : LongMath.saturatedAdd(from, count(limit, "LIMIT"));
          Rows sorted =
              keys.isEmpty()
                  ? rows
                  : new Buffered(
                      () ->
                          Lists.transform(
                              sort(rows, keys, comparator(order.keys()), to, memory.part()),
                              Entry::row));
          return new Slice(sorted, from, to, order.afterWrites());
        });
  }

  private static long count(Formula formula, String keyword) {
    if (formula.on(new Object[0], Signature.INTEGER, keyword) instanceof Long count && count >= 0) {
      return count;
    }
    throw formula.at().error(keyword + " takes an integer that is not negative");
  }

  private Comparator<Entry> comparator(List<Clause.SortKey> keys) {
    return (left, right) -> {
      for (int i = 0; i < keys.size(); i++) {
        int sign = Comparisons.order(left.keys()[i], right.keys()[i], context.meter());
        if (sign != 0) {
          return keys.get(i).descending() ? -sign : sign;
        }
      }
      return 0;
    };
  }

  /** Stable. It holds about twice as many rows as are wanted, and one batch. */
  private List<Entry> sort(
      Rows rows, List<Formula> keys, Comparator<Entry> order, long wanted, Memory memory) {
    List<Entry> entries = new ArrayList<>();
    Entry worstKept = null;
    for (List<Object[]> batch = rows.next(); !batch.isEmpty(); batch = rows.next()) {
      Prefetch.all(keys).forRows(batch);
      for (Object[] row : batch) {
        long before = memory.bytes();
        Object[] values = Formula.keptIn(memory, row, keys);
        if (worstKept != null && order.compare(new Entry(values, row, 0), worstKept) >= 0) {
          memory.shrinkTo(before);
          continue;
        }
        // Without a limit no row leaves, so each may share with the one before it.
        Object[] previous =
            wanted < Long.MAX_VALUE || entries.isEmpty() ? new Object[0] : entries.getLast().row();
        memory.add(Meter.ENTRY_BYTES + Buffered.weigh(row, previous, context.meter()));
        entries.add(new Entry(values, row, memory.bytes() - before));
      }
      if (entries.size() / 2 > wanted) {
        entries.sort(order);
        while (entries.size() > wanted) {
          memory.add(-entries.removeLast().bytes());
        }
        worstKept = entries.isEmpty() ? null : entries.getLast();
      }
    }
    entries.sort(order);
    return entries;
  }

  /** All of its rows have the same ends. */
  Operator shortest(Step.Shortest shortest) {
    List<Formula> length = List.of(context.compile(shortest.length(), input));
    Comparator<Entry> order = comparator(List.of(new Clause.SortKey(shortest.length(), false)));
    long wanted = shortest.groups() ? Long.MAX_VALUE : shortest.count();
    return new Operator(
        input,
        Prefetch.NONE,
        (rows, _, memory) ->
            new Buffered(
                () -> {
                  List<Object[]> kept = new ArrayList<>();
                  Set<Object> lengths = new HashSet<>();
                  for (Entry entry : sort(rows, length, order, wanted, memory.part())) {
                    lengths.add(entry.keys()[0]);
                    if (kept.size() < wanted && lengths.size() <= shortest.count()) {
                      kept.add(entry.row());
                    }
                  }
                  return kept;
                }));
  }

  /** The rows from one position to another. */
  private static final class Slice implements Rows {
    private final Rows input;
    private final long from;
    private final long to;
    private boolean mustFinish;
    private long position;

    Slice(Rows input, long from, long to, boolean mustFinish) {
      this.input = input;
      this.from = from;
      this.to = to;
      this.mustFinish = mustFinish;
    }

    @Override
    public List<Object[]> next() {
      // Writes are all made when their first row is asked for.
      while (position < to || mustFinish) {
        mustFinish = false;
        List<Object[]> batch = input.next();
        List<Object[]> wanted =
            batch.subList(
                Math.clamp(from - position, 0, batch.size()),
                Math.clamp(to - position, 0, batch.size()));
        position += batch.size();
        if (batch.isEmpty() || !wanted.isEmpty()) {
          return wanted;
        }
      }
      return List.of();
    }
  }
}
