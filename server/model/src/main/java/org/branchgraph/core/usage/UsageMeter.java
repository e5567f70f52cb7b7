package org.branchgraph.core.usage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.branchgraph.api.Activity;
import org.branchgraph.api.UserUsage;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stopwatch;

/** What one user has used of one lane in the last few seconds. */
public final class UsageMeter {
  private static final long SLOW_NANOS_MIN = 10_000_000;

  private final String user;
  private final Lane lane;
  private final UsageHistory history;
  private final Stopwatch stopwatch;
  private final Map<Object, Queue<Activity>> slowest = new LinkedHashMap<>();
  private long reads;
  private long commits;
  private long bytes;

  UsageMeter(String user, Lane lane, UsageHistory history) {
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
    if (nanos <= SLOW_NANOS_MIN) {
      return;
    }
    Queue<Activity> kept =
        slowest.computeIfAbsent(task.operation(), _ -> new PriorityQueue<>(UsageReports.BY_TIME));
    if (kept.size() == UsageReports.SLOWEST_MAX && nanos / 1e9 > kept.element().getSeconds()) {
      kept.remove();
    }
    if (kept.size() < UsageReports.SLOWEST_MAX) {
      kept.add(history.lasting(task.describe().setUser(user), nanos));
    }
  }

  List<Activity> takeSlowest() {
    List<Activity> all = slowest.values().stream().flatMap(Queue::stream).toList();
    slowest.clear();
    return all;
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
