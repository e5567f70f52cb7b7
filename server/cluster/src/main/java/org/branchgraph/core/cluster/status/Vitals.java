package org.branchgraph.core.cluster.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.FailingJobs;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/** What one node remembers of its troubles and its work. It lives on the control lane. */
public final class Vitals {
  private static final long HOUR = 3600 * Stamps.SECOND;
  private static final long NOT_YET = Long.MAX_VALUE;
  public static final long DAY = 24 * HOUR;

  /** Without a survey for so long, the catalog has had no leader in reach. */
  public static final long BREAK_MILLIS = 5000;

  private final Clock clock;
  private final NavigableMap<Long, Long> refusalsByHour = new TreeMap<>();
  private final List<FailingJobs> jobs = new ArrayList<>();
  private final MachineWatch machine = new MachineWatch();
  private Map<Integer, Long> termsLed = Map.of();
  private LongSupplier refusals = () -> 0;
  private long refusalsCounted = NOT_YET;
  private long refusedAt;
  private long overloadedAt;
  private long elections;
  private long surveyedAt;
  private long surveyedUntil;
  private long surveyedSince;
  private @Nullable Deadline nextSurvey;
  private volatile long syncSentAt;

  public Vitals(Clock clock) {
    this.clock = clock;
  }

  /** The front end's running total. Call it before the node starts. */
  public void countRefusalsWith(LongSupplier total) {
    refusals = total;
  }

  public MachineWatch machine() {
    return machine;
  }

  /** Call it for every lane before the node starts. */
  public void watch(FailingJobs ofLane) {
    jobs.add(ofLane);
  }

  /** Any thread may call. */
  public void noteSyncSent() {
    syncSentAt = clock.now();
  }

  /** How many terms this node has led, as far as its reports have shown them. */
  public long elections() {
    return elections;
  }

  /** Call it on joining, and for each report that is made while the catalog is in reach. */
  public void noteSurvey(Lane lane) {
    long now = clock.now();
    if (nextSurvey == null || nextSurvey.passed()) {
      surveyedUntil = surveyedAt;
      surveyedSince = now;
    }
    surveyedAt = now;
    nextSurvey = lane.deadline(BREAK_MILLIS);
  }

  /** Reports are made every second, so they serve as the samples. */
  public void complete(NodeReport.Builder report) {
    long now = clock.now();
    // The first report only takes the total, since a node refuses everybody while it starts.
    long total = refusals.getAsLong();
    long fresh = total - refusalsCounted;
    refusalsCounted = total;
    if (fresh > 0) {
      refusalsByHour.merge(now / HOUR, fresh, Long::sum);
      refusedAt = now;
    }
    refusalsByHour.headMap((now - DAY) / HOUR).clear();
    overloadedAt = report.getOverloaded() ? now : overloadedAt;
    countElections(report);
    machine.complete(report);
    jobs.forEach(ofLane -> report.addAllFailingJobs(ofLane.complaints()));
    report
        .setRefusals(refusalsByHour.values().stream().mapToLong(Long::longValue).sum())
        .setRefusedAt(refusalsByHour.isEmpty() ? 0 : refusedAt)
        .setOverloadedAt(overloadedAt > now - DAY ? overloadedAt : 0)
        .setSurveyedUntil(surveyedUntil)
        .setSurveyedSince(surveyedSince)
        .setSyncSentAt(syncSentAt);
  }

  private void countElections(NodeReport.Builder report) {
    Map<Integer, Long> led = new HashMap<>();
    for (ReplicaReport replica : report.getReplicasList()) {
      led.put(replica.getGroup(), replica.getTerm());
      elections += replica.getTerm() > termsLed.getOrDefault(replica.getGroup(), 0L) ? 1 : 0;
    }
    termsLed = led;
  }
}
