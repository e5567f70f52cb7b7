package org.branchgraph.core.usage;

import org.branchgraph.api.UserUsage;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stopwatch;

/** What one user has used of one lane in the last few seconds. */
public final class Tab {
  private final String user;
  private final Lane lane;
  private final UsageHistory history;
  private final Stopwatch stopwatch;
  private long reads;
  private long commits;
  private long bytes;

  Tab(String user, Lane lane, UsageHistory history) {
    this.user = user;
    this.lane = lane;
    this.history = history;
    stopwatch = new Stopwatch(lane, user);
  }

  public Stopwatch stopwatch() {
    return stopwatch;
  }

  public void countRead() {
    reads++;
  }

  public void countCommit() {
    commits++;
  }

  public void countBytes(long more) {
    bytes += more;
  }

  /** Notes the end of one of the task's requests, in case it was slow. */
  public void answered(Task task, long beganNanos) {
    long nanos = lane.nanos() - beganNanos;
    if (history.isAmongSlowest(nanos)) {
      history.noteSlow(task.describe().setUser(user), nanos);
    }
  }

  UserUsage take() {
    UserUsage usage =
        UserUsage.newBuilder()
            .setUser(user)
            .setCpuSeconds(stopwatch.takeNanos() / 1e9)
            .setReads(reads)
            .setCommits(commits)
            .setBytes(bytes)
            .build();
    reads = 0;
    commits = 0;
    bytes = 0;
    return usage;
  }
}
