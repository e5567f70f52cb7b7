package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.ShardPart;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One round's decisions, at most one for a group, and what each node will carry after them. */
public final class Plan {
  private static final Logger LOG = LoggerFactory.getLogger(Plan.class);
  private static final int WARMING_ONE_IN = 6;

  /** In place of the description of a step that is too frequent to be logged. */
  static final String ROUTINE = "";

  /** It is taken only if what it was planned on still holds. */
  private record Step(
      String description, Predicate<CatalogView> holds, Consumer<Catalog.Update> action) {}

  private final Census census;
  private final Cooldowns cooldowns;
  private final Map<String, Machine> machines = new HashMap<>();
  private final boolean busy;
  private final double usualStretch;
  private final List<NodeRow> staying;
  private final Map<String, PlannedNodeLoad> seats = new LinkedHashMap<>();
  private final List<Copyset> copysets = new ArrayList<>();
  private final Map<Integer, Copyset> homes = new HashMap<>();
  private final Map<Integer, Spread> spreads = new HashMap<>();
  private final Set<Integer> decided = new HashSet<>();
  private final List<Step> steps = new ArrayList<>();
  private final ShardIds shardIds;

  private boolean dividing;

  public Plan(Census census, Cooldowns cooldowns) {
    this.census = census;
    this.cooldowns = cooldowns;
    busy = census.isBusy();
    shardIds = new ShardIds(census.view);

    staying = NodeRoster.staying(census.view);
    for (NodeRow node : census.nodes()) {
      String address = node.getAddress();
      Machine machine = machines.computeIfAbsent(node.getHost(), unused -> new Machine());
      seats.put(
          address,
          new PlannedNodeLoad(node, census, busy && cooldowns.hasJustReturned(address), machine));
    }
    usualStretch =
        machines.values().stream()
            .filter(machine -> machine.hasWork() && !machine.isStarved())
            .mapToDouble(Machine::stretch)
            .average()
            .orElse(1);
    formCopysets();
    for (Census.Group group : census.groups()) {
      for (Member member : group.row.getMembersList()) {
        planned(member).groups.add(group);
        carry(planned(member), group, member, 1);
      }
      group.row.getMembersList().stream()
          .map(this::planned)
          .filter(planned -> planned.copyset != null)
          .findFirst()
          .ifPresent(planned -> settle(group, planned));
      Change change = group.change;
      if (change != null && change.hasJoining()) {
        noteCopy(
            group, change.hasLeaving() ? change.getLeaving() : null, planned(change.getJoining()));
      }
    }
    census.groups().forEach(this::expectParts);
  }

  private void expectParts(Census.Group group) {
    if (group.change != null && GroupChanges.isDivision(group.change)) {
      group.change.getPartsList().stream()
          .filter(
              part -> part.getFrom() >= group.row.getFrom() && part.getFrom() < group.row.getTo())
          .forEach(part -> expect(group, part));
    }
  }

  private void formCopysets() {
    List<List<NodeRow>> sets = Copysets.of(census.view);
    for (List<NodeRow> set : sets) {
      Copyset copyset = new Copyset(set.stream().map(this::planned).toList(), census.rules);
      copyset.seats.forEach(planned -> planned.copyset = copyset);
      copysets.add(copyset);
    }
    if (!Copysets.areRecorded(census.view, sets)) {
      steps.add(
          new Step(
              "Grouping the nodes in %s copysets".formatted(sets.size()),
              view -> true,
              update -> Copysets.record(update, sets)));
    }
  }

  /** Makes the node's copyset the shard's home. The catalog has none: it is better spread wide. */
  private void settle(Census.Group group, PlannedNodeLoad planned) {
    if (group.id() != CatalogMachine.GROUP && planned.copyset != null) {
      Copyset former = homes.put(group.id(), planned.copyset);
      if (former != null) {
        former.shards.remove(group);
      }
      planned.copyset.shards.add(group);
    }
  }

  List<Copyset> copysets() {
    return copysets;
  }

  /**
   * The copyset that the shard belongs in: its preferred leader's. So to move a shard to another
   * set is to move that replica, and the others follow.
   */
  @Nullable Copyset home(Census.Group group) {
    return homes.get(group.id());
  }

  boolean isAtHome(Census.Group group, PlannedNodeLoad planned) {
    return home(group) == null || Objects.equals(home(group), planned.copyset);
  }

  private PlannedNodeLoad planned(NodeRow node) {
    return Invariants.present(seats.get(node.getAddress()), "a seat");
  }

  PlannedNodeLoad planned(Member member) {
    return Invariants.present(seats.get(member.getNode()), "the node of a member");
  }

  List<PlannedNodeLoad> working() {
    return seats.values().stream().filter(planned -> planned.working).toList();
  }

  /** Whether replicas are on their way off nodes that cannot keep them. */
  boolean isRepairing() {
    return seats.values().stream().anyMatch(planned -> planned.leaving > 0 && !planned.available);
  }

  /** Whether parts of a hot fork are on their way, and so count on two machines. */
  boolean isDividing() {
    return dividing;
  }

  boolean isBusy() {
    return busy;
  }

  /** Whether so many nodes are about to be ready that the first few should not be given it all. */
  boolean awaitsWarming() {
    long warming =
        seats.values().stream()
            .filter(planned -> planned.available && !planned.ready && !planned.node.getSlow())
            .count();
    return warming * WARMING_ONE_IN > seats.size();
  }

  /** Whether the node may take part in a change that could wait. */
  boolean isCalm(PlannedNodeLoad planned) {
    return !busy || !(hasJustChanged(planned) || planned.machine.isStarved());
  }

  boolean hasJustChanged(PlannedNodeLoad planned) {
    return cooldowns.hasJustChanged(planned.node.getAddress());
  }

  boolean hasJustMoved(Census.Group group) {
    return cooldowns.wasJustHandedOver(group.id());
  }

  /** Whether its reported leader may be the one that was just asked to give way. */
  boolean mayAwaitHandover(Census.Group group) {
    return cooldowns.mayAwaitHandover(group.id());
  }

  /** Whether its forks came to their leader so lately that they cost it more than they will. */
  boolean hasColdLeader(Census.Group group) {
    return cooldowns.hasColdLeader(group.id())
        || cooldowns.hasNewWork(group.row.getMembers(0).getNode());
  }

  /**
   * The {@link Machine#stretch} that work would meet there. An idle machine cannot show its own.
   */
  double stretchAt(PlannedNodeLoad planned) {
    return planned.machine.hasWork() ? planned.machine.stretch() : usualStretch;
  }

  /** The median of the machines that lead forks at work; 0 if there is none. */
  double usualForkCommits() {
    double[] led =
        machines.values().stream()
            .mapToDouble(Machine::forkCommits)
            .filter(each -> each > 0)
            .sorted()
            .toArray();
    return led.length == 0 ? 0 : led[led.length / 2];
  }

  /** Whether the group has just regained its majority. */
  boolean hasBacklog(Census.Group group) {
    List<Member> members = group.row.getMembersList();
    return 2 * members.stream().filter(each -> cooldowns.hasJustReturned(each.getNode())).count()
        > members.size();
  }

  /** Of those that have enough work to tell. */
  boolean areMostOthersStarved(Machine one) {
    List<Machine> others =
        machines.values().stream().filter(other -> other.hasWork() && !other.equals(one)).toList();
    return 2 * others.stream().filter(Machine::isStarved).count() > others.size();
  }

  /** How many nodes are not being retired. */
  int size() {
    return staying.size();
  }

  double weight(Census.Group group) {
    return PlannedNodeLoad.weightOf(group, census.rules);
  }

  /** Whether the group has a leader to carry out a change, and none yet to carry out. */
  boolean isFree(Census.Group group) {
    return group.leader() != null && group.change == null && !decided.contains(group.id());
  }

  /** Whether the node may hold a replica of the group, in place of this member if one is given. */
  Predicate<PlannedNodeLoad> suits(Census.Group group, @Nullable Member leaving) {
    List<NodeRow> others = NodeRoster.nodesOf(census.view, group.row, leaving);
    Spread spread = spreads.computeIfAbsent(others.size() + 1, size -> Spread.of(staying, size));
    return planned ->
        spread.allows(planned.node, others) && !census.lacksRoom(planned.node.getAddress(), group);
  }

  /** A node for a replica that must have one: in the shard's copyset, if any there will do. */
  public @Nullable PlannedNodeLoad target(
      Census.Group group, @Nullable Member leaving, boolean urgent) {
    List<PlannedNodeLoad> fit =
        seats.values().stream()
            .filter(planned -> planned.available && isAtHome(group, planned))
            .filter(planned -> planned.hasDiskFor(group.bytes()) && !planned.groups.contains(group))
            .filter(suits(group, leaving))
            .toList();
    return target(group, leaving, urgent, fit.isEmpty() ? seats.values() : fit);
  }

  /**
   * The lightest of these nodes that can take the member's place now, if the leader can send a
   * copy. Those that are short of disk, or warming up, come last. Forks at work go to the idlest
   * machine.
   */
  @Nullable PlannedNodeLoad target(
      Census.Group group,
      @Nullable Member leaving,
      boolean urgent,
      Collection<PlannedNodeLoad> among) {
    if (!sender(group).canSend(group) || !(urgent || isCalm(sender(group)))) {
      return null;
    }
    return among.stream()
        .filter(
            planned ->
                planned.canReceive(group) && (leaving == null || !planned.equals(planned(leaving))))
        .filter(planned -> urgent || isCalm(planned))
        .filter(suits(group, leaving))
        .min(
            Comparator.<PlannedNodeLoad, Boolean>comparing(
                    planned -> !planned.hasDiskFor(group.bytes()))
                .thenComparing(planned -> !planned.ready)
                .thenComparingDouble(planned -> group.isPacked() ? planned.machine.load() : 0)
                .thenComparingDouble(planned -> planned.weight))
        .orElse(null);
  }

  /** Begins to move the shard to the copyset of these nodes, one of which will lead it. */
  boolean rehome(Census.Group group, List<PlannedNodeLoad> to, boolean urgent, String reason) {
    Member first = group.row.getMembers(0);
    PlannedNodeLoad planned = target(group, first, urgent, to);
    if (planned != null) {
      move(group, first, planned, reason);
    }
    return planned != null;
  }

  PlannedNodeLoad sender(Census.Group group) {
    Member leader = group.leader();
    return planned(leader == null ? group.row.getMembers(0) : leader);
  }

  void move(Census.Group group, @Nullable Member leaving, PlannedNodeLoad to, String reason) {
    // Between two copysets, a shard would be stopped by failures that each of them outlasts.
    boolean leavesHome = Objects.equals(group.row.getMembers(0), leaving) && !isAtHome(group, to);
    List<ShardPart> parts =
        leavesHome && ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, census.view)
            ? List.of(partLedBy(to, group.row.getFrom()))
            : List.of();
    noteCopy(group, leaving, to);
    to.rowChanged = true;
    to.rowChangedByJoiners = true;
    String from = leaving == null ? "" : " from " + planned(leaving).node.getName();
    decide(
        group,
        "Copying %s%s to %s: %s"
            .formatted(PlacedGroups.name(group.id()), from, to.node.getName(), reason),
        update -> GroupChanges.beginMove(update, group.id(), leaving, to.node.getAddress(), parts));
  }

  private void noteCopy(Census.Group group, @Nullable Member leaving, PlannedNodeLoad to) {
    cooldowns.noteChange(sender(group), to);
    sender(group).sending++;
    to.receiving++;
    carry(to, group, leaving, 1);
    if (leaving != null) {
      planned(leaving).leaving++;
      carry(planned(leaving), group, leaving, -1);
      LaneLoads from = planned(leaving).lanes;
      boolean leads = group.row.getMembers(0).equals(leaving);
      shift(group, from, to.lanes, from.following(group) + (leads ? from.leading(group) : 0));
      if (leads) {
        settle(group, to);
        noteNewLeader(group);
      }
    }
  }

  private static void shift(Census.Group group, LaneLoads from, LaneLoads to, double share) {
    from.add(group.id(), -share);
    to.add(group.id(), share);
  }

  /** Adds the member's part to the seat, or with a count of -1 takes it off. */
  private void carry(
      PlannedNodeLoad planned, Census.Group group, @Nullable Member member, int count) {
    planned.weight += count * weight(group);
    planned.bytes += count * group.bytes();
    if (Objects.equals(group.row.getMembers(0), member)) {
      planned.leaders += count;
      planned.machine.lead(group, count);
    }
  }

  void prefer(Census.Group group, Member leader) {
    PlannedNodeLoad former = planned(group.row.getMembers(0));
    shift(group, former.lanes, planned(leader).lanes, former.lanes.leading(group));
    former.leaders--;
    former.machine.lead(group, -1);
    planned(leader).machine.lead(group, 1);
    cooldowns.noteChange(former, planned(leader));
    noteNewLeader(group);
    planned(leader).leaders++;
    decide(
        group,
        "Asking %s to lead %s"
            .formatted(planned(leader).node.getName(), PlacedGroups.name(group.id())),
        update -> PlacedGroups.put(update, PlacedGroups.preferring(group.row, leader)));
  }

  private void noteNewLeader(Census.Group group) {
    if (group.isPacked()) {
      cooldowns.noteHandover(group.id());
    }
  }

  /** The nodes that could lead the group now, without changing its home. */
  Stream<PlannedNodeLoad> successors(Census.Group group) {
    List<Member> behind = group.behind();
    return group.row.getMembersList().stream()
        .filter(member -> !behind.contains(member))
        .map(this::planned)
        .filter(planned -> planned.ready && isAtHome(group, planned));
  }

  void split(Census.Group group, long position, String reason) {
    split(group, position, planned(group.row.getMembers(0)), sender(group), reason);
  }

  /**
   * The second node leads the new, upper shard from its birth, on its idlest lane. Does nothing if
   * the position is not inside the shard: its report may be older than its row.
   */
  void split(
      Census.Group group,
      long position,
      PlannedNodeLoad below,
      PlannedNodeLoad above,
      String reason) {
    boolean inside = position > group.row.getFrom() && position < group.row.getTo();
    int lane = above.lanes.idlest();
    int child = inside ? shardIds.next(id -> group.isIdle() || above.lanes.laneOf(id) == lane) : 0;
    if (child == 0) {
      return;
    }
    LaneLoads from = sender(group).lanes;
    double whole = from.leading(group);
    double upper = whole * group.leading().getLoadAboveSplit();
    cooldowns.noteChange(sender(group), below, above);
    sender(group).machine.lead(group, -1);
    below.machine.lead(group, 1 - group.leading().getLoadAboveSplit());
    above.machine.lead(group, group.leading().getLoadAboveSplit());
    from.add(group.id(), -whole);
    below.lanes.add(group.id(), whole - upper);
    above.lanes.add(child, upper);
    decide(
        group,
        "Splitting shard " + group.id() + ": " + reason,
        update -> {
          GroupChanges.beginSplit(update, group.id(), position, child, above.memberOf(group));
          if (!below.isPreferredBy(group)) {
            PlacedGroups.put(update, PlacedGroups.preferring(group.row, below.memberOf(group)));
          }
        });
  }

  private static ShardPart partLedBy(PlannedNodeLoad leader, long from) {
    Stream<PlannedNodeLoad> followers =
        (leader.copyset == null ? List.<PlannedNodeLoad>of() : leader.copyset.seats)
            .stream()
                .filter(planned -> planned.available && !planned.equals(leader))
                .sorted(Comparator.comparingDouble(planned -> planned.weight));
    List<String> nodes =
        Stream.concat(Stream.of(leader), followers).map(each -> each.node.getAddress()).toList();
    return ShardPart.newBuilder().setFrom(from).addAllNodes(nodes).build();
  }

  /** Sets a lane aside for the part of a hot fork that begins at this position. */
  ShardPart reserve(Census.Group group, long from, double commits, PlannedNodeLoad leader) {
    ShardPart part =
        partLedBy(leader, from).toBuilder().setCommitsPerSecond((float) commits).build();
    cooldowns.noteNewWork(leader);
    expect(group, part);
    return part;
  }

  private void expect(Census.Group group, ShardPart part) {
    dividing = true;
    for (int i = 0; i < part.getNodesCount(); i++) {
      if (seats.get(part.getNodes(i)) instanceof PlannedNodeLoad planned
          && !planned.groups.contains(group)) {
        planned.lanes.add(
            group.id(), i == 0 ? HotFork.PART_LOAD : LaneLoads.followersShareOf(HotFork.PART_LOAD));
        planned.machine.expect(i == 0 ? part.getCommitsPerSecond() : 0);
      }
    }
  }

  /** Has the shard become these parts, which are in order. False if none begins inside it. */
  boolean divide(Census.Group group, List<ShardPart> parts, String reason) {
    List<ShardPart> named = new ArrayList<>();
    for (ShardPart part : parts) {
      if (part.getFrom() == group.row.getFrom()) {
        named.add(part);
      } else if (part.getFrom() < group.row.getTo()) {
        int child = shardIds.next(_ -> true);
        if (child == 0) {
          return false;
        }
        named.add(part.toBuilder().setChild(child).build());
      }
    }
    if (named.stream().allMatch(part -> part.getChild() == 0)) {
      return false;
    }
    decide(
        group,
        "Dividing shard " + group.id() + ": " + reason,
        update -> GroupChanges.beginDivision(update, group.id(), named));
    return true;
  }

  void setAbsent(NodeRow node, boolean absent) {
    rewrite(
        node,
        (absent ? "Going on without node " : "Welcoming back node ") + node.getName(),
        node.toBuilder().setAbsent(absent));
  }

  void setSlow(NodeRow node, boolean slow) {
    planned(node).ready &= !slow;
    rewrite(
        node,
        "Node " + node.getName() + (slow ? " answers late" : " answers in time again"),
        node.toBuilder().setSlow(slow));
  }

  /** A step that concerns no group. */
  void note(String description, Predicate<CatalogView> holds, Consumer<Catalog.Update> action) {
    steps.add(new Step(description, holds, action));
  }

  private void rewrite(NodeRow node, String description, NodeRow.Builder next) {
    planned(node).rowChanged = true;
    planned(node).rowChangedByJoiners = false;
    steps.add(
        new Step(
            description,
            view -> node.equals(NodeRoster.row(view, node.getAddress())),
            update -> NodeRoster.put(update, next)));
  }

  void decide(Census.Group group, String description, Consumer<Catalog.Update> action) {
    decided.add(group.id());
    steps.add(
        new Step(
            description,
            view ->
                Objects.equals(group.row, PlacedGroups.get(view, group.id()))
                    && Objects.equals(group.change, GroupChanges.of(view, group.id())),
            action));
  }

  void record(Catalog catalog, Deadline deadline) {
    if (!steps.isEmpty()) {
      catalog.update(deadline, this::take).stream()
          .map(Step::description)
          .filter(text -> !text.equals(ROUTINE))
          .forEach(text -> LOG.info("{}", text));
    }
  }

  private List<Step> take(Catalog.Update update) {
    List<Step> taken = steps.stream().filter(step -> step.holds().test(update)).toList();

    taken.forEach(step -> step.action().accept(update));
    return taken;
  }
}
