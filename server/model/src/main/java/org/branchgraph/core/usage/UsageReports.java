package org.branchgraph.core.usage;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UserUsage;

/** Adds up the reports of periods, lanes and nodes. */
final class UsageReports {
  static final int SLOWEST_MAX = 20;
  static final int ACTIVITIES_MAX = 1000;
  static final Comparator<Activity> BY_TIME = Comparator.comparingDouble(Activity::getSeconds);

  private UsageReports() {}

  static UsageReport sum(List<UsageReport> parts) {
    UsageReport.Builder sum = UsageReport.newBuilder();
    parts.forEach(sum::mergeFrom);
    Map<String, UserUsage> users = new TreeMap<>();
    sum.getUsersList().forEach(each -> users.merge(each.getUser(), each, UsageReports::plus));
    List<Activity> slowest = longest(sum.getSlowestList(), SLOWEST_MAX);
    // Each lane names its node.
    Set<String> started = new TreeSet<>(sum.getStartedList());
    sum.clearStarted().addAllStarted(started).clearUsers().clearSlowest().addAllSlowest(slowest);
    users.values().stream()
        .sorted(Comparator.comparingDouble(UserUsage::getCpuSeconds).reversed())
        .forEach(sum::addUsers);
    return sum.build();
  }

  static ActivityReport join(List<ActivityReport> parts) {
    ActivityReport.Builder all = ActivityReport.newBuilder();
    parts.forEach(all::mergeFrom);
    List<Activity> oldest = longest(all.getActivitiesList(), ACTIVITIES_MAX);
    return all.clearActivities().addAllActivities(oldest).build();
  }

  private static List<Activity> longest(List<Activity> all, int most) {
    return all.stream().collect(Comparators.greatest(most, BY_TIME));
  }

  private static UserUsage plus(UserUsage one, UserUsage other) {
    return one.toBuilder()
        .setCpuSeconds(one.getCpuSeconds() + other.getCpuSeconds())
        .setReads(one.getReads() + other.getReads())
        .setCommits(one.getCommits() + other.getCommits())
        .setBytes(one.getBytes() + other.getBytes())
        .build();
  }
}
