package org.branchgraph.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Looks for a node with a fresh weak snapshot, once one has said that it is cut off. A stale one is
 * accepted only when every other candidate has said so too, or is out of the client's reach. Each
 * of those that refused is then asked for one, since it may lack all replicas of what is read.
 */
final class FreshSearch {
  private final Node first;
  private final Queue<Node> candidates;

  /** Those that have refused a fresh snapshot, and may still have an old one. */
  private final List<Node> refusers = new ArrayList<>();

  /** So many at the end of the refusers have said that they lack a replica. */
  private int lacking;

  /** The addresses are those of the replicas that the first node cannot reach. */
  FreshSearch(Nodes nodes, Node first, List<String> unreached, boolean lacksReplica) {
    this.first = first;
    candidates = new ArrayDeque<>(nodes.candidates(unreached));
    candidates.removeIf(each -> isSame(each, first));
    addRefuser(first, lacksReplica);
    // All at once, so that those out of reach fall silent together.
    candidates.forEach(Node::session);
  }

  void cutOff(Node node, boolean lacksReplica) {
    if (isExhausted()) {
      refusers.removeIf(each -> isSame(each, node));
    } else if (candidates.removeIf(each -> isSame(each, node))) {
      addRefuser(node, lacksReplica);
    }
  }

  private void addRefuser(Node node, boolean lacksReplica) {
    refusers.add(refusers.size() - (lacksReplica ? 0 : lacking), node);
    lacking += lacksReplica ? 1 : 0;
  }

  private static boolean isSame(Node one, Node other) {
    return one.address().equals(other.address());
  }

  /** The node to ask. One that refuses for any other reason stays a candidate. */
  Node next() {
    candidates.removeIf(Node::isOutOfReach);
    Node next = candidates.poll();
    if (next == null) {
      refusers.removeIf(Node::isOutOfReach);
      return refusers.isEmpty() ? first : refusers.get(0);
    }
    candidates.add(next);
    return next;
  }

  /** Whether another node could be asked for an old snapshot, after the one just chosen. */
  boolean hasOtherRefusers() {
    return isExhausted() && refusers.size() > 1;
  }

  boolean isExhausted() {
    return candidates.isEmpty();
  }
}
