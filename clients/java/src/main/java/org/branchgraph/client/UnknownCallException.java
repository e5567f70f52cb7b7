package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The node runs an earlier release, which does not have the call. Nothing was done. */
final class UnknownCallException extends BranchgraphException {
  UnknownCallException(String message) {
    super(ErrorCode.INTERNAL, message);
  }
}
