package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The token is missing, revoked, or does not allow this. */
public class DeniedException extends BranchgraphException {
  public DeniedException(String message) {
    super(ErrorCode.DENIED, message);
  }

  DeniedException(ErrorCode code, String message) {
    super(code, message);
  }
}
