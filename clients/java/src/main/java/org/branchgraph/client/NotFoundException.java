package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** A missing entity, branch or tag was named. Nothing was committed. */
public final class NotFoundException extends BranchgraphException {
  public NotFoundException(String message) {
    super(ErrorCode.NOT_FOUND, message);
  }
}
