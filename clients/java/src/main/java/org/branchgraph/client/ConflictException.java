package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** Not committed: the transaction could not be serialized. Run it again. */
public final class ConflictException extends BranchgraphException {
  public ConflictException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}
