package org.branchgraph.client;

import org.jspecify.annotations.Nullable;

/** No answer came from a node. Another node may well give one. */
final class NodeLostException extends UnavailableException {
  NodeLostException(String node, @Nullable String cause) {
    super(
        "no answer from " + node + " (" + cause + "); try again, and check that the cluster is up");
  }
}
