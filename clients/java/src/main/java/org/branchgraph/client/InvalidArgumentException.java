package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** Bad input, or input over a limit. */
public final class InvalidArgumentException extends BranchgraphException {
  public InvalidArgumentException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }
}
