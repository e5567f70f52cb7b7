package org.branchgraph.core.shard;

import org.branchgraph.api.CommitId;
import org.branchgraph.core.runtime.Stamps;

/** One try at a commit. A new one starts only when the last is known to have failed. */
public record Attempt(CommitId id, int number) {
  /** In a refusal, stands for every attempt. */
  static final int ALL = Integer.MAX_VALUE;

  /** How long after it was sent a commit is admitted, and so how long refusals must be kept. */
  static final long ADMISSION_WINDOW = 300 * Stamps.SECOND;

  static Attempt of(CommitRequest request) {
    return new Attempt(request.getId(), request.getAttempt());
  }

  /** With stamp 0, the decision to abort. */
  public Decision decided(long stamp) {
    return Decision.newBuilder().setId(id).setAttempt(number).setStamp(stamp).build();
  }
}
