package org.branchgraph.core.cluster.placement;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;

/**
 * The changes that can wait: it brings each shard's replicas together in one copyset, and evens out
 * the number and the size of replicas, and the number of leaders. It never touches a shard of forks
 * at work for the sake of evenness, since that would undo their packing.
 */
final class Balancer {
  private static final int COPYSETS_PER_ROUND = 32;

  /** A move must leave the giver at least this share of the shard above where the receiver was. */
  private static final double MARGIN = 1.5;

  /** Data grows and shrinks, so a smaller difference is not worth a copy. */
  private static final double DIFFERENCE_MIN = 0.1;

  /** A lane is given nothing that would leave it busier than this. */
  private static final double BUSY_MAX = 0.5;

  /** Of the commits that machines with forks usually lead. */
  private static final double CROWDED = 1.5;

  /** Of what a crowded machine leads. Its successor must stay below that, or they might swap. */
  private static final double SUCCESSOR_BELOW = 0.85;

  private final Plan plan;

  private Balancer(Plan plan) {
    this.plan = plan;
  }

  static void plan(Census census, Plan plan, boolean strained) {
    Balancer balancer = new Balancer(plan);
    census.groups().forEach(balancer::keepStandIn);
    double crowdedAbove = CROWDED * plan.usualForkCommits();
    census.groups().forEach(group -> balancer.leaveCrowdedMachine(group, crowdedAbove));
    if (!plan.isRepairing() && !plan.awaitsWarming()) {
      census.groups().forEach(balancer::bringHome);
      if (!strained && census.groups().stream().noneMatch(each -> isBeingSpread(census, each))) {
        balancer.evenCopysets();
        plan.working().forEach(balancer::evenReplicas);
        plan.working().forEach(balancer::evenLeaders);
      }
    }
  }

  /** A new mirror's shards lie together for a moment, before they reach their copysets. */
  private static boolean isBeingSpread(Census census, Census.Group group) {
    return group.change != null
        && census.view.branch(Keys.layerAt(group.row.getFrom())) instanceof Branch layer
        && layer.getMirror()
        && layer.getPublishedCount() == 0;
  }

  /**
   * A node that has been away would take all its shards back at once, and be sent their clients
   * meanwhile. Without that claim, it is given work as any light node is: when it is fit for it.
   * Nor do forks at work go back after a stall, which would cost them a second change of leader,
   * unless they now share a lane with others, or have come to a worse machine.
   */
  private void keepStandIn(Census.Group group) {
    Member leader = group.leader();
    if (leader == null || !plan.isFree(group) || group.row.getMembersList().indexOf(leader) <= 0) {
      return;
    }
    PlannedNodeLoad preferred = plan.planned(group.row.getMembers(0));
    PlannedNodeLoad standIn = plan.planned(leader);
    if (!preferred.available && group.isPacked() && passOn(group, standIn)) {
      return;
    }
    boolean stays =
        preferred.ready
            ? group.isPacked()
                && standIn.ready
                && !NoisyHosts.isMuchQuieter(preferred, standIn)
                && !plan.hasJustChanged(preferred)
                && !plan.mayAwaitHandover(group)
                && !leadsOtherForks(standIn, group)
            : plan.isBusy() || group.isPacked();
    if (stays && standIn.working) {
      plan.prefer(group, leader);
    }
  }

  /**
   * An election goes by the logs, and may have put the forks on a machine that leads many others.
   */
  private boolean passOn(Census.Group group, PlannedNodeLoad standIn) {
    double clearlyLess = standIn.machine.forkCommits() - group.commitsPerSecond() / 4;
    return new Remedies(plan, standIn, group)
        .handOver(
            to -> to.machine.forkCommits() < clearlyLess && !NoisyHosts.isMuchQuieter(standIn, to));
  }

  /**
   * Elections and hot forks may leave one machine with several busy lanes, where any burst fills
   * the cores or the network card. A lane's forks go together, so they stay packed.
   */
  private void leaveCrowdedMachine(Census.Group group, double crowdedAbove) {
    PlannedNodeLoad from = plan.sender(group);
    double led = from.machine.forkCommits();
    if (group.isPacked()
        && led > crowdedAbove
        && !plan.isDividing()
        && plan.isFree(group)
        && from.isPreferredBy(group)
        && !plan.hasJustMoved(group)
        && !plan.hasJustChanged(from)
        && !leadsOtherForks(from, group)) {
      var unused =
          new Remedies(plan, from, group)
              .handOver(
                  to ->
                      to.machine.forkCommits() + group.commitsPerSecond() < SUCCESSOR_BELOW * led
                          && plan.isCalm(to)
                          && !leadsOtherForks(to, group)
                          && !NoisyHosts.isMuchQuieter(from, to),
                  Comparator.comparingDouble(to -> to.machine.forkCommits()));
    }
  }

  /** On the group's lane. */
  private static boolean leadsOtherForks(PlannedNodeLoad node, Census.Group group) {
    return node.shardsAtWorkOn(node.lanes.laneOf(group.id())).stream()
        .anyMatch(other -> !other.equals(group) && other.isPacked() && node.isPreferredBy(other));
  }

  private void bringHome(Census.Group group) {
    Copyset home = plan.home(group);
    if (home == null || !plan.isFree(group) || !group.isWhole()) {
      return;
    }
    for (Member member : group.row.getMembersList()) {
      if (!plan.isAtHome(group, plan.planned(member))) {
        List<PlannedNodeLoad> fit =
            home.seats.stream().filter(planned -> planned.hasDiskFor(group.bytes())).toList();
        PlannedNodeLoad to = plan.target(group, member, false, fit);
        if (to != null) {
          plan.move(group, member, to, "to keep the shard in one copyset");
          return;
        }
      }
    }
  }

  private boolean isMovable(Census.Group group) {
    return group.id() != CatalogMachine.GROUP
        && plan.isFree(group)
        && group.isWhole()
        && !group.isPacked()
        && group.row.getMembersList().stream()
            .allMatch(each -> plan.isAtHome(group, plan.planned(each)));
  }

  private static boolean isWorthMoving(double from, double to, double weight) {
    return from - to > Math.max(MARGIN * weight, DIFFERENCE_MIN * from);
  }

  /** Whether the node has the time for what the group's leader does, and that one to pass it on. */
  private boolean hasTime(PlannedNodeLoad to, Census.Group group) {
    LaneLoads leader = plan.sender(group).lanes;
    double share = group.isIdle() ? 0 : leader.leading(group) + leader.following(group);
    return to.lanes.busy(group) + share < BUSY_MAX
        && leader.busy(group) < OverloadRebalancer.OVERLOADED;
  }

  /** Pairs the heaviest sets with the lightest. */
  private void evenCopysets() {
    List<Copyset> sets =
        plan.copysets().stream().sorted(Comparator.comparingDouble(Copyset::weight)).toList();
    Iterator<Copyset> light =
        sets.stream().filter(set -> set.canTake(0)).limit(COPYSETS_PER_ROUND).toList().iterator();
    Copyset to = light.hasNext() ? light.next() : null;
    for (Copyset from : sets.reversed()) {
      while (to != null && shed(from, to)) {
        to = light.hasNext() ? light.next() : null;
      }
    }
  }

  private boolean shed(Copyset from, Copyset to) {
    double heavy = from.weight();
    double light = to.weight();
    boolean lastOpen = from.openShards().size() == 1;
    return from.shards.stream()
        .filter(each -> isWorthMoving(heavy, light, (from.weightOf(each) + to.weightOf(each)) / 2))
        .filter(each -> isMovable(each) && !(lastOpen && RangePlanner.isOpen(each.row)))
        .filter(
            each ->
                to.canTake(each.bytes())
                    && to.seats.stream().allMatch(planned -> hasTime(planned, each)))
        .sorted(Comparator.comparingLong(each -> -each.bytes()))
        .anyMatch(each -> plan.rehome(each, to.seats, false, "to even the copysets"));
  }

  private void evenReplicas(PlannedNodeLoad from) {
    for (Census.Group group : from.groups) {
      Predicate<PlannedNodeLoad> isLighter =
          to -> hasTime(to, group) && isWorthMoving(from.weight, to.weight, plan.weight(group));
      if (plan.isCalm(from)
          && isMovable(group)
          && new Remedies(plan, from, group)
              .moveWithinCopyset(isLighter, false, "to even the nodes")) {
        return;
      }
    }
  }

  private void evenLeaders(PlannedNodeLoad from) {
    for (Census.Group group : from.groups) {
      Predicate<PlannedNodeLoad> leadsFewer =
          to ->
              plan.isCalm(to)
                  && hasTime(to, group)
                  && from.leaders > to.leaders + 1
                  && to.noise <= from.noise;
      if (from.isPreferredBy(group)
          && plan.isCalm(from)
          && isMovable(group)
          && new Remedies(plan, from, group)
              .handOver(leadsFewer, Comparator.comparingInt(planned -> planned.leaders))) {
        return;
      }
    }
  }
}
