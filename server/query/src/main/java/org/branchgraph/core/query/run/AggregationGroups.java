package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Aggregates;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Key;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.query.value.QueryMemory;

/** The groups of one run of an aggregation. Those of runs on other nodes can be merged in. */
final class AggregationGroups {
  private static final int BYTES_PER_ACCUMULATOR = 96;

  private record Aggregate(
      Expr.Call call, Aggregates.Definition definition, List<Formula> arguments) {}

  /** What all runs share. */
  static final class Formulas {
    private final List<Formula> keys;
    private final List<Aggregate> aggregates = new ArrayList<>();

    Formulas(List<Expr> keys, List<Expr.Call> calls, Context context, RowLayout input) {
      this.keys = context.compileKeys(keys, input);
      for (Expr.Call call : calls) {
        // One value stands for all that equal it, as a key does. A count shows none of them.
        List<Formula> arguments =
            call.distinct() && !call.name().equals("count")
                ? context.compileKeys(call.arguments(), input)
                : context.compile(call.arguments(), input);
        aggregates.add(new Aggregate(call, Aggregates.of(call), arguments));
      }
    }

    Prefetch prefetch() {
      List<Formula> all = new ArrayList<>(keys);
      aggregates.forEach(aggregate -> all.addAll(aggregate.arguments()));
      return Prefetch.all(all);
    }
  }

  private final List<Formula> keys;
  private final List<Aggregate> aggregates;
  private final QueryMemory memory;
  private final Meter meter;
  private final Map<Key, Group> groups = new LinkedHashMap<>();

  AggregationGroups(Formulas formulas, QueryMemory memory, Meter meter) {
    keys = formulas.keys;
    aggregates = formulas.aggregates;
    this.memory = memory;
    this.meter = meter;
  }

  Group of(Object[] row) {
    return withKeys(valuesOf(keys, row));
  }

  Group withKeys(Object[] values) {
    return groups.computeIfAbsent(new Key(Grouping.single(values), meter), _ -> new Group(values));
  }

  int size() {
    return groups.size();
  }

  /** See {@link FragmentResult#groups}. */
  List<List<?>> states() {
    List<List<?>> states = new ArrayList<>();
    for (Group group : groups.values()) {
      List<Object> state = Lists.newArrayList(group.values);
      for (Aggregates.Accumulator each : group.accumulators) {
        state.add(each.state());
      }
      states.add(state);
    }
    return states;
  }

  void merge(List<?> state) {
    Group group = withKeys(state.subList(0, keys.size()).toArray());
    for (int i = 0; i < aggregates.size(); i++) {
      group.accumulators[i].merge((List<?>) state.get(keys.size() + i), memory, meter);
    }
  }

  /** Without keys, there is always one row. */
  List<Object[]> finish(Object[] first) {
    Collection<Group> all = keys.isEmpty() ? List.of(withKeys(new Object[0])) : groups.values();
    return all.stream().map(group -> group.finish(first)).toList();
  }

  private Object[] valuesOf(List<Formula> formulas, Object[] row) {
    QueryMemory scratch = meter.scratch();
    long mark = scratch.bytes();
    Object[] values = Formula.keptIn(scratch, row, formulas);
    scratch.shrinkTo(mark);
    return values;
  }

  /** The rows with equal keys. */
  final class Group {
    final Aggregates.Accumulator[] accumulators = new Aggregates.Accumulator[aggregates.size()];
    private final Object[] values;
    private final List<Set<Key>> seen = new ArrayList<>();

    private Group(Object[] values) {
      this.values = values;
      memory.add(
          3 * Meter.ENTRY_BYTES
              + meter.weigh(Arrays.asList(values))
              + (long) BYTES_PER_ACCUMULATOR * aggregates.size());
      for (Aggregate aggregate : aggregates) {
        accumulators[seen.size()] = aggregate.definition().start().get();
        seen.add(aggregate.call().distinct() ? new HashSet<>() : Set.of());
      }
    }

    void add(Object[] row) {
      for (int i = 0; i < accumulators.length; i++) {
        add(i, row);
      }
    }

    /** To one of its aggregates. */
    void add(int index, Object[] row) {
      addArguments(index, valuesOf(aggregates.get(index).arguments(), row));
    }

    void addArguments(int index, Object[] given) {
      Aggregate aggregate = aggregates.get(index);
      try {
        for (int k = 0; k < given.length; k++) {
          aggregate.definition().signature().require(k, given[k]);
        }
        if (given[0] != Null.NULL
            && (!aggregate.call().distinct()
                || Grouping.addKey(seen.get(index), given[0], memory, meter))) {
          accumulators[index].add(Arrays.asList(given), memory, meter);
        }
      } catch (QueryError error) {
        throw error.at(aggregate.call().at());
      }
    }

    private Object[] finish(Object[] first) {
      Object[] results = new Object[aggregates.size()];
      for (int i = 0; i < results.length; i++) {
        try {
          results[i] = accumulators[i].result(meter);
        } catch (QueryError error) {
          throw error.at(aggregates.get(i).call().at());
        }
      }
      meter.tick(1 + results.length);
      return Rows.append(Rows.append(first, values), results);
    }
  }
}
