package org.branchgraph.core.query.push;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;

/** Hands one lane's work for queries to workers, and holds it back while commits need the cores. */
final class QueryWorkers {
  private static final int AT_ONCE = 4;

  /** From this rate of the lane's replicas on, queries get a quarter of a core. */
  private static final int BUSY_COMMITS_PER_SECOND = 100;

  private static final int SHARE_WHEN_BUSY = 4;

  /** So much of a pause may be owed, so that a single short query never waits. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Lane lane;
  private final Replicas replicas;
  private final Gate gate = new Gate(AT_ONCE);
  private long sampledNanos;
  private long commitsSampled;
  private boolean busy;
  private long owedUntilNanos;

  QueryWorkers(Lane lane, Replicas replicas) {
    this.lane = lane;
    this.replicas = replicas;
    sampledNanos = lane.nanos();
    owedUntilNanos = sampledNanos;
  }

  <T> T compute(Supplier<T> work) {
    return gate.pass(
        () -> {
          long overdue = owedUntilNanos - CREDIT_NANOS - lane.nanos();
          if (overdue > 0) {
            lane.sleep(TimeUnit.NANOSECONDS.toMillis(overdue));
          }
          long began = lane.nanos();
          Promise<T> result = lane.offload(work);
          result.settle();
          if (isBusy()) {
            owedUntilNanos =
                Math.max(owedUntilNanos, began) + SHARE_WHEN_BUSY * (lane.nanos() - began);
          }
          return result.await();
        });
  }

  void run(Runnable work) {
    compute(
        () -> {
          work.run();
          return Done.DONE;
        });
  }

  /** So that the caller can read its next page meanwhile. */
  Promise<Done> start(Runnable work) {
    return lane.start(() -> run(work));
  }

  private boolean isBusy() {
    long passed = lane.nanos() - sampledNanos;
    if (passed > SAMPLE_NANOS) {
      long commits = replicas.all().stream().mapToLong(Replica::commitsApplied).sum();
      busy = commits - commitsSampled > BUSY_COMMITS_PER_SECOND * (passed / 1e9);
      commitsSampled = commits;
      sampledNanos += passed;
    }
    return busy;
  }
}
