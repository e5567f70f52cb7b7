package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The node does not know the call. During an upgrade another may. */
final class NotOfferedException extends BranchgraphException {
  NotOfferedException(String node, String message) {
    super(
        ErrorCode.INTERNAL,
        node + " does not offer this call, and may run an older release: " + message);
  }
}
