package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The stamp is past retention, or the transaction outlived its lease. */
public final class ExpiredException extends BranchgraphException {
  public ExpiredException(String message) {
    super(ErrorCode.EXPIRED, message);
  }
}
