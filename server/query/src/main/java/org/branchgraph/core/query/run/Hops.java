package org.branchgraph.core.query.run;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.function.Signature;
import org.branchgraph.core.query.graph.Graph;
import org.branchgraph.core.query.plan.Step;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Relationship;
import org.jspecify.annotations.Nullable;

/** Lists the links that one hop of a pattern may follow. */
record Hops(Step.Hop hop, Graph graph) {
  /**
   * @param to absent if any node will do
   */
  List<Graph.Side> sides(NodeValue from, @Nullable NodeValue to) {
    List<Graph.Side> sides = new ArrayList<>(2);
    for (Direction direction :
        hop.direction() == Direction.BOTH
            ? List.of(Direction.OUT, Direction.IN)
            : List.of(hop.direction())) {
      if (hop.types().isEmpty()) {
        sides.add(new Graph.Side(from, direction == Direction.IN, null, to));
      }
      hop.types()
          .forEach(type -> sides.add(new Graph.Side(from, direction == Direction.IN, type, to)));
    }
    return sides;
  }

  /** A self-loop lies on both sides, and is listed once. */
  Iterator<Relationship> links(NodeValue from, @Nullable NodeValue to) {
    return Iterators.concat(
        Iterators.transform(
            sides(from, to).iterator(),
            side ->
                side.incoming() && hop.direction() == Direction.BOTH
                    ? Iterators.filter(
                        graph.links(side), link -> !link.source().equals(link.target()))
                    : graph.links(side)));
  }

  /** Absent if the column holds null. */
  static @Nullable NodeValue nodeAt(Object[] row, int slot) {
    return Signature.require(Signature.NODE, "a node's place in a pattern", row[slot])
            instanceof NodeValue node
        ? node
        : null;
  }

  /** The links that these columns hold, alone or in lists. */
  static Set<Object> linksAt(Object[] row, int[] slots, Meter meter) {
    Set<Object> links = slots.length == 0 ? Set.of() : new HashSet<>();
    for (int slot : slots) {
      List<?> some = row[slot] instanceof List<?> list ? list : List.of(row[slot]);
      meter.tick(some.size());
      links.addAll(some);
    }
    return links;
  }
}
