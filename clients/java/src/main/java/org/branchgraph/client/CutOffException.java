package org.branchgraph.client;

/** The node reaches no replica that is fresh enough. */
final class CutOffException extends NodeLostException {
  CutOffException(String node) {
    super(node, "it is cut off");
  }
}
