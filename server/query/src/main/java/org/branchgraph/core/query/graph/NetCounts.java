package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.base.Strings;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Counts a query's changes. The stored links that a detaching delete removes are never read. */
final class NetCounts {
  private final Map<String, Long> counts = new TreeMap<>();

  private NetCounts() {}

  static Map<String, Long> of(
      Collection<NodeChange> nodes, Collection<LinkChange> links, long propsRemoved) {
    NetCounts all = new NetCounts();
    all.add("properties-set", propsRemoved);
    nodes.forEach(all::add);
    links.forEach(all::add);
    return all.counts;
  }

  private void add(NodeChange node) {
    add("nodes-deleted", node.deletesStored ? 1 : 0);
    if (node.exists) {
      add("nodes-created", node.created ? 1 : 0);
      add("labels-added", Strings.isNullOrEmpty(node.type) ? 0 : 1);
      add("labels-removed", !node.created && "".equals(node.type) ? 1 : 0);
      add("properties-set", node.props.values().stream().filter(value -> value != NULL).count());
    }
  }

  private void add(LinkChange link) {
    add("relationships-deleted", link.deletesStored ? 1 : 0);
    if (link.props != null) {
      add("relationships-created", link.created ? 1 : 0);
      add("properties-set", link.props.size());
    }
  }

  private void add(String name, long count) {
    if (count > 0) {
      counts.merge(name, count, Long::sum);
    }
  }
}
