package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** The condition that the message names did not hold. Nothing was committed. */
public final class ConditionFailedException extends BranchgraphException {
  public ConditionFailedException(String message) {
    super(ErrorCode.CONDITION_FAILED, message);
  }
}
