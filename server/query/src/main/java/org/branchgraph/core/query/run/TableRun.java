package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.table.EntityTable;
import org.branchgraph.core.query.table.PropColumn;
import org.branchgraph.core.query.value.Meter;

/** One run of a fragment over rows of tables. It reads nothing else, so any thread may run it. */
public final class TableRun {
  public static final int BATCH_ROWS = 1024;

  /** Of the rows that sieves pass over without a formula. */
  private static final int ROWS_PER_TICK = 32;

  private final Fragment fragment;
  private final Meter meter;
  private final Context context;
  private final List<Formula> conditions;
  private final Harvest harvest;
  private final List<String> undecided = new ArrayList<>();

  /** The fragment has literals in place of its parameters. */
  public TableRun(Fragment fragment, Meter meter) {
    this.fragment = fragment;
    this.meter = meter;
    context = Context.detached(meter);
    RowLayout layout = TableRows.layout(fragment.leaves());
    conditions = context.compile(fragment.conditions(), layout);
    harvest = new Harvest(fragment.ending(), context, layout);
  }

  /** The way in for one table's rows. */
  public final class Input {
    private final TableRows rows;
    private final List<Sieve> sieves = new ArrayList<>();
    private final Harvest.Sink sink;

    /**
     * @param reserved rows that are left undecided, unless a quick test rules them out. If there
     *     are any, batches must ascend.
     */
    public Input(EntityTable table, BitSet reserved) {
      rows = new TableRows(table, fragment.leaves(), meter);
      sink = harvest.sinkFor(rows);
      List<Sieve> slow = new ArrayList<>();
      for (int i = 0; i < conditions.size(); i++) {
        Formula formula = conditions.get(i);
        Expr condition = fragment.conditions().get(i);
        IntFunction<Object[]> reader = rows.readerFor(List.of(condition));
        IntPredicate holds = row -> formula.holds(reader.apply(row));
        if (Sieve.quick(withLiterals(condition), holds, rows) instanceof Sieve quick) {
          sieves.add(quick);
        } else {
          slow.add(Sieve.rowByRow(holds));
        }
      }
      List<PropColumn> incomplete = rows.incompleteColumns();
      if (!incomplete.isEmpty() || !reserved.isEmpty()) {
        sieves.add((batch, count) -> setAside(batch, count, reserved, incomplete));
      }
      sieves.addAll(slow);
    }

    private int setAside(int[] batch, int count, BitSet reserved, List<PropColumn> incomplete) {
      if (count == 0
          || (incomplete.isEmpty() && reserved.get(batch[0], batch[count - 1] + 1).isEmpty())) {
        return count;
      }
      int left = 0;
      for (int i = 0; i < count; i++) {
        int row = batch[i];
        if (reserved.get(row)
            || (!incomplete.isEmpty() && Iterables.any(incomplete, it -> it.isLeftOut(row)))) {
          leaveUndecided(rows.table.id(row).toStringUtf8());
        } else {
          batch[left++] = row;
        }
      }
      return left;
    }

    /** Moves the rows that pass the conditions to the front, and returns how many they are. */
    public int narrow(int[] batch, int count) {
      meter.tick(1 + (long) count * (1 + sieves.size()) / ROWS_PER_TICK);
      int left = count;
      for (Sieve sieve : sieves) {
        left = sieve.narrow(batch, left);
      }
      return left;
    }

    /** False if no row of this {@linkplain PropColumn#BLOCK_ROWS block} can matter any more. */
    public boolean wants(int block) {
      return sink.wants(block);
    }

    /** Takes up to {@link #BATCH_ROWS} rows, and overwrites the array. */
    public void add(int[] batch, int count) {
      sink.add(batch, narrow(batch, count));
    }
  }

  /** In place of operands such as {@code -$depth}, so that a sieve can see them. */
  private Expr withLiterals(Expr expr) {
    if (VariableNames.in(expr).isEmpty()) {
      return new Expr.Literal(context.compile(expr, RowLayout.EMPTY).on(new Object[0]), expr.at());
    }
    return expr instanceof Expr.Call call && Sieve.COMPARISONS.contains(call.name())
        ? new Expr.Call(
            call.name(),
            false,
            call.arguments().stream().map(this::withLiterals).toList(),
            call.at())
        : expr;
  }

  public boolean hasUndecided() {
    return !undecided.isEmpty();
  }

  public void leaveUndecided(String id) {
    meter.memory().add(meter.weigh(id));
    undecided.add(id);
  }

  /**
   * @param byHash whether the rows come in the order of an ordinary scan, and not as they were
   *     added
   */
  public FragmentResult finish(boolean byHash) {
    int leaves = fragment.leaves().size();
    List<Object[]> found = new ArrayList<>(harvest.rows());
    if (byHash) {
      found.sort(Comparator.comparingLong(row -> (Long) row[leaves]));
    }
    return new FragmentResult(
        found.stream()
            .<List<?>>map(row -> Lists.asList(row[leaves + 1], Arrays.copyOf(row, leaves)))
            .toList(),
        undecided,
        harvest.groups());
  }
}
