package org.branchgraph.core.query.run;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.query.graph.Graph;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;

/**
 * The trails of a walk that ran elsewhere. That knows no keys or props of links, so those are read
 * here, in batches, if the query ever looks at them.
 */
final class FoundTrails {
  private final Graph graph;
  private final QueryMemory memory;
  private final Meter meter;
  private final List<Graph.Side> sides = new ArrayList<>();
  private final BitSet batchesFetched = new BitSet();
  private final Map<NodeValue, PartialPath> byEnd;

  /**
   * @param graph without the query's own writes
   */
  FoundTrails(
      NodeValue start, List<Remote.PathStep> steps, Graph graph, QueryMemory memory, Meter meter) {
    this.graph = graph;
    this.memory = meter.memory();
    this.meter = meter;
    List<PartialPath> trails = Lists.newArrayList(new PartialPath(start));
    byEnd = HashMap.newHashMap(steps.size() + 1);
    for (Remote.PathStep step : steps) {
      PartialPath before = trails.get(step.previous());
      NodeValue end = step.end();
      String type = step.type();
      boolean incoming = step.incoming();
      int index = sides.size();
      sides.add(new Graph.Side(before.end, incoming, type, end));
      trails.add(
          before.then(
              new Relationship(
                  incoming ? end : before.end,
                  type,
                  incoming ? before.end : end,
                  () -> read(index))));
      memory.add(2 * Meter.ENTRY_BYTES + trails.getLast().weigh(meter));
    }
    trails.forEach(trail -> byEnd.put(trail.end, trail));
  }

  /** Without steps, it has only its end. */
  PartialPath to(NodeValue end) {
    return byEnd.get(end) instanceof PartialPath trail ? trail : new PartialPath(end);
  }

  /** Of parallel links, any will do. */
  private Relationship read(int index) {
    int batch = index / Rows.BATCH_ROWS_MAX;
    if (!batchesFetched.get(batch)) {
      batchesFetched.set(batch);
      graph.fetchLinks(Lists.partition(sides, Rows.BATCH_ROWS_MAX).get(batch));
    }
    Relationship link = graph.links(sides.get(index)).next();
    memory.add(meter.weigh(link));
    return link;
  }
}
