package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Key;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** The operators that find equal rows. */
final class Grouping {
  private final Context context;
  private final RowLayout input;
  private final RowLayout argument;

  /**
   * @param argument the columns that they keep beside their keys
   */
  Grouping(Context context, RowLayout input, RowLayout argument) {
    this.context = context;
    this.input = input;
    this.argument = argument;
  }

  Operator distinct(Step.Distinct distinct) {
    List<Formula> keys = context.compileKeys(distinct.keys(), input);
    List<Expr> leaves =
        context.isJoint() ? List.of() : context.leavesToCarry(input, distinct.keys());
    int[] slots = leaves.stream().mapToInt(input::find).toArray();
    Prefetch prefetch = Prefetch.all(keys);
    return new Operator(
        argument.withComputed(distinct.keys()).withComputed(leaves),
        prefetch,
        (rows, first, memory) -> {
          Set<Key> seen = new HashSet<>();
          FlatMap.Expansion once =
              (row, _, batch) -> {
                Object[] values = Formula.keptIn(batch, row, keys);
                return addKey(seen, single(values), memory, context.meter())
                    ? FlatMap.one(RowLayout.join(Rows.append(first, values), row, slots))
                    : Collections.emptyIterator();
              };
          return new FlatMap(rows, prefetch, once, memory, context.meter());
        });
  }

  static Object single(Object[] values) {
    return values.length == 1 ? values[0] : Arrays.asList(values);
  }

  /** Says whether it is new. */
  static boolean addKey(Set<Key> seen, Object value, QueryMemory memory, Meter meter) {
    boolean isNew = seen.add(new Key(value, meter));
    memory.add(isNew ? Key.BYTES + meter.weigh(value) : 0);
    return isNew;
  }

  Operator aggregate(Step.Aggregate step) {
    var formulas = new AggregationGroups.Formulas(step.keys(), step.aggregates(), context, input);
    Prefetch prefetch = formulas.prefetch();
    return new Operator(
        argument.withComputed(step.keys()).withComputed(step.aggregates()),
        prefetch,
        (rows, first, memory) ->
            new Buffered(
                () -> {
                  AggregationGroups groups =
                      new AggregationGroups(formulas, memory, context.meter());
                  context.openGroups.put(step, groups);
                  for (List<Object[]> batch = rows.next(); !batch.isEmpty(); batch = rows.next()) {
                    prefetch.forRows(batch);
                    batch.forEach(row -> groups.of(row).add(row));
                  }
                  context.openGroups.remove(step);
                  return context.leavesUnfinished(step)
                      ? Lists.transform(groups.states(), List::toArray)
                      : groups.finish(first);
                }));
  }
}
