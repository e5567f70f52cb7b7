package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Revival;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogScalar;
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
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.placement.RangePlanner;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Plan;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** On an operator's word, starts the groups that have lost their majority again. */
public final class UnsafeRecovery {
  /**
   * The number of the catalog's revival leaps past those that the lost members may have given out.
   * Clients keep it with what they cache, so it leaps at random, away from a rival's.
   */
  private static final int LEAP_MIN = 1 << 12;

  private static final int LEAP_MAX = 1 << 20;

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
      Census census = inventories.census();
      reply.mergeFrom(
          Inventories.catalogHasLeader(census)
              ? reviveShards(token, census, request, deadline)
              : reviveCatalog(token, census, request, deadline));
    }
    for (Branch branch : Quarantine.branches(catalog.view())) {
      reply
          .addQuarantinedBuilder()
          .setName(branch.getName())
          .setKeptStamp(Quarantine.keptStamp(branch));
    }
    return reply.build();
  }

  /** The catalog's rows are right, so each shard is judged by itself. */
  private RevivalList reviveShards(
      long token, Census census, ReviveRequest request, Deadline deadline) {
    Casualties casualties = Casualties.of(census.view, census, request.getLostList(), Set.of());
    List<Shard> stopped =
        census.groups().stream()
            .filter(group -> group.leader() == null)
            .map(group -> group.row)
            .filter(casualties::mayHaveStopped)
            .toList();
    List<String> nodes =
        stopped.stream()
            .flatMap(row -> GroupChanges.hosts(census.view, row).stream())
            .distinct()
            .filter(casualties.answering()::contains)
            .toList();
    ShardPlanner planner = new ShardPlanner(casualties, inventories.replicasOn(nodes, deadline));
    ShardRevivals shards =
        new ShardRevivals(
            casualties, stopped.stream().map(row -> plan(planner, row, request)).toList());
    Set<String> lostHosts = shards.lostHosts();
    boolean acts = request.getAcceptLoss() && !shards.kept().isEmpty();
    if (acts) {
      Revoked.guardAgainst(catalog.view(), token);
      leases.stop(lostHosts, deadline);
    }
    CatalogView stops = catalog.view();
    long waitMillis = leases.millisLeft(stops, lostHosts);
    if (acts && waitMillis == 0) {
      Map<Integer, Long> atRisk = othersAtRisk(census, shards, deadline);
      if (!atRisk.isEmpty()) {
        catalog.change(
            deadline,
            update -> {
              Revoked.guardAgainst(update, token);
              LostNodes.quarantine(update, atRisk);
            });
      }
      lostNodes.release(casualties.lost(), census.answers());
      RevivalRecord record = newRecord().build();
      catalog.change(
          deadline,
          update -> {
            Revoked.guardAgainst(update, token);
            leases.requireUnchanged(update, stops, lostHosts);
            RevivalLog.add(update, record);
            shards.write(update, clock.now());
          });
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

  private RevivalRecord.Builder newRecord() {
    return RevivalRecord.newBuilder().setId(lane.random().nextLong() | 1);
  }

  /** After a boot, the shards that have kept their majority wait for the lost voters too. */
  private Map<Integer, Long> othersAtRisk(Census census, ShardRevivals shards, Deadline deadline) {
    Casualties casualties = shards.casualties();
    Set<Integer> revived =
        shards.kept().keySet().stream().map(Shard::getId).collect(Collectors.toSet());
    return lostNodes.shardsAtRisk(
        casualties.view(), census.answers(), casualties.lost(), revived, deadline);
  }

  private static Plan plan(ShardPlanner planner, Shard row, ReviveRequest request) {
    Plan plan = planner.plan(row);
    return plan.obstacle().isEmpty() && request.getSparedList().contains(row.getId())
        ? Plan.refusing(row, "its replica answered too late; run the command again")
        : plan;
  }

  /** Any row may be wrong, so this revives the catalog with all shards, or nothing. */
  private RevivalList reviveCatalog(
      long token, Census census, ReviveRequest request, Deadline deadline) {
    List<NodeReport> reports = Inventories.reports(census);
    List<ReplicaInventory> replicas =
        inventories.replicasOn(reports.stream().map(NodeReport::getAddress).toList(), deadline);
    List<ReplicaInventory> members =
        replicas.stream()
            .filter(each -> each.getGroup() == CatalogMachine.GROUP)
            .sorted(ShardPlanner.PROGRESS.reversed())
            .toList();
    Delta newest = inventories.newestCatalog(members, deadline);
    CatalogView view = Draft.viewOf(newest);
    Revoked.guardAgainst(view, token);
    Set<String> unlisted = unlistedVoters(view, replicas);
    Casualties casualties = Casualties.of(view, census, request.getLostList(), unlisted);
    ShardPlanner planner = new ShardPlanner(casualties, replicas);
    if (!hasLostMajority(casualties, planner)) {
      return RevivalList.getDefaultInstance();
    }
    Revival.Builder own = Revival.newBuilder().setShard(CatalogMachine.GROUP);
    String obstacle = casualties.silenceAmong(Stream.concat(inService(view), unlisted.stream()));
    List<Plan> plans =
        obstacle != null
            ? List.of()
            : view.shards().stream().map(row -> plan(planner, row, request)).toList();
    obstacle = obstacle != null ? obstacle : obstacleIn(casualties, plans, replicas, request);
    if (obstacle != null && request.getAcceptLoss()) {
      throw INVALID_ARGUMENT.because("the catalog cannot be revived: " + obstacle);
    } else if (obstacle != null) {
      return reply(List.of(own.setObstacle(obstacle).build()), request, 0);
    }

    Member founder = founder(casualties, members);
    ShardRevivals shards = new ShardRevivals(casualties, plans);
    List<String> catalogHosts =
        GroupChanges.hosts(view, PlacedGroups.require(view, CatalogMachine.GROUP));
    long waitMillis =
        leases.millisLeftWithoutCatalog(
            shards.lostHosts(),
            catalogHosts.stream().filter(casualties.lost()::contains).toList(),
            catalogHosts.size());
    if (request.getAcceptLoss() && waitMillis == 0) {
      apply(newest, founder, shards, othersAtRisk(census, shards, deadline), replicas, deadline);
      lostNodes.release(casualties.lost(), census.answers());
      catalog.refresh(deadline);
    }
    own.setSurvivor(casualties.name(founder.getNode()));
    return reply(
        Stream.concat(Stream.of(own.build()), shards.report().stream()).toList(),
        request,
        waitMillis);
  }

  /** The nodes that joined in versions of the catalog which are lost. */
  private static Set<String> unlistedVoters(CatalogView view, List<ReplicaInventory> replicas) {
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

  private void apply(
      Delta newest,
      Member founder,
      ShardRevivals shards,
      Map<Integer, Long> othersAtRisk,
      List<ReplicaInventory> replicas,
      Deadline deadline) {
    CatalogView view = shards.casualties().view();
    List<String> nodes = shards.casualties().answering();
    RevivalRecord.Builder record = newRecord();
    nodes.forEach(node -> record.addDisks(NodeRoster.row(view, node).getDisk()));
    long number = CatalogScalar.REVIVALS.in(view) + lane.random().nextInt(LEAP_MIN, LEAP_MAX);
    long now = clock.now();
    // An update does not see its own writes, so each step is one of its own.
    List<Consumer<Catalog.Update>> steps =
        List.of(
            update -> {
              RevivalLog.add(update, record.build());
              noteIncarnations(update, replicas);
              // The lost members may have recorded syncs and backups that no other node heard of.
              LostCommits.noteSent(update, now);
            },
            update ->
                GroupChanges.revive(
                    update, PlacedGroups.require(update, CatalogMachine.GROUP), founder, number),
            update -> shards.write(update, now),
            update -> LostNodes.quarantine(update, othersAtRisk),
            update -> skipLostIds(update, number));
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

  /** So that a node which comes back empty is known to have lost these members. */
  private static void noteIncarnations(Catalog.Update update, List<ReplicaInventory> replicas) {
    Map<String, Integer> highest = new TreeMap<>();
    replicas.stream()
        .flatMap(each -> each.getVotersList().stream())
        .forEach(voter -> highest.merge(voter.getNode(), voter.getIncarnation(), Math::max));
    highest.forEach(
        (node, last) -> {
          if (update.get(CatalogTable.NODES, node) instanceof NodeRow row
              && row.getLastIncarnation() < last) {
            NodeRoster.put(update, row.toBuilder().setLastIncarnation(last));
          }
        });
  }

  /** The lost catalog may have dealt out the next ids of shards and of branches. */
  private void skipLostIds(Catalog.Update update, long number) {
    ShardIds.skipLost(update, lane.random());
    for (Shard shard : update.shards()) {
      if (shard.getIdsFrom() != 0) {
        PlacedGroups.put(
            update, shard.toBuilder().setIdsFrom(RangePlanner.pastLostIds(shard, number)));
      }
    }
  }
}
