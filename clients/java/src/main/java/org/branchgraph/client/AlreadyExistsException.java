package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The id, branch or tag is taken. Nothing was committed. */
public final class AlreadyExistsException extends BranchgraphException {
  public AlreadyExistsException(String message) {
    super(ErrorCode.ALREADY_EXISTS, message);
  }
}
