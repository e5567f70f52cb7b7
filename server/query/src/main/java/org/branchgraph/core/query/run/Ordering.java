package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.value.QueryMemory;

/** The operators that sort rows, and that keep only the first. */
record Ordering(Context context, RowLayout input) {

  Operator order(Step.Order order) {
    List<Formula> keys =
        context.compile(Lists.transform(order.keys(), Clause.SortKey::value), input);
    Formula skip = order.skip() == null ? null : context.compile(order.skip(), RowLayout.EMPTY);
    Formula limit = order.limit() == null ? null : context.compile(order.limit(), RowLayout.EMPTY);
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
                              sort(rows, keys, order.keys(), to, memory.part()),
                              Ranking.Entry::row));
          return new Slice(sorted, from, to, order.afterWrites());
        });
  }

  static long count(Formula formula, String keyword) {
    if (formula.on(new Object[0], Signature.INTEGER, keyword) instanceof Long count && count >= 0) {
      return count;
    }
    throw formula.at().error(keyword + " takes an integer that is not negative");
  }

  private List<Ranking.Entry> sort(
      Rows rows, List<Formula> keys, List<Clause.SortKey> order, long wanted, QueryMemory memory) {
    Ranking ranking = new Ranking(order, keys, wanted, memory, context.meter());
    for (List<Object[]> batch = rows.next(); !batch.isEmpty(); batch = rows.next()) {
      Prefetch.all(keys).forRows(batch);
      batch.forEach(ranking::add);
    }
    return ranking.finish();
  }

  /** All of its rows have the same ends. */
  Operator shortest(Step.Shortest shortest) {
    List<Formula> length = List.of(context.compile(shortest.length(), input));
    List<Clause.SortKey> order = List.of(new Clause.SortKey(shortest.length(), false));
    long wanted = shortest.groups() ? Long.MAX_VALUE : shortest.count();
    return new Operator(
        input,
        Prefetch.NONE,
        (rows, _, memory) ->
            new Buffered(
                () -> {
                  List<Object[]> kept = new ArrayList<>();
                  Set<Object> lengths = new HashSet<>();
                  for (Ranking.Entry entry : sort(rows, length, order, wanted, memory.part())) {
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
