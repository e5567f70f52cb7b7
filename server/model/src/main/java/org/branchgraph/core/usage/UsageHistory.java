package org.branchgraph.core.usage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.branchgraph.api.Activity;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UserUsage;
import org.branchgraph.core.runtime.Lane;

/**
 * One lane's usage over the last week. Neighbouring periods are joined as they age, so about a
 * hundred cover it.
 */
final class UsageHistory {
  private static final long KEPT_NANOS = Duration.ofDays(7).toNanos();
  private static final int AGE_PER_LENGTH = 9;
  private static final long SLOW_NANOS_MIN = 10_000_000;

  private record Period(long fromNanos, long toNanos, UsageReport usage) {}

  private final Lane lane;
  private final LongSupplier unixMillis;
  private final long startedNanos;

  /** Oldest first. */
  private final List<Period> periods = new ArrayList<>();

  private final Queue<Activity> slowest = new PriorityQueue<>(UsageReports.BY_TIME);
  private long slowNanos = SLOW_NANOS_MIN;
  private long closedNanos;

  UsageHistory(Lane lane, LongSupplier unixMillis) {
    this.lane = lane;
    this.unixMillis = unixMillis;
    startedNanos = lane.nanos();
    closedNanos = startedNanos;
  }

  boolean isAmongSlowest(long nanos) {
    return nanos > slowNanos;
  }

  void noteSlow(Activity.Builder request, long nanos) {
    slowest.add(lasting(request, nanos));
    if (slowest.size() > UsageReports.SLOWEST_MAX) {
      slowNanos = (long) (slowest.remove().getSeconds() * 1e9);
    }
  }

  Activity lasting(Activity.Builder activity, long nanos) {
    return activity
        .setSeconds(nanos / 1e9)
        .setBeganUnixMillis(unixMillis.getAsLong() - nanos / 1_000_000)
        .build();
  }

  void closePeriod(List<UserUsage> users) {
    long now = lane.nanos();
    if (!users.isEmpty() || !slowest.isEmpty()) {
      UsageReport usage =
          UsageReport.newBuilder().addAllUsers(users).addAllSlowest(slowest).build();
      periods.add(new Period(closedNanos, now, usage));
    }
    closedNanos = now;
    slowest.clear();
    slowNanos = SLOW_NANOS_MIN;

    periods.removeIf(period -> now - period.toNanos() > KEPT_NANOS);
    for (int i = periods.size() - 1; i > 0; i--) {
      Period older = periods.get(i - 1);
      Period newer = periods.get(i);
      if (newer.toNanos() - older.fromNanos() <= (now - older.fromNanos()) / AGE_PER_LENGTH) {
        UsageReport both = UsageReports.sum(List.of(older.usage(), newer.usage()));
        periods.set(i - 1, new Period(older.fromNanos(), newer.toNanos(), both));
        periods.remove(i);
      }
    }
  }

  boolean reachesBack(long millis) {
    return (lane.nanos() - startedNanos) / 1_000_000 >= millis;
  }

  List<UsageReport> last(long millis) {
    long now = lane.nanos();
    return periods.stream()
        .filter(period -> (now - period.toNanos()) / 1_000_000 < millis)
        .map(Period::usage)
        .toList();
  }
}
