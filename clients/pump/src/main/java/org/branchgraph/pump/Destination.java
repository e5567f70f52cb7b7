package org.branchgraph.pump;

import java.util.concurrent.atomic.AtomicReference;

/**
 * A node of the partner, with workers of its own for the chunks that its shards will store. So
 * while those shards have no leader or majority, no other chunk waits.
 */
final class Destination {
  final Workers workers;

  /** Its client address. Empty for any. */
  final String node;

  /** Whichever node has taken that one's place, as far as is known. Empty for any. */
  volatile String leader;

  private final AtomicReference<RuntimeException> failureOfJob;

  Destination(Workers workers, String node, AtomicReference<RuntimeException> failureOfJob) {
    this.failureOfJob = failureOfJob;
    this.workers = workers;
    this.node = node;
    leader = node;
  }

  /** Tells the other tasks of a failure at once, since those that take from a reserve run long. */
  void runOrFailJob(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      failureOfJob.set(e);
      throw e;
    }
  }

  /** A job that has failed at another destination would otherwise go on here for hours. */
  void requireJobAlive() {
    RuntimeException failure = failureOfJob.get();
    if (failure != null) {
      throw failure;
    }
  }
}
