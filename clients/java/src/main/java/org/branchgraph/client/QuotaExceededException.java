package org.branchgraph.client;

import org.branchgraph.api.ErrorCode;

/** A user owns too many branches, or they store too much. Deleting always works. */
public final class QuotaExceededException extends DeniedException {
  QuotaExceededException(String message) {
    super(ErrorCode.QUOTA_EXCEEDED, message);
  }
}
