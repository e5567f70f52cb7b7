package org.branchgraph.client;

import org.jspecify.annotations.Nullable;

/** No answer came from a node. Another node may well give one. */
class NodeLostException extends UnavailableException {
  private boolean stalled;

  NodeLostException(String node, @Nullable String cause) {
    super(
        "no answer from " + node + " (" + cause + "); try again, and check that the cluster is up");
  }

  private NodeLostException(String message) {
    super(message);
  }

  /** The node is up, and the time ran out all the same. */
  static NodeLostException slow(String node) {
    return new NodeLostException(
        "timed out: "
            + node
            + " is up, but is overloaded or waits for other nodes; try again later, or allow a longer timeout");
  }

  /** The call has left after a moment's silence, so the node may well be fine. */
  static NodeLostException stalled(String node) {
    var lost = new NodeLostException(node, "it stalled");
    lost.stalled = true;
    return lost;
  }

  boolean isStall() {
    return stalled;
  }

  NodeLostException after(String refusal) {
    return new NodeLostException(refusal + ". After that, " + getMessage());
  }

  /** The failure that cost a commit its answer, once the commit is known to have had no effect. */
  static NodeLostException uncommitted(BranchgraphException cause) {
    var lost = new NodeLostException("nothing was committed; " + cause.getMessage());
    lost.stalled = cause instanceof NodeLostException first && first.stalled;
    return lost;
  }
}
