package org.branchgraph.core.query.run;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Pushdown;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** The gateway's side of one fragment: it turns what was found elsewhere into rows and totals. */
final class Pushed {
  private final String node;
  private final Pushdown plain;

  /** It is chosen at the first run, when it is known whether the transaction may write. */
  private final Supplier<Pushdown> plan;

  private final Context context;

  /** None in a query that writes, where their values could become outdated. */
  private final List<Expr> carried;

  private final List<Formula> formulas;

  Pushed(
      String node, @Nullable String type, QueryPlan rest, boolean mayUseDegrees, Context context) {
    this.node = node;
    this.context = context;
    plain = Pushdown.of(node, type, rest);
    plan =
        Suppliers.memoize(
            () ->
                mayUseDegrees && context.remote().hasDegrees()
                    ? plain.withDegrees(node, type, rest)
                    : plain);
    carried = context.writes() ? List.of() : plain.fragment().leaves();
    formulas = context.compile(carried, RowLayout.EMPTY.with(node));
  }

  boolean needsNodes() {
    return plain.needsNodes();
  }

  boolean stopsEarly() {
    return plain.stopsEarly();
  }

  /** What becomes of one row, given the fragment to run for it. */
  interface Expansion {
    Iterator<Object[]> of(
        Object[] row, Fragment fragment, QueryMemory whileListed, QueryMemory batch);
  }

  /**
   * Its rows have the leaves after the columns of this layout. It reads them for those that come
   * without.
   */
  Operator operator(RowLayout layout, Prefetch prefetch, Expansion expansion) {
    return new Operator(
        layout.withComputed(carried),
        prefetch,
        (input, _, memory) -> {
          Lookahead rows = new Lookahead(input);
          Rows found =
              new FlatMap(
                  plan.get().needsSoleRun() ? rows : input,
                  prefetch,
                  (row, whileListed, batch) ->
                      expansion.of(
                          row,
                          plan.get().needsSoleRun() && rows.seen > 1
                              ? plan.get().fragment().endingWith(new Fragment.Each())
                              : plan.get().fragment(),
                          whileListed,
                          batch),
                  memory,
                  context.meter());
          return carried.isEmpty() ? found : completed(found, layout, memory);
        });
  }

  private Rows completed(Rows rows, RowLayout layout, QueryMemory memory) {
    int slot = layout.slot(node);
    Prefetch ofNodes = Prefetch.all(formulas);
    return new FlatMap(
        rows,
        all ->
            ofNodes.forRows(
                all.stream()
                    .filter(row -> row.length == layout.width())
                    .map(row -> new Object[] {row[slot]})
                    .toList()),
        (row, _, batch) ->
            FlatMap.one(
                row.length > layout.width()
                    ? row
                    : Rows.append(row, Formula.keptIn(batch, new Object[] {row[slot]}, formulas))),
        memory,
        context.meter());
  }

  /** Knows of a second row before it gives the first. */
  private static final class Lookahead implements Rows {
    private final Rows input;
    private long seen;

    Lookahead(Rows input) {
      this.input = input;
    }

    @Override
    public List<Object[]> next() {
      List<Object[]> batch = new ArrayList<>(seen == 1 ? List.of() : input.next());
      if (seen == 0 && batch.size() == 1) {
        batch.addAll(input.next());
      }
      seen += batch.size();
      return batch;
    }
  }

  void mergeTotals(FragmentResult findings) {
    if (plan.get().totals() != null) {
      AggregationGroups groups =
          Invariants.present(context.openGroups.get(plan.get().totals()), "an aggregation");
      findings.groups().forEach(groups::merge);
    }
  }

  /** The leaves in one of {@link FragmentResult#rows}. */
  Object[] leavesIn(List<?> found, QueryMemory batch) {
    List<?> values = found.subList(1, 1 + carried.size());
    batch.add(context.meter().weigh(values));
    return values.toArray();
  }
}
