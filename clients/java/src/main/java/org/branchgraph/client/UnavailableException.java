package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** Not committed: no node, no majority, or too much load. Trying again is safe. */
public class UnavailableException extends BranchgraphException {
  public UnavailableException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }
}
