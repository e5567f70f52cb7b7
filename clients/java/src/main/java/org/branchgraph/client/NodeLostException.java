package org.branchgraph.client;

import org.jspecify.annotations.Nullable;

/** No answer came from a node. Another node may well give one. */
class NodeLostException extends UnavailableException {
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

  NodeLostException after(String refusal) {
    return new NodeLostException(refusal + ". After that, " + getMessage());
  }

  /** The failure that cost a commit its answer, once the commit is known to have had no effect. */
  static NodeLostException uncommitted(BranchgraphException cause) {
    return new NodeLostException("nothing was committed; " + cause.getMessage());
  }
}
