package org.branchgraph.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Looks for a node with a fresh weak snapshot, once one has said that it is cut off. A stale one is
 * accepted only when every other candidate has said so too, or is out of the client's reach.
 */
final class FreshSearch {
  private final Node first;
  private final Queue<Node> candidates;

  /** The addresses are those of the replicas that the first node cannot reach. */
  FreshSearch(Nodes nodes, Node first, List<String> unreached) {
    this.first = first;
    candidates = new ArrayDeque<>(nodes.candidates(unreached));
    cutOff(first);
    // All at once, so that those out of reach fall silent together.
    candidates.forEach(Node::session);
  }

  void cutOff(Node node) {
    candidates.removeIf(each -> each.address().equals(node.address()));
  }

  /** The node to ask. One that refuses for any other reason stays a candidate. */
  Node next() {
    candidates.removeIf(Node::isOutOfReach);
    Node next = candidates.poll();
    if (next == null) {
      return first;
    }
    candidates.add(next);
    return next;
  }

  boolean isExhausted() {
    return candidates.isEmpty();
  }
}
