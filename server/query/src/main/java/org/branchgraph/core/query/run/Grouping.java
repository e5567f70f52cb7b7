package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Key;
import org.branchgraph.core.query.value.Memory;
import org.branchgraph.core.query.value.Meter;

/** The operators that find equal rows. */
final class Grouping {
  private static final int BYTES_PER_ACCUMULATOR = 96;

  private final Context context;
  private final Layout input;
  private final Layout argument;

  /**
   * @param argument the columns that they keep beside their keys
   */
  Grouping(Context context, Layout input, Layout argument) {
    this.context = context;
    this.input = input;
    this.argument = argument;
  }

  Operator distinct(Step.Distinct distinct) {
    List<Formula> keys = context.compile(distinct.keys(), input);
    Prefetch prefetch = Prefetch.all(keys);
    return new Operator(
        argument.withComputed(distinct.keys()),
        prefetch,
        (rows, first, memory) -> {
          Set<Key> seen = new HashSet<>();
          FlatMap.Expansion once =
              (row, _, batch) -> {
                Object[] values = Formula.keptIn(batch, row, keys);
                return addKey(seen, single(values), memory)
                    ? FlatMap.one(Rows.append(first, values))
                    : Collections.emptyIterator();
              };
          return new FlatMap(rows, prefetch, once, memory, context.meter());
        });
  }

  private static Object single(Object[] values) {
    return values.length == 1 ? values[0] : Arrays.asList(values);
  }

  private Key keyOf(Object value) {
    return new Key(value, context.meter());
  }

  /** Says whether it is new. */
  private boolean addKey(Set<Key> seen, Object value, Memory memory) {
    boolean isNew = seen.add(keyOf(value));
    memory.add(isNew ? Key.BYTES + context.meter().weigh(value) : 0);
    return isNew;
  }

  private record Aggregate(
      Expr.Call call, Aggregates.Definition definition, List<Formula> arguments) {}

  Operator aggregate(Step.Aggregate step) {
    List<Formula> keys = context.compile(step.keys(), input);
    List<Aggregate> aggregates =
        step.aggregates().stream()
            .map(
                call ->
                    new Aggregate(
                        call, Aggregates.of(call), context.compile(call.arguments(), input)))
            .toList();
    List<Formula> all = new ArrayList<>(keys);
    aggregates.forEach(aggregate -> all.addAll(aggregate.arguments()));
    Prefetch prefetch = Prefetch.all(all);
    return new Operator(
        argument.withComputed(step.keys()).withComputed(step.aggregates()),
        prefetch,
        (rows, first, memory) ->
            new Buffered(
                () -> {
                  Map<Key, Group> groups = new LinkedHashMap<>();
                  if (keys.isEmpty()) {
                    groups.put(keyOf(List.of()), new Group(new Object[0], aggregates, memory));
                  }
                  for (List<Object[]> batch = rows.next(); !batch.isEmpty(); batch = rows.next()) {
                    prefetch.forRows(batch);
                    for (Object[] row : batch) {
                      Object[] values = valuesOf(keys, row);
                      groups
                          .computeIfAbsent(
                              keyOf(single(values)), _ -> new Group(values, aggregates, memory))
                          .add(row);
                    }
                  }
                  return groups.values().stream().map(group -> group.finish(first)).toList();
                }));
  }

  private Object[] valuesOf(List<Formula> formulas, Object[] row) {
    Memory scratch = context.meter().scratch();
    long mark = scratch.bytes();
    Object[] values = Formula.keptIn(scratch, row, formulas);
    scratch.shrinkTo(mark);
    return values;
  }

  private final class Group {
    private final Object[] keys;
    private final List<Aggregate> aggregates;
    private final Memory memory;
    private final List<Aggregates.Accumulator> accumulators = new ArrayList<>();
    private final List<Set<Key>> seen = new ArrayList<>();

    Group(Object[] keys, List<Aggregate> aggregates, Memory memory) {
      this.keys = keys;
      this.aggregates = aggregates;
      this.memory = memory;
      memory.add(
          3 * Meter.ENTRY_BYTES
              + context.meter().weigh(Arrays.asList(keys))
              + (long) BYTES_PER_ACCUMULATOR * aggregates.size());
      for (Aggregate aggregate : aggregates) {
        accumulators.add(aggregate.definition().start().get());
        seen.add(aggregate.call().distinct() ? new HashSet<>() : Set.of());
      }
    }

    void add(Object[] row) {
      for (int i = 0; i < aggregates.size(); i++) {
        Aggregate aggregate = aggregates.get(i);
        Object[] values = valuesOf(aggregate.arguments(), row);
        try {
          for (int k = 0; k < values.length; k++) {
            aggregate.definition().signature().require(k, values[k]);
          }
          if (values[0] != NULL
              && (!aggregate.call().distinct() || addKey(seen.get(i), values[0], memory))) {
            accumulators.get(i).add(Arrays.asList(values), memory, context.meter());
          }
        } catch (QueryError error) {
          throw error.at(aggregate.call().at());
        }
      }
    }

    Object[] finish(Object[] first) {
      Object[] results = new Object[aggregates.size()];
      for (int i = 0; i < results.length; i++) {
        try {
          results[i] = accumulators.get(i).result(context.meter());
        } catch (QueryError error) {
          throw error.at(aggregates.get(i).call().at());
        }
      }
      context.meter().tick(1 + results.length);
      return Rows.append(Rows.append(first, keys), results);
    }
  }
}
