package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.RevivalRecord;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Plan;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * On an operator's word, has the groups go on that may have lost entries with some nodes. Both
 * {@code revive} and {@code retire --lost} come through here, and differ only in whether a group
 * that has lost its majority is started again.
 */
public final class UnsafeRecovery {
  /**
   * What the operator has asked for.
   *
   * @param revivesMajorities false for {@code retire --lost}
   */
  private record Order(long token, ReviveRequest request, boolean revivesMajorities) {}

  private final String self;
  private final Lane lane;
  private final ClusterClock clock;
  private final Catalog catalog;
  private final Inventories inventories;
  private final Rejoining rejoining;
  private final LostNodes lostNodes;
  private final LeaseStops leases;

  public UnsafeRecovery(
      NodeParts parts,
      Inventories inventories,
      Rejoining rejoining,
      LostNodes lostNodes,
      LeaseStops leases) {
    this.lostNodes = lostNodes;
    this.leases = leases;
    self = parts.rpc().self();
    lane = parts.rpc().lane();
    clock = parts.clock();
    catalog = parts.catalog().on(lane);
    this.inventories = inventories;
    this.rejoining = rejoining;
  }

  public RevivalList revive(long token, ReviveRequest request, Deadline deadline) {
    RevivalList.Builder reply = RevivalList.newBuilder();
    if (request.getLostCount() > 0) {
      reply.mergeFrom(carryOut(new Order(token, request, true), inventories.census(), deadline));
    }
    return withQuarantine(reply);
  }

  /** Ends the wait for the nodes, once all that may be lost with them is on record. */
  public LostNodeReply retire(long token, LostNode request, Deadline deadline) {
    Census census = inventories.census();
    List<String> answering = census.answers().stream().map(NodeReport::getAddress).toList();
    String first = LostNodes.addressOfLost(request.getNode(), census);
    Set<String> lost = new TreeSet<>(List.of(first));
    LostNodeReply.Builder reply = LostNodeReply.newBuilder().setRunning(answering.contains(first));
    for (String name : request.getOthersList()) {
      String address = LostNodes.addressOfLost(name, census);
      lost.add(address);
      if (answering.contains(address)) {
        reply.addOthersRunning(name);
      }
    }
    if (!LostNodes.groupsAtRisk(census.view, census.answers(), lost).isEmpty()) {
      ReviveRequest all = ReviveRequest.newBuilder().addAllLost(lost).setAcceptLoss(true).build();
      reply.setRevived(
          withQuarantine(carryOut(new Order(token, all, false), census, deadline).toBuilder()));
      reply.getRevived().getQuarantinedList().forEach(each -> reply.addQuarantined(each.getName()));
    }
    Set<String> told = lostNodes.release(lost, census.answers());
    NodeRoster.all(catalog.view()).stream()
        .filter(node -> !told.contains(node.getAddress()) && !lost.contains(node.getAddress()))
        .filter(node -> !node.getAbsent())
        .forEach(node -> reply.addUnreached(node.getName()));
    return reply
        .setReleased(
            lost.stream().mapToInt(node -> LostNodes.waitsFor(node, census.answers()).size()).sum())
        .build();
  }

  private RevivalList withQuarantine(RevivalList.Builder reply) {
    for (Branch branch : Quarantine.branches(catalog.view())) {
      reply
          .addQuarantinedBuilder()
          .setName(branch.getName())
          .setKeptStamp(Quarantine.keptStamp(branch));
    }
    return reply.build();
  }

  private RevivalList carryOut(Order order, Census census, Deadline deadline) {
    List<ReplicaInventory> replicas =
        inventories.replicasOn(
            Inventories.reports(census).stream().map(NodeReport::getAddress).toList(), deadline);
    return Inventories.catalogHasLeader(census)
        ? reviveShards(order, census, replicas, deadline)
        : reviveCatalog(order, census, replicas, deadline);
  }

  /** A node that answers without its replicas can be retired as lost, but is no loss to revive. */
  private static Set<String> givenUp(Order order, Casualties casualties) {
    return order.revivesMajorities()
        ? casualties.lost()
        : new TreeSet<>(order.request().getLostList());
  }

  /** The catalog's rows are right, so each shard is judged by itself. */
  private RevivalList reviveShards(
      Order order, Census census, List<ReplicaInventory> replicas, Deadline deadline) {
    long token = order.token();
    ReviveRequest request = order.request();
    Casualties casualties =
        Casualties.of(census.view, census, request.getLostList(), unlisted(census.view, replicas));
    Set<String> givenUp = givenUp(order, casualties);
    Set<Integer> atRisk = LostNodes.groupsAtRisk(census.view, census.answers(), givenUp);
    List<Shard> leaderless =
        census.groups().stream()
            .filter(group -> group.leader() == null || atRisk.contains(group.id()))
            .filter(group -> group.id() != CatalogMachine.GROUP)
            .map(group -> group.row)
            .toList();
    List<Plan> plans =
        new ShardPlanner(casualties, replicas, atRisk, order.revivesMajorities())
            .plan(leaderless, request).stream()
                .filter(
                    plan ->
                        plan.hit().count() > 0
                            || (!plan.obstacle().isEmpty()
                                && (casualties.mayHaveStopped(plan.row())
                                    || atRisk.contains(plan.row().getId()))))
                .toList();
    ShardRevivals shards = new ShardRevivals(casualties, plans);
    requireNoneUnrecorded(order, plans, atRisk);
    Set<String> lostHosts = leaseHolders(order, shards);
    boolean acts = request.getAcceptLoss() && (shards.reviveAny() || !order.revivesMajorities());
    if (acts) {
      Revoked.guardAgainst(catalog.view(), token);
      leases.stop(lostHosts, deadline);
    }
    CatalogView stops = catalog.view();
    long waitMillis = request.getSwitchedOff() ? 0 : leases.millisLeft(stops, lostHosts);
    if (acts && waitMillis == 0) {
      RevivalRecord record = RevivalLog.newRecord(lane.random()).build();
      catalog.change(
          deadline,
          update -> {
            Revoked.guardAgainst(update, token);
            leases.requireUnchanged(update, stops, lostHosts);
            RevivalLog.add(update, record);
            shards.write(update, clock.now());
          });
      lostNodes.release(givenUp, census.answers());
    }
    return reply(shards.report(), request, waitMillis);
  }

  /** A command of an earlier release knows only obstacles. */
  private static RevivalList reply(List<Revival> revivals, ReviveRequest request, long waitMillis) {
    RevivalList.Builder reply =
        RevivalList.newBuilder().addAllRevivals(revivals).setWaitMillis(waitMillis);
    for (Revival.Builder revival : reply.getRevivalsBuilderList()) {
      if (request.getAcceptLoss() && waitMillis > 0 && revival.getObstacle().isEmpty()) {
        revival.setObstacle(
            "a lost node may only be cut off, and take commits for %s s more; run the command again then"
                .formatted(Math.ceilDiv(waitMillis, 1000)));
      }
    }
    return reply.build();
  }

  /** The lost nodes can go on by themselves only where they are a majority. */
  private static Set<String> leaseHolders(Order order, ShardRevivals shards) {
    return order.revivesMajorities() ? shards.lostHosts() : Set.of();
  }

  /** The wait ends for all groups at once, so each that is at risk needs a plan that says so. */
  private static void requireNoneUnrecorded(Order order, List<Plan> plans, Set<Integer> atRisk) {
    for (Plan plan : plans) {
      int id = plan.row().getId();
      if (order.request().getAcceptLoss() && atRisk.contains(id) && plan.parts().isEmpty()) {
        throw INVALID_ARGUMENT.because(PlacedGroups.name(id) + " cannot go on: " + plan.obstacle());
      }
    }
  }

  /** Any row may be wrong, so this revives the catalog with all shards, or nothing. */
  private RevivalList reviveCatalog(
      Order order, Census census, List<ReplicaInventory> replicas, Deadline deadline) {
    ReviveRequest request = order.request();
    List<ReplicaInventory> members =
        replicas.stream()
            .filter(each -> each.getGroup() == CatalogMachine.GROUP)
            .sorted(ShardPlanner.PROGRESS.reversed())
            .toList();
    Delta newest = inventories.newestCatalog(members, deadline);
    CatalogView view = Draft.viewOf(newest);
    Revoked.guardAgainst(view, order.token());
    Set<String> unlisted = unlisted(view, replicas);
    Casualties casualties = Casualties.of(view, census, request.getLostList(), unlisted);
    Set<String> givenUp = givenUp(order, casualties);
    Set<Integer> atRisk = LostNodes.groupsAtRisk(view, census.answers(), givenUp);
    ShardPlanner planner =
        new ShardPlanner(casualties, replicas, atRisk, order.revivesMajorities());
    boolean lostMajority = hasLostMajority(casualties, planner);
    if (!order.revivesMajorities()) {
      LostNodes.requireCatalogAwaitsOnly(givenUp, census, casualties);
    }
    if (lostMajority && !order.revivesMajorities()) {
      throw INVALID_ARGUMENT.because(
          "the catalog has lost its majority with these nodes; run `branchgraph revive`");
    } else if (!lostMajority && !atRisk.contains(CatalogMachine.GROUP)) {
      // It is electing a leader, or waits for a node that may return.
      return order.revivesMajorities()
          ? RevivalList.getDefaultInstance()
          : reviveShards(order, census, replicas, deadline);
    }
    Revival.Builder own = Revival.newBuilder().setShard(CatalogMachine.GROUP);
    String obstacle = casualties.silenceAmong(Stream.concat(inService(view), unlisted.stream()));
    List<Plan> plans = obstacle != null ? List.of() : planner.plan(view.shards(), request);
    obstacle =
        obstacle != null
            ? obstacle
            : obstacleIn(casualties, lostMajority ? plans : List.of(), replicas, request);
    if (obstacle != null && request.getAcceptLoss()) {
      throw INVALID_ARGUMENT.because("the catalog cannot be revived: " + obstacle);
    } else if (obstacle != null) {
      return reply(List.of(own.setObstacle(obstacle).build()), request, 0);
    }
    requireNoneUnrecorded(order, plans, atRisk);
    Member founder = founder(casualties, members);
    ShardRevivals shards = new ShardRevivals(casualties, plans);
    List<String> catalogHosts =
        GroupChanges.hosts(view, PlacedGroups.require(view, CatalogMachine.GROUP));
    long waitMillis =
        request.getSwitchedOff()
            ? 0
            : leases.millisLeftWithoutCatalog(
                leaseHolders(order, shards),
                catalogHosts.stream().filter(casualties.lost()::contains).toList(),
                catalogHosts.size());
    if (request.getAcceptLoss() && waitMillis == 0) {
      apply(newest, founder, shards, lostMajority, replicas, deadline);
      lostNodes.release(givenUp, census.answers());
      catalog.refresh(deadline);
    }
    own.setSurvivor(casualties.name(founder.getNode()));
    return reply(
        Stream.concat(Stream.of(own.build()), shards.report().stream()).toList(),
        request,
        waitMillis);
  }

  /** The nodes that joined in versions of the catalog which are lost. */
  private static Set<String> unlisted(CatalogView view, List<ReplicaInventory> replicas) {
    return replicas.stream()
        .flatMap(each -> each.getVotersList().stream())
        .map(Member::getNode)
        .filter(node -> view.get(CatalogTable.NODES, node) == null)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean hasLostMajority(Casualties casualties, ShardPlanner planner) {
    Shard row = PlacedGroups.require(casualties.view(), CatalogMachine.GROUP);
    List<ReplicaInventory> members = planner.replicasOf(row);
    return members.stream().noneMatch(ReplicaInventory::getLeads)
        && (casualties.takeMajorityOf(row.getMembersList())
            || (!members.isEmpty() && casualties.takeQuorumOf(ShardPlanner.newestVoters(members))));
  }

  /** A node that has retired holds nothing. */
  private static Stream<String> inService(CatalogView view) {
    Census listed = new Census(view, List.of());
    return listed.nodes().stream().filter(node -> !listed.isRetired(node)).map(NodeRow::getAddress);
  }

  private static @Nullable String obstacleIn(
      Casualties casualties,
      List<Plan> plans,
      List<ReplicaInventory> replicas,
      ReviveRequest request) {
    for (ReplicaInventory replica : replicas) {
      if (replica.getCatalogVersion() > casualties.view().version()) {
        return "%s on %s has been pruned by a newer catalog than any that is left, so deleted tags and branches could come back without their records; start a lost node that has it, or restore a backup"
            .formatted(
                PlacedGroups.name(replica.getGroup()),
                casualties.name(replica.getMember().getNode()));
      }
    }
    for (Plan plan : plans) {
      if (!plan.obstacle().isEmpty()) {
        return "for " + PlacedGroups.name(plan.row().getId()) + ", " + plan.obstacle();
      }
    }
    return request.getSparedList().contains(CatalogMachine.GROUP) ? "it was to be spared" : null;
  }

  /**
   * Any node will do, since each gets all of the new catalog. One without a replica is this one.
   */
  private Member founder(Casualties casualties, List<ReplicaInventory> members) {
    return members.stream()
        .map(ReplicaInventory::getMember)
        .filter(member -> casualties.answering().contains(member.getNode()))
        .findFirst()
        .orElseGet(
            () ->
                Member.newBuilder()
                    .setNode(self)
                    .setIncarnation(
                        NodeRoster.row(casualties.view(), self).getLastIncarnation() + 1)
                    .build());
  }

  /**
   * @param lostMajority if so, the lost nodes may have a history of their own, and must not return
   */
  private void apply(
      Delta newest,
      Member founder,
      ShardRevivals shards,
      boolean lostMajority,
      List<ReplicaInventory> replicas,
      Deadline deadline) {
    CatalogView view = shards.casualties().view();
    List<String> nodes = shards.casualties().answering();
    RevivalRecord.Builder record = RevivalLog.newRecord(lane.random());
    if (lostMajority) {
      nodes.forEach(node -> record.addDisks(NodeRoster.row(view, node).getDisk()));
    }
    long number = LostIds.leapFrom(view, lane.random());
    long now = clock.now();
    // An update does not see its own writes, so each step is one of its own.
    List<Consumer<Catalog.Update>> steps =
        List.of(
            update -> {
              RevivalLog.add(update, record.build());
              LostIds.noteIncarnations(update, replicas);
              // The lost members may have recorded syncs and backups that no other node heard of.
              LostCommits.noteSent(update, now);
            },
            update ->
                GroupChanges.revive(
                    update, PlacedGroups.require(update, CatalogMachine.GROUP), founder, number),
            update -> shards.write(update, now),
            update -> LostIds.skip(update, number, lane.random()));
    long version = Epochs.firstVersionAfter(newest.getVersion(), lane.random());
    Delta revived = newest;
    for (Consumer<Catalog.Update> step : steps) {
      revived = Draft.after(revived, version, step);
    }
    RevivalClaim claim =
        RevivalClaim.newBuilder()
            .setId(record.getId())
            .setBase(newest.getVersion())
            .addAllReceivers(nodes.stream().filter(node -> !node.equals(self)).toList())
            .addAllLost(shards.casualties().lost())
            .build();
    rejoining.begin(revived, claim, nodes, deadline);
  }
}
