package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** Another entity links to the one to be deleted. Nothing was committed. */
public final class StillLinkedException extends BranchgraphException {
  public StillLinkedException(String message) {
    super(ErrorCode.STILL_LINKED, message);
  }
}
