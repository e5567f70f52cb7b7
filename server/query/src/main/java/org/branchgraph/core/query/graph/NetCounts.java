package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.base.Strings;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.query.value.NodeBody;

/** Counts a query's changes. */
final class NetCounts {
  private final Map<String, Long> counts = new TreeMap<>();

  NetCounts(Collection<NodeChange> nodes, Collection<LinkChange> links) {
    nodes.forEach(this::add);
    links.forEach(this::add);
  }

  Map<String, Long> byName() {
    return counts;
  }

  /** Whether some of the change is left for {@link #compare} to count. */
  static boolean dependsOnStored(NodeChange node) {
    return node.exists && !node.created && (node.type != null || node.props.containsValue(NULL));
  }

  void compare(NodeBody stored, NodeChange node) {
    if (node.type != null && !node.type.equals(stored.type())) {
      add("labels-added", node.type.isEmpty() ? 0 : 1);
      add("labels-removed", stored.type().isEmpty() ? 0 : 1);
    }
    node.props.forEach(
        (name, value) -> add("properties-set", value == NULL && stored.prop(name) != NULL ? 1 : 0));
  }

  void addDetached(long links) {
    add("relationships-deleted", links);
  }

  private void add(NodeChange node) {
    add("nodes-deleted", node.deletesStored ? 1 : 0);
    if (node.exists) {
      add("nodes-created", node.created ? 1 : 0);
      add("labels-added", node.created && !Strings.isNullOrEmpty(node.type) ? 1 : 0);
      add("properties-set", node.props.values().stream().filter(value -> value != NULL).count());
    }
  }

  private void add(LinkChange link) {
    add("relationships-deleted", link.deletesStored ? 1 : 0);
    Map<String, Object> props = link.props;
    if (props != null && link.created) {
      add("relationships-created", 1);
      add("properties-set", props.size());
    } else if (props != null) {
      link.assigned.forEach(
          (name, wasStored) -> add("properties-set", wasStored || props.containsKey(name) ? 1 : 0));
    }
  }

  private void add(String name, long count) {
    if (count > 0) {
      counts.merge(name, count, Long::sum);
    }
  }
}
