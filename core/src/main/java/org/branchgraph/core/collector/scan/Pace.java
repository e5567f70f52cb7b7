package org.branchgraph.core.collector.scan;

import java.util.function.Supplier;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replicas;

/**
 * Runs a lane's background scans on worker threads: at full speed while its shards are quiet, and
 * one at a time, with rests, while they are busy with commits.
 */
public final class Pace {
  private static final long SAMPLE_MILLIS = 250;
  private static final long BUSY_COMMITS_PER_SAMPLE = 25;
  private static final int REST_PER_WORK = 4;

  private final Lane lane;
  private final Replicas replicas;
  private final Turns turns = new Turns();
  private long commits;
  private boolean busy;
  private long restUntilNanos;

  public Pace(Lane lane, Replicas replicas) {
    this.lane = lane;
    this.replicas = replicas;
    restUntilNanos = lane.nanos();
    lane.every(SAMPLE_MILLIS, this::sample);
  }

  /** The work should take some milliseconds. */
  public <T> T run(Supplier<T> work) {
    return busy ? turns.take(() -> restAndRun(work)) : lane.offload(work).await();
  }

  private <T> T restAndRun(Supplier<T> work) {
    long restMillis = (restUntilNanos - lane.nanos()) / 1_000_000;
    if (restMillis > 0) {
      lane.sleep(Math.min(restMillis, SAMPLE_MILLIS));
    }
    long began = lane.nanos();
    T result = lane.offload(work).await();
    restUntilNanos = lane.nanos() + REST_PER_WORK * (lane.nanos() - began);
    return result;
  }

  private void sample() {
    long before = commits;
    commits = replicas.all().stream().mapToLong(replica -> replica.load().commits()).sum();
    busy = commits - before >= BUSY_COMMITS_PER_SAMPLE;
  }
}
