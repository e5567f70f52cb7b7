package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.graph.Graph;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;

/** The operators that find nodes by their ids, and that follow one link. */
record MatchOperators(Context context, RowLayout input) {
  Operator seek(Step.Seek seek) {
    Formula ids = context.compile(seek.ids(), input);
    Graph graph = context.graph();
    return nodes(
        seek.node(),
        rows -> prefetchNamed(ids, rows),
        (row, memory) -> {
          List<NodeValue> named = named(ids, row);
          memory.add(context.meter().weigh(named));
          return graph.existing(named);
        });
  }

  private List<NodeValue> named(Formula ids, Object[] row) {
    Set<NodeValue> nodes = new LinkedHashSet<>();
    long mark = context.meter().scratch().bytes();
    if (ids.on(row, Signature.LIST, "IN") instanceof List<?> list) {
      for (Object id : list) {
        context.meter().tick(2);
        if (id instanceof String text) {
          context.meter().allocate(Meter.ENTRY_BYTES + context.meter().weigh(text));
          nodes.add(new NodeValue(text));
        }
      }
    }
    context.meter().scratch().shrinkTo(mark);
    return List.copyOf(nodes);
  }

  private void prefetchNamed(Formula ids, List<Object[]> rows) {
    if (rows.size() < 2) {
      return;
    }
    ids.forRows(rows);
    List<NodeValue> nodes = new ArrayList<>();
    try {
      for (int i = 0; i < rows.size() && nodes.size() < Rows.BATCH_ROWS_MAX; i++) {
        nodes.addAll(named(ids, rows.get(i)));
      }
    } catch (QueryError error) {
      // A filter may yet drop that row. If none does, its own turn reports this.
    }
    context.graph().fetchBodies(nodes);
  }

  private Operator nodes(
      String variable,
      Prefetch prefetch,
      BiFunction<Object[], QueryMemory, Iterator<NodeValue>> find) {
    return Operator.flatMap(
        input.with(variable),
        prefetch,
        context.meter(),
        (row, whileListed, batch) ->
            Iterators.transform(
                find.apply(row, whileListed),
                node -> {
                  batch.add(context.meter().weigh(node));
                  return Rows.append(row, node);
                }));
  }

  Operator expand(Step.Expand expand) {
    Hops hops = new Hops(expand.hop(), context.graph());
    int from = input.slot(expand.from());
    int to = expand.toIsBound() ? input.slot(expand.to()) : -1;
    int[] taken = input.slots(expand.taken());
    return Operator.flatMap(
        to < 0 ? input.with(expand.hop().link(), expand.to()) : input.with(expand.hop().link()),
        prefetchLinks(hops, from, to),
        context.meter(),
        (row, _, batch) -> {
          NodeValue start = Hops.nodeAt(row, from);
          NodeValue end = to < 0 ? null : Hops.nodeAt(row, to);
          if (start == null || (to >= 0 && end == null)) {
            return Collections.emptyIterator();
          }
          Set<Object> used = Hops.linksAt(row, taken, context.meter());
          return Iterators.transform(
              Iterators.filter(hops.links(start, end), link -> !used.contains(link)),
              link -> {
                batch.add(context.meter().weigh(link));
                return to < 0
                    ? Rows.append(row, link, link.otherEnd(start))
                    : Rows.append(row, link);
              });
        });
  }

  /**
   * @param to negative if the links may end anywhere
   */
  static Prefetch prefetchLinks(Hops hops, int from, int to) {
    return rows -> {
      List<Graph.Side> sides = new ArrayList<>();
      for (Object[] row : rows) {
        if (row[from] instanceof NodeValue start) {
          sides.addAll(hops.sides(start, to >= 0 && row[to] instanceof NodeValue end ? end : null));
        }
      }
      hops.graph().fetchLinks(sides);
    };
  }
}
