package org.branchgraph.core.query.run;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.PlainColumns;
import org.branchgraph.core.query.plan.Pushdown;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Adds batches of columns to the groups of an aggregation that follows a scan. Branches mostly have
 * the same entities in the same order, so it guesses each row's group from the branch before.
 */
final class ColumnGrouping {
  private static final int GUESS_BYTES = 64;
  private static final int ROWS_PER_TICK = 2;

  private final PropScan scan;
  private final List<Expr> leaves;
  private final Meter meter;
  private final List<Formula> conditions;
  private final List<Formula> keys;
  private final List<List<Formula>> arguments = new ArrayList<>();

  /** For each leaf, its column in a batch, or -1 if the type determines it. */
  private final int[] columnOf;

  private final int[] conditionLeaves;
  private final int[] keyLeaves;
  private final int[] keyColumns;
  private final List<int[]> argumentLeaves = new ArrayList<>();

  /** For each aggregate, the column that is its only varying argument, or -1. */
  private final int[] plainColumns;

  private final boolean keysNameBranch;
  private final boolean keepsMuch;
  private final boolean hasOneRowInEachBranch;
  private final int branchCount;

  // The groups in the order in which they were met, and what their first rows had in the keys'
  // columns.
  private final List<AggregationGroups.Group> met = new ArrayList<>();
  private final List<Aggregates.Accumulator> accumulators = new ArrayList<>();
  private byte[] metCells = {};
  private final IntArrayList metStarts = IntArrayList.of(0);
  private final Object2IntMap<AggregationGroups.Group> places = new Object2IntOpenHashMap<>();

  /** The place among those of the next row's group, most likely. */
  private int guess;

  private String lastBranch = "";

  /** Null unless the steps are a scan of one type, and an aggregation of its nodes' leaves. */
  static @Nullable ColumnGrouping of(List<Step> steps, int branchCount, Context context) {
    if (!(steps.getFirst() instanceof Step.Scan first
        && PlainColumns.typeOf(first) instanceof String type)) {
      return null;
    }
    Pushdown plan =
        Pushdown.of(first.node(), type, new QueryPlan(steps.subList(1, steps.size()), List.of()));
    return plan.totals() instanceof Step.Aggregate step
            && step.aggregates().stream().noneMatch(Expr.Call::distinct)
            && plan.fragment().ending() instanceof Fragment.Totals totals
        ? new ColumnGrouping(type, plan.fragment(), totals, branchCount, context)
        : null;
  }

  private ColumnGrouping(
      String type, Fragment fragment, Fragment.Totals totals, int branchCount, Context context) {
    this.branchCount = branchCount;
    leaves = fragment.leaves();
    PlainColumns plain = PlainColumns.of(type, leaves);
    scan = plain.scan();
    columnOf = Ints.toArray(plain.places());
    meter = context.meter();
    RowLayout layout = RowLayout.EMPTY.withComputed(leaves).withComputed(List.of(Expr.BRANCH));
    List<Expr> tests =
        fragment.conditions().stream()
            .filter(
                it ->
                    !(it instanceof Expr.HasLabels test
                        && leaves.contains(it)
                        && test.labels().matches(type)))
            .toList();
    conditions = context.compile(tests, layout);
    conditionLeaves = leavesIn(tests);
    keys = context.compile(totals.keys(), layout);
    keyLeaves = leavesIn(totals.keys());
    keyColumns = IntStream.of(keyLeaves).map(leaf -> columnOf[leaf]).toArray();
    keysNameBranch = totals.keys().stream().anyMatch(key -> key.contains(Expr.BRANCH::equals));
    for (Expr.Call call : totals.aggregates()) {
      arguments.add(context.compile(call.arguments(), layout));
      argumentLeaves.add(leavesIn(call.arguments()));
    }
    plainColumns = totals.aggregates().stream().mapToInt(this::plainColumn).toArray();
    hasOneRowInEachBranch =
        tests.isEmpty()
            && totals.keys().size() == 1
            && leaves.contains(totals.keys().getFirst())
            && Arrays.equals(keyColumns, new int[] {0});
    keepsMuch =
        IntStream.of(keyColumns).anyMatch(column -> column == 0)
            || totals.aggregates().stream().anyMatch(call -> call.name().startsWith("percentile"));
  }

  private int[] leavesIn(List<Expr> exprs) {
    return IntStream.range(0, leaves.size())
        .filter(
            leaf ->
                columnOf[leaf] >= 0
                    && exprs.stream().anyMatch(expr -> expr.contains(leaves.get(leaf)::equals)))
        .toArray();
  }

  private int plainColumn(Expr.Call call) {
    int leaf = leaves.indexOf(call.arguments().getFirst());
    boolean othersAreFixed =
        call.arguments().stream()
            .skip(1)
            .allMatch(it -> it instanceof Expr.Literal || it instanceof Expr.Parameter);
    return leaf >= 0 && othersAreFixed ? columnOf[leaf] : -1;
  }

  PropScan scan() {
    return scan;
  }

  /** Whether a branch's totals would be as large as its columns. */
  boolean keepsMuch() {
    return keepsMuch;
  }

  void add(String branch, CellBatch batch, AggregationGroups groups, QueryMemory memory) {
    CellsReader[] columns =
        batch.getColumnsList().stream().map(CellsReader::new).toArray(CellsReader[]::new);
    Object[] row = new Object[leaves.size() + 1];
    for (int leaf = 0; leaf < leaves.size(); leaf++) {
      row[leaf] =
          leaves.get(leaf) instanceof Expr.HasLabels test
              ? test.labels().matches(scan.getType())
              : List.of(scan.getType());
    }
    row[leaves.size()] = branch;
    if (keysNameBranch && !branch.equals(lastBranch)) {
      memory.add(-(long) GUESS_BYTES * met.size() - 2L * metStarts.getInt(met.size()));
      met.clear();
      accumulators.clear();
      metStarts.size(1);
      places.clear();
    }
    lastBranch = branch;
    int[] rowPlaces = new int[columns[0].size()];
    for (int at = 0; at < rowPlaces.length; at++) {
      meter.tick(at % ROWS_PER_TICK);
      boolean counts = conditions.isEmpty() || passes(columns, at, row);
      rowPlaces[at] = counts ? placeOf(columns, at, row, groups, memory) : -1;
    }
    for (int i = 0; i < plainColumns.length; i++) {
      for (int from = 0; from < rowPlaces.length; from += Rows.BATCH_ROWS_MAX) {
        int to = Math.min(rowPlaces.length, from + Rows.BATCH_ROWS_MAX);
        meter.tick((to - from) / ROWS_PER_TICK);
        for (int at = from; (at = addFloats(i, columns, rowPlaces, at, to, memory)) < to; at++) {
          fill(row, argumentLeaves.get(i), columns, at);
          met.get(rowPlaces[at]).addArguments(i, valuesOf(arguments.get(i), row));
        }
      }
    }
  }

  /**
   * Adds rows to one aggregate, and returns the first that needs more than its float. A loop that
   * does nothing else overlaps the cache misses of their groups.
   */
  private int addFloats(
      int aggregate, CellsReader[] columns, int[] rowPlaces, int from, int to, QueryMemory memory) {
    CellsReader column = plainColumns[aggregate] < 0 ? null : columns[plainColumns[aggregate]];
    int stride = plainColumns.length;
    for (int at = from; at < to; at++) {
      int place = rowPlaces[at];
      if (place >= 0
          && (column == null
              || !column.isReal(at)
              || !accumulators
                  .get(place * stride + aggregate)
                  .tryAddFloat(column.real(at), memory))) {
        return at;
      }
    }
    return to;
  }

  private boolean passes(CellsReader[] columns, int at, Object[] row) {
    fill(row, conditionLeaves, columns, at);
    for (Formula condition : conditions) {
      if (!condition.holds(row)) {
        return false;
      }
    }
    return true;
  }

  private void fill(Object[] row, int[] some, CellsReader[] columns, int at) {
    for (int leaf : some) {
      row[leaf] = columns[columnOf[leaf]].value(at, meter);
    }
  }

  private int placeOf(
      CellsReader[] columns, int at, Object[] row, AggregationGroups groups, QueryMemory memory) {
    if (guess < met.size()
        && CellsReader.matches(metCells, metStarts.getInt(guess), columns, keyColumns, at)) {
      return keyColumns.length == 0 ? guess : guess++;
    }
    fill(row, keyLeaves, columns, at);
    AggregationGroups.Group group = groups.withKeys(valuesOf(keys, row));
    int place = places.getOrDefault(group, met.size());
    if (place == met.size()) {
      byte[] cells = CellsReader.packed(columns, keyColumns, at);
      memory.add(GUESS_BYTES + 2L * cells.length);
      places.put(group, place);
      met.add(group);
      accumulators.addAll(Arrays.asList(group.accumulators));
      int start = metStarts.getInt(place);
      metCells = Bytes.ensureCapacity(metCells, start + cells.length, start);
      System.arraycopy(cells, 0, metCells, start, cells.length);
      metStarts.add(start + cells.length);
      for (int i = 0; hasOneRowInEachBranch && i < plainColumns.length; i++) {
        group.accumulators[i].expect(branchCount);
      }
    }
    // Without keys, all rows have the one group.
    guess = keyColumns.length == 0 ? place : place + 1;
    return place;
  }

  private static Object[] valuesOf(List<Formula> formulas, Object[] row) {
    Object[] values = new Object[formulas.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = formulas.get(i).on(row);
    }
    return values;
  }
}
