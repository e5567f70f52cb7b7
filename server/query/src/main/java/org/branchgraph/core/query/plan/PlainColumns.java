package org.branchgraph.core.query.plan;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.jspecify.annotations.Nullable;

/**
 * A plan that only lists the ids and props of one type, which a scan of columns can answer.
 *
 * @param places for each column of the result, its place in the scan's batches
 */
public record PlainColumns(PropScan scan, List<Integer> places) {
  /** Null if the plan does more. */
  public static @Nullable PlainColumns of(QueryPlan plan) {
    if (plan.steps().size() != 2
        || !(plan.steps().getFirst() instanceof Step.Scan first
            && typeOf(first) instanceof String type)
        || !(plan.steps().getLast() instanceof Step.Compute(List<Clause.Item> items))
        || !Lists.transform(items, Clause.Item::name).equals(plan.columns())) {
      return null;
    }
    List<Expr> leaves = Lists.transform(items, Clause.Item::value);
    if (!leaves.stream()
        .allMatch(it -> first.node().equals(Leaves.subjectOf(it)) && !Leaves.readsType(it))) {
      return null;
    }
    return of(type, leaves);
  }

  /** The place of a leaf that reads the type is -1. */
  public static PlainColumns of(String type, List<Expr> leaves) {
    List<String> props =
        leaves.stream().flatMap(leaf -> Leaves.propOf(leaf).stream()).distinct().toList();
    return new PlainColumns(
        PropScan.newBuilder().setType(type).setOnlyProps(true).addAllProps(props).build(),
        leaves.stream()
            .map(
                leaf ->
                    Leaves.readsType(leaf)
                        ? -1
                        : Leaves.propOf(leaf).map(prop -> 1 + props.indexOf(prop)).orElse(0))
            .toList());
  }

  /** Null unless a scan of columns lists the same nodes. A query leaves out an unused root. */
  public static @Nullable String typeOf(Step.Scan scan) {
    return "Root".equals(scan.type()) ? null : scan.type();
  }

  /** Otherwise a batch could grow beyond any limit. */
  public boolean repeatsNoColumn() {
    return Set.copyOf(places).size() == places.size();
  }

  public CellBatch arranged(CellBatch batch) {
    return CellBatch.newBuilder().addAllColumns(Lists.transform(places, batch::getColumns)).build();
  }
}
