package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.List;
import org.branchgraph.core.query.value.Comparisons;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Node;

/** A hash table from the values of one prop to nodes, which lasts as long as its query. */
final class PropTable {
  private final ListMultimap<Object, Node> nodes =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final Meter meter;

  PropTable(Meter meter) {
    this.meter = meter;
  }

  void add(Object value, Node node) {
    if (value != NULL) {
      Object key = Comparisons.key(value, meter);
      meter.memory().add(2 * Meter.ENTRY_BYTES + meter.weigh(key) + meter.weigh(node));
      nodes.put(key, node);
    }
  }

  List<Node> get(Object value) {
    return nodes.get(Comparisons.key(value, meter));
  }
}
