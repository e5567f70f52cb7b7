package org.branchgraph.pump;

import java.util.concurrent.atomic.AtomicReference;

/**
 * A node of the partner, with workers of its own for the chunks that its shards will store. So
 * while those shards have no leader or majority, no other chunk waits.
 */
final class Destination {
  final Workers workers;

  /** Whichever node has taken that one's place, as far as is known. Empty for any. */
  volatile String leader;

  private final AtomicReference<RuntimeException> failureOfJob;

  Destination(Workers workers, String leader, AtomicReference<RuntimeException> failureOfJob) {
    this.failureOfJob = failureOfJob;
    this.workers = workers;
    this.leader = leader;
  }

  /** A job that has failed at another destination would otherwise go on here for hours. */
  void requireJobAlive() {
    RuntimeException failure = failureOfJob.get();
    if (failure != null) {
      throw failure;
    }
  }
}
