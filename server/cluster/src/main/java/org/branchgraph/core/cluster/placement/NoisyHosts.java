package org.branchgraph.core.cluster.placement;

import com.google.protobuf.UInt32Value;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Records each machine's {@link HostNoise}, and has groups led by the quietest of their members.
 * All of it is relative: however bad the machines are, nothing moves unless another is much better.
 */
final class NoisyHosts {
  private static final long RECORD_MILLIS = 5000;

  // In points of noise.
  private static final int CHANGE_MIN = 6;
  private static final int GAIN_MIN = 15;

  /** A change of the catalog's leader restarts the cluster's jobs. */
  private static final int CATALOG_GAIN_MIN = 30;

  /** Between two bad machines, the difference is mostly chance. */
  private static final double TIMES_QUIETER = 1.7;

  private static final double SUCCESSOR_BUSY_MAX = 0.7;

  private final Lane lane;
  private Deadline nextRecord;

  NoisyHosts(Lane lane) {
    this.lane = lane;
    nextRecord = lane.deadline(0);
  }

  static boolean isMuchQuieter(PlannedNodeLoad one, PlannedNodeLoad other) {
    return other.noise - one.noise >= GAIN_MIN && other.noise >= TIMES_QUIETER * one.noise;
  }

  /** A host that has just joined has no row yet, and one that has just turned noisy an old one. */
  private static boolean isConfirmed(Census census, PlannedNodeLoad planned) {
    return census.report(planned.node.getAddress()) instanceof NodeReport report
        && report.hasNoise()
        && 100 * report.getNoise() < planned.noise + CHANGE_MIN;
  }

  void record(Census census, Plan plan) {
    if (!nextRecord.passed()
        || !ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, census.view)) {
      return;
    }
    nextRecord = lane.deadline(RECORD_MILLIS);
    Map<String, Integer> changed = new TreeMap<>();
    for (PlannedNodeLoad planned : plan.working()) {
      if (census.report(planned.node.getAddress()) instanceof NodeReport report
          && report.hasNoise()) {
        int noise = Math.round(100 * report.getNoise());
        if (Math.abs(noise - planned.noise) >= CHANGE_MIN) {
          changed.putIfAbsent(planned.node.getHost(), noise);
        }
      }
    }
    if (changed.isEmpty()) {
      return;
    }
    Set<String> hosts = census.nodes().stream().map(NodeRow::getHost).collect(Collectors.toSet());
    plan.note(
        Plan.ROUTINE,
        view -> true,
        update -> {
          changed.forEach(
              (host, noise) -> update.put(HostNoise.TABLE, host, UInt32Value.of(noise)));
          census.view.rows(HostNoise.TABLE, "").keySet().stream()
              .filter(host -> !hosts.contains(host))
              .forEach(host -> update.remove(HostNoise.TABLE, host));
        });
  }

  static void moveLeaders(Census census, Plan plan) {
    // Idle machines seem noisy, and the next sync needs every node to lead, not a third of them.
    if (!plan.isBusy() && census.receivesSyncs()) {
      return;
    }
    for (Census.Group group : census.groups()) {
      PlannedNodeLoad from = plan.sender(group);
      boolean catalog = group.id() == CatalogMachine.GROUP;
      if (from.noise < (catalog ? CATALOG_GAIN_MIN : GAIN_MIN)
          || !plan.isFree(group)
          || !from.isPreferredBy(group)
          || plan.hasColdLeader(group)) {
        continue;
      }
      var unused =
          new Remedies(plan, from, group)
              .handOver(
                  to ->
                      isMuchQuieter(to, from)
                          && isConfirmed(census, to)
                          && (!catalog || from.noise - to.noise >= CATALOG_GAIN_MIN)
                          && plan.isCalm(to)
                          && to.lanes.busy(group) + from.costOfLeading(group) < SUCCESSOR_BUSY_MAX,
                  Comparator.comparingInt(planned -> planned.noise));
    }
  }
}
