package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.List;
import org.branchgraph.core.query.value.Key;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;

/** A hash table from the values of one prop to nodes, which lasts as long as its query. */
final class PropHashTable {
  private final ListMultimap<Key, NodeValue> nodes =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final Meter meter;

  PropHashTable(Meter meter) {
    this.meter = meter;
  }

  void add(Object value, NodeValue node) {
    if (value != NULL) {
      meter.memory().add(Key.BYTES + Meter.OBJECT_BYTES + meter.weigh(value) + meter.weigh(node));
      nodes.put(new Key(value, meter), node);
    }
  }

  List<NodeValue> get(Object value) {
    return nodes.get(new Key(value, meter));
  }
}
