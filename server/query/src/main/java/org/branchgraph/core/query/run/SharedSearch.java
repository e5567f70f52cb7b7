package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.graph.Graph;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Lets one walk on a table answer all rows of a batch that have the same start. The shortest paths
 * from a town to each of a thousand dams would otherwise take a thousand walks.
 */
final class SharedSearch {
  private final int from;
  private final int to;
  private final Meter meter;
  private final QueryMemory memory;
  private List<Object[]> batch = List.of();

  // Of the last walk that was kept.
  private @Nullable NodeValue start;
  private Set<NodeValue> targets = Set.of();
  private final Map<NodeValue, PartialPath> trails = new HashMap<>();

  /** The rows have their start and their end in these columns. */
  SharedSearch(int from, int to, Meter meter) {
    this.from = from;
    this.to = to;
    this.meter = meter;
    memory = meter.memory().part();
  }

  void expect(List<Object[]> rows) {
    batch = rows;
  }

  /** The row's end, and those of the others with its start. A way back to that is sought alone. */
  Set<NodeValue> targetsWith(Object[] row) {
    Set<NodeValue> ends = new LinkedHashSet<>(Set.of((NodeValue) row[to]));
    meter.tick(batch.size());
    for (Object[] other : batch) {
      if (other[from].equals(row[from])
          && other[to] instanceof NodeValue end
          && !end.equals(row[from])) {
        ends.add(end);
      }
    }
    return ends;
  }

  void keep(Remote.Walk walk, Remote.Walked answer, Graph graph) {
    trails.clear();
    memory.clear();
    start = walk.start();
    targets = walk.targets().get();
    memory.add(meter.weigh(List.copyOf(targets)) + 2L * Meter.ENTRY_BYTES * targets.size());
    FoundTrails found = new FoundTrails(start, answer.steps(), graph, memory, meter);
    while (answer.findings().hasNext()) {
      FragmentResult some = answer.findings().next();
      for (Object id :
          Iterables.concat(Iterables.transform(some.rows(), List::getFirst), some.undecided())) {
        trails.computeIfAbsent(new NodeValue((String) id), found::to);
      }
    }
  }

  boolean answers(Object[] row) {
    return row[from].equals(start) && targets.contains(row[to]);
  }

  /** One, or none. */
  Iterator<PartialPath> trailsFor(Object[] row) {
    return trails.get(row[to]) instanceof PartialPath trail
        ? List.of(trail).iterator()
        : Collections.emptyIterator();
  }
}
