package org.branchgraph.core.cluster.placement;

import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;

/**
 * Marks the nodes whose messages keep taking much longer than their peers', or are often lost, or
 * whose processors are withheld or whose disks are slow, and takes their leaderships away. A
 * majority does without a slow follower, but every request waits for its leader.
 */
final class Stragglers {
  /** With this much more, a node cannot answer a strong transaction in time. */
  private static final long LATE_MILLIS = 30;

  /** A strong transaction has so many packets that one in a hundred then loses two. */
  private static final double RESENT_SHARE = 0.02;

  /** It is stolen in slices of many milliseconds, for which every request there waits. */
  private static final double STOLEN_SHARE = 0.25;

  private static final long SYNC_MILLIS = 50;

  /** A full machine that leads so many times the usual commits is late through its own load. */
  private static final double OUTSTANDING = 1.3;

  /** Where all machines are short of processors, some node is always that much behind. */
  private static final int TIMES_USUAL = 5;

  /** The usual time varies from round to round, which must not end a suspicion. */
  private static final int TIMES_USUAL_FOR_SUSPECT = 3;

  /** On virtual machines a third of the nodes may be five times as late as the median one. */
  private static final int TIMES_MOST = 3;

  /** A tenth of the nodes may be late together, and in a small cluster those of three machines. */
  private static final int LATE_ONE_IN = 10;

  private static final int LATE_NODES_MIN = 15;

  private static final long SLOW_AFTER_MILLIS = 2500;

  /** The next placement controller has yet to begin its own watch. */
  private static final long SUSPECTED_AFTER_MILLIS = 1500;

  private static final long RECOVERED_AFTER_MILLIS = 15_000;

  private static final double SUCCESSOR_BUSY_MAX = 0.95;

  private static final String EVERYONE = "";

  /** Of the nodes that behave otherwise than they are marked. */
  private final Streaks<String> changed;

  private long travelMillisMin = Long.MAX_VALUE;

  Stragglers(Lane lane) {
    changed = new Streaks<>(lane);
  }

  void plan(Census census, Plan plan) {
    changed.beginRound();
    suspectSelf(census, plan);
    double resentMax =
        Math.max(RESENT_SHARE, TIMES_USUAL * median(census, plan, NodeReport::getResentShare));
    double stolenMax =
        Math.max(STOLEN_SHARE, TIMES_USUAL * median(census, plan, NodeReport::getStolenShare));
    double syncMillisMax =
        Math.max(SYNC_MILLIS, TIMES_USUAL * median(census, plan, NodeReport::getSyncMillis));
    double lateMillisMax = Math.max(LATE_MILLIS, TIMES_MOST * mostlyBelow(census, plan));
    double forkCommitsUsual = OUTSTANDING * plan.usualForkCommits();
    for (PlannedNodeLoad planned : plan.working()) {
      String node = planned.node.getAddress();
      boolean slow = planned.node.getSlow();
      NodeReport report = reportOf(census, planned);
      long usual = report.getTravelMillis() - report.getLateMillis();
      int times = slow || changed.wasExtended(node) ? TIMES_USUAL_FOR_SUSPECT : TIMES_USUAL;
      boolean sendsLate =
          (report.getLateMillis() > lateMillisMax && report.getTravelMillis() > times * usual)
              || report.getResentShare() > resentMax;
      // Its load would make the next machine as late, and the mark would keep it from being shared.
      boolean ownLoad =
          planned.machine.isFull() && planned.machine.forkCommits() > forkCommitsUsual;
      planned.machine.congested |= sendsLate && ownLoad;
      boolean late =
          (sendsLate && !ownLoad)
              || report.getStolenShare() > stolenMax
              || (plan.isBusy()
                  && report.getSyncMillis() > syncMillisMax
                  && !planned.machine.hasFullLane());
      if (late != slow
          && changed.extend(node) >= (slow ? RECOVERED_AFTER_MILLIS : SLOW_AFTER_MILLIS)
          && !planned.rowChanged) {
        plan.setSlow(planned.node, late);
        slow = late;
      }
      if (slow) {
        planned.groups.forEach(group -> handOver(plan, planned, group));
      }
    }
  }

  /**
   * If all others have become late at once, it may be the placement controller that is. Another one
   * can tell.
   */
  private void suspectSelf(Census census, Plan plan) {
    Census.Group catalog = Invariants.present(census.group(CatalogMachine.GROUP), "the catalog");
    PlannedNodeLoad self = plan.sender(catalog);
    // Its neighbours' messages do not leave the machine, so they are prompt even if that is late.
    boolean oneMachine =
        plan.working().stream().allMatch(planned -> planned.machine.equals(self.machine));
    OptionalLong travel =
        plan.working().stream()
            .filter(
                planned ->
                    oneMachine ? !planned.equals(self) : !planned.machine.equals(self.machine))
            .filter(planned -> !planned.node.getSlow())
            .mapToLong(planned -> reportOf(census, planned).getTravelMillis())
            .min();
    if (travel.isPresent()) {
      travelMillisMin = Math.min(travelMillisMin, travel.getAsLong());
      if (travel.getAsLong() - travelMillisMin > LATE_MILLIS
          && changed.extend(EVERYONE) >= SUSPECTED_AFTER_MILLIS) {
        travelMillisMin = Long.MAX_VALUE;
        handOver(plan, self, catalog);
      }
    }
  }

  private static double median(Census census, Plan plan, ToDoubleFunction<NodeReport> figure) {
    double[] all = sorted(census, plan, figure);
    return all.length == 0 ? 0 : all[all.length / 2];
  }

  /** The lateness that only a few nodes exceed. */
  private static double mostlyBelow(Census census, Plan plan) {
    double[] all = sorted(census, plan, NodeReport::getLateMillis);
    int few = Math.max(LATE_NODES_MIN, all.length / LATE_ONE_IN);
    return all.length <= 2 * few ? 0 : all[all.length - few - 1];
  }

  private static double[] sorted(Census census, Plan plan, ToDoubleFunction<NodeReport> figure) {
    return plan.working().stream()
        .map(planned -> reportOf(census, planned))
        .mapToDouble(figure)
        .sorted()
        .toArray();
  }

  private static NodeReport reportOf(Census census, PlannedNodeLoad planned) {
    return Invariants.present(census.report(planned.node.getAddress()), "a working node's report");
  }

  private static void handOver(Plan plan, PlannedNodeLoad from, Census.Group group) {
    if (from.isPreferredBy(group) && plan.isFree(group)) {
      // The successor's lane counts what it has just been given, so busy shards part.
      var unused =
          new Remedies(plan, from, group)
              .handOver(
                  to ->
                      !group.isPacked()
                          || to.lanes.busy(group) + from.costOfLeading(group) < SUCCESSOR_BUSY_MAX);
    }
  }
}
