package org.branchgraph.core.usage;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UserUsage;

/** Adds up the reports of periods, lanes and nodes. */
final class UsageReports {
  static final int SLOWEST_MAX = 20;
  private static final int PERIOD_MAX = 60;
  static final int ACTIVITIES_MAX = 1000;
  static final Comparator<Activity> BY_TIME = Comparator.comparingDouble(Activity::getSeconds);

  private UsageReports() {}

  static UsageReport sum(List<UsageReport> parts) {
    return sum(parts, _ -> true);
  }

  static UsageReport sum(List<UsageReport> parts, Predicate<Activity> wanted) {
    return add(parts, all -> longest(all.stream().filter(wanted).toList(), SLOWEST_MAX));
  }

  /**
   * Keeps the slowest requests of all, and then those of each user and operation in turn. Otherwise
   * one job's requests would crowd out all that somebody may ask for later.
   */
  static UsageReport period(List<UsageReport> parts) {
    return add(parts, all -> all.size() <= PERIOD_MAX ? all : fairShare(all));
  }

  private static List<Activity> fairShare(List<Activity> all) {
    record Ranked(int turn, Activity request) {}
    Multiset<List<String>> seen = HashMultiset.create();
    List<Ranked> ranked = new ArrayList<>();
    for (Activity each : longest(all, all.size())) {
      int turn = seen.add(List.of(each.getUser(), each.getOperation()), 1);
      ranked.add(new Ranked(ranked.size() < SLOWEST_MAX ? 0 : turn, each));
    }
    ranked.sort(Comparator.comparingInt(Ranked::turn));
    return ranked.stream().limit(PERIOD_MAX).map(Ranked::request).toList();
  }

  private static UsageReport add(List<UsageReport> parts, UnaryOperator<List<Activity>> choose) {
    UsageReport.Builder sum = UsageReport.newBuilder();
    parts.forEach(sum::mergeFrom);
    Map<String, UserUsage> users = new TreeMap<>();
    sum.getUsersList().forEach(each -> users.merge(each.getUser(), each, UsageReports::plus));
    List<Activity> slowest = choose.apply(sum.getSlowestList());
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
