package org.branchgraph.core.query.value;

import java.util.ArrayList;
import java.util.List;

/** A node, and links that lead on from it, each in either direction. */
public record Path(NodeValue start, List<Relationship> links) {
  public List<NodeValue> nodes() {
    List<NodeValue> nodes = new ArrayList<>(links.size() + 1);
    nodes.add(start);
    links.forEach(link -> nodes.add(link.otherEnd(nodes.getLast())));
    return nodes;
  }
}
