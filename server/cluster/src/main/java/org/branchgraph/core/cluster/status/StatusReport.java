package org.branchgraph.core.cluster.status;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.NodeStatusOrBuilder;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.AwaitedVoter;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Timings;
import org.branchgraph.core.cluster.Upgrades;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/** Turns a census into what {@code status} shows. */
public final class StatusReport {
  private static final int NAMED_MAX = 8;
  private static final long CLOCK_WARNING_MILLIS = 1000;
  private static final long LAG_WARNING_MILLIS = 5000;

  private final Census census;
  private final Waits waits;
  private final Map<String, NodeStatus.Builder> nodes = new LinkedHashMap<>();
  private final Timings.Builder timings = Timings.newBuilder();
  private final ClusterStatus.Builder status = ClusterStatus.newBuilder();

  private StatusReport(Census census, Waits waits) {
    this.census = census;
    this.waits = waits;
  }

  public static ClusterStatus of(Census census, Waits waits, long now) {
    return new StatusReport(census, waits).build(now);
  }

  private ClusterStatus build(long now) {
    census.nodes().forEach(node -> nodes.put(node.getAddress(), describe(node)));
    census.groups().forEach(group -> status.addShards(describe(group)));
    nodes.values().stream()
        .sorted(
            Comparator.<NodeStatus.Builder>comparingInt(node -> node.getName().length())
                .thenComparing(NodeStatus.Builder::getName))
        .forEach(status::addNodes);
    listProblems(now);
    listRecent();
    reports().values().stream()
        .mapToLong(NodeReport::getSyncSentAt)
        .filter(stamp -> stamp != 0)
        .max()
        .ifPresent(
            stamp -> status.setSyncSentAgoMillis(Math.max(0, now - stamp) / Stamps.MILLISECOND));
    List<ShardStatus> shards = status.getShardsList();
    // Until a folder is cleared, a fault of another node is a second one.
    boolean doubted = reports().values().stream().anyMatch(each -> each.getDoubtedCount() > 0);
    return status
        .setHealthy(!doubted && shards.stream().allMatch(ShardStatus::getHealthy))
        .setClusterId(NodeRoster.clusterId(census.view))
        .setReplicas(census.rules.getReplicas())
        .setRetentionMillis(census.view.retention() / Stamps.MILLISECOND)
        .setBranches(census.view.countNames())
        .setVersion(ClusterVersion.of(census.view))
        .setLagMillis(shards.stream().mapToLong(ShardStatus::getLagMillis).max().orElse(0))
        .setChanges(census.view.rows(GroupChanges.TABLE, "").size())
        .setNow(now)
        .setCommitLatency(Percentiles.of(timings.getCommitsList()))
        .setReadLatency(Percentiles.of(timings.getReadsList()))
        .build();
  }

  private NodeStatus.Builder describe(NodeRow row) {
    NodeReport report = census.report(row.getAddress());
    NodeStatus.Builder node =
        NodeStatus.newBuilder()
            .setName(row.getName())
            .setAddress(row.getClientAddress())
            .setPeerAddress(row.getAddress())
            .setHost(row.getHost())
            .setZone(row.getZone())
            .setRelease(row.getRelease())
            .setNewestVersion(Upgrades.newestOf(row))
            .setDisk(row.getDisk())
            .setState(stateOf(row, report));
    if (report != null) {
      List<ReplicaReport> replicas = report.getReplicasList();
      timings.mergeFrom(report.getTimings());
      node.setClockOffsetMillis(report.getClockOffsetMillis())
          .setNewestVersion(Math.max(1, report.getNewestVersion()))
          .setDiskUse(report.getDiskUse())
          .setRefusals(report.getRefusals())
          .setOverloaded(report.getOverloaded())
          .setCommitLatency(Percentiles.of(report.getTimings().getCommitsList()))
          .setReadLatency(Percentiles.of(report.getTimings().getReadsList()))
          .setBytes(replicas.stream().mapToLong(ReplicaReport::getBytes).sum())
          .setReadsPerSecond(replicas.stream().mapToDouble(ReplicaReport::getReadsPerSecond).sum());
    }
    return node;
  }

  private NodeStatus.State stateOf(NodeRow row, @Nullable NodeReport report) {
    if (census.isRetired(row)) {
      return NodeStatus.State.RETIRED;
    } else if (report == null) {
      return NodeStatus.State.DOWN;
    } else if (report.getDraining()) {
      return NodeStatus.State.DRAINING;
    }
    return row.getRetiring() ? NodeStatus.State.RETIRING : NodeStatus.State.UP;
  }

  private ShardStatus.Builder describe(Census.Group group) {
    ShardStatus.Builder shard =
        ShardStatus.newBuilder()
            .setId(group.id())
            .setFrom(group.row.getFrom())
            .setTo(group.row.getTo())
            .setHealthy(
                group.isWhole() && group.row.getMembersCount() >= census.rules.getReplicas())
            .setLagMillis(group.lagMillis())
            .setBytes(group.bytes())
            .setCommitsPerSecond(group.commitsPerSecond())
            .setReadsPerSecond(group.readsPerSecond())
            .setChange(group.change == null ? "" : describe(group.change));
    for (Member member : group.row.getMembersList()) {
      NodeStatus.Builder node = nodeOf(member);
      shard.addReplicas(node.setReplicas(node.getReplicas() + 1).getName());
    }
    group.behind().forEach(member -> shard.addBehind(nodeOf(member).getName()));
    Member leader = group.leader();
    if (leader != null) {
      NodeStatus.Builder node = nodeOf(leader);
      node.setLeaders(node.getLeaders() + 1)
          .setCommitsPerSecond(node.getCommitsPerSecond() + group.commitsPerSecond());
      shard.setLeader(node.getName());
    }
    return shard;
  }

  private String describe(Change change) {
    if (change.getChild() != 0) {
      return "splitting off shard " + change.getChild();
    }
    return change.hasJoining()
        ? "copying to " + nodeOf(change.getJoining()).getName()
        : "leaving " + nodeOf(change.getLeaving()).getName();
  }

  private NodeStatus.Builder nodeOf(Member member) {
    return Invariants.present(nodes.get(member.getNode()), "the node of a member");
  }

  private void listProblems(long now) {
    listAwaitedNodes();
    shardProblem("No leader, so no commits", shard -> shard.getLeader().isEmpty());
    nodeProblem(
        "damaged",
        "The only copy of the data is damaged; restore a backup",
        node -> node.getDiskUse().getBeyondRepair());
    nodeProblem(
        "disk full",
        "The disk is full; a shard without a majority that has room takes only deletions",
        node -> node.getDiskUse().getFull());
    addProblem(
        "Quarantined after a revival or rollback, until `revive --accept-branch`; `revive` lists the stamps to fork",
        Quarantine.branches(census.view).stream().map(Branch::getName).toList());
    addProblem(
        "In another revival of this cluster; it can join this one only on an empty folder",
        reports().values().stream()
            .flatMap(report -> report.getRivalsList().stream())
            .distinct()
            .toList());
    addProblem("Not answering", namesOf(node -> node.getState() == NodeStatus.State.DOWN));
    addProblem(
        "Its folder may be old, as after a boot, and is not yet shown to be current",
        reports().entrySet().stream()
            .filter(node -> node.getValue().getDoubtedCount() > 0)
            .map(node -> node.getKey().getName())
            .toList());
    addProblem(
        "Kept though the catalog does not list it, since no listed replica is known to have its data",
        onNodes(NodeReport::getUnlistedList, PlacedGroups::name));
    addProblem(
        "A copy was given up, since the disk has no room for it",
        onNodes(NodeReport::getWithoutRoomList, PlacedGroups::name));
    addProblem(
        "A replica was damaged, and is fetching its state again",
        onNodes(NodeReport::getUnderRepairList, PlacedGroups::name));
    nodeProblem(
        "disk nearly full",
        "The disk will soon be full",
        node -> node.getDiskUse().getLow() && !node.getDiskUse().getFull());
    shardProblem(
        "A replica is missing or catching up",
        shard -> !shard.getLeader().isEmpty() && !shard.getHealthy());
    shardProblem(
        "Weak reads may lag by more than 5 s", shard -> shard.getLagMillis() > LAG_WARNING_MILLIS);
    addProblem(
        "An import or a large merge holds the branch, and no past is pruned meanwhile",
        heldBranches(now));
    addProblem(
        "A commit has been undecided for over 5 s, so work on its records waits",
        census.answers().stream()
            .flatMap(report -> report.getReplicasList().stream())
            .filter(replica -> replica.getUndecidedMillis() > LAG_WARNING_MILLIS)
            .map(replica -> PlacedGroups.name(replica.getGroup()))
            .toList());
    nodeProblem(
        "slow",
        "Its messages are late or lost, its disk is slow, or its processor time is stolen, so others lead for it",
        node ->
            node.getState() == NodeStatus.State.UP
                && NodeRoster.row(census.view, node.getPeerAddress()).getSlow());
    addProblem(
        "A background job keeps failing", onNodes(NodeReport::getFailingJobsList, job -> job));
    addProblem("A move or split is overdue", overdueChanges());
    addProblem("A retirement is overdue", overdueRetirements());
    nodeProblem(
        "clock off",
        "The machine's clock was more than a second off at start-up; the cluster's is used instead",
        node -> Math.abs(node.getClockOffsetMillis()) > CLOCK_WARNING_MILLIS);
  }

  private List<String> heldBranches(long now) {
    long since = now - LAG_WARNING_MILLIS * Stamps.MILLISECOND;
    return census
        .view
        .branchesAfter("")
        .filter(branch -> branch.getReadableUntil() != 0 && branch.getReadableUntil() < since)
        .map(branch -> branch.getName())
        .toList();
  }

  private void listAwaitedNodes() {
    Map<String, List<String>> waiting = new TreeMap<>();
    for (NodeReport report : census.answers()) {
      for (AwaitedVoter awaited : report.getAwaitedList()) {
        waiting
            .computeIfAbsent(nameOf(awaited.getVoter().getNode()), unused -> new ArrayList<>())
            .add(PlacedGroups.name(awaited.getGroup()) + " on " + nameOf(report.getAddress()));
      }
    }
    waiting.forEach(
        (silent, replicas) ->
            addProblem(
                ("Replicas wait for %1$s, since their own folders may be old. Start it on the disk"
                        + " that it had, or if its data is gone for good, run `branchgraph retire %1$s --lost`,"
                        + " which gives up any commit that only it holds, and quarantines the branches that may have one")
                    .formatted(silent),
                replicas));
    if (waiting.size() > 1) {
      addProblem(
          "Name all that are gone for good in one `branchgraph retire NODE... --lost`",
          List.copyOf(waiting.keySet()));
    }
  }

  /** An old copy of the catalog may lack the node. */
  private String nameOf(String address) {
    NodeStatus.Builder node = nodes.get(address);
    return node == null ? address : node.getName();
  }

  private void listRecent() {
    List<String> refusing = new ArrayList<>();
    List<String> overloaded = new ArrayList<>();
    reports().entrySet().stream()
        .filter(node -> node.getValue().getRefusals() > 0)
        .sorted(Comparator.comparingLong(node -> -node.getValue().getRefusals()))
        .forEach(node -> refusing.add(refusals(node.getKey(), node.getValue())));
    reports()
        .forEach(
            (node, report) -> {
              if (report.getOverloadedAt() != 0) {
                String last = "last at " + time(census.view, report.getOverloadedAt());
                overloaded.add(
                    node.getName() + " (" + (report.getOverloaded() ? "now" : last) + ")");
              }
            });
    sentence("Stopped answering", AbsenceLog.describe(census.view)).ifPresent(status::addRecent);
    sentence("Refused requests as unavailable", refusing).ifPresent(status::addRecent);
    sentence("Overloaded", overloaded).ifPresent(status::addRecent);
  }

  private String refusals(NodeRow node, NodeReport report) {
    return "%s (%s, last at %s)"
        .formatted(node.getName(), report.getRefusals(), time(census.view, report.getRefusedAt()));
  }

  public static Instant time(CatalogView view, long stamp) {
    return Instant.ofEpochSecond(new WallTimes(view).toUnixMillis(stamp) / 1000);
  }

  /** Of the nodes that answered. */
  private Map<NodeRow, NodeReport> reports() {
    Map<NodeRow, NodeReport> reports = new LinkedHashMap<>();
    for (NodeRow node : census.nodes()) {
      NodeReport report = census.report(node.getAddress());
      if (report != null) {
        reports.put(node, report);
      }
    }
    return reports;
  }

  private <T> List<String> onNodes(Function<NodeReport, List<T>> items, Function<T, String> name) {
    return reports().entrySet().stream()
        .flatMap(
            node ->
                items.apply(node.getValue()).stream()
                    .map(item -> name.apply(item) + " on " + node.getKey().getName()))
        .toList();
  }

  private List<String> overdueChanges() {
    List<String> overdue = new ArrayList<>();
    for (Census.Group group : census.groups()) {
      long minutes = waits.minutesIfOverdue(group);
      if (group.change != null && minutes > 0) {
        overdue.add(
            "%s (%s for %s min)"
                .formatted(PlacedGroups.name(group.id()), describe(group.change), minutes));
      }
    }
    return overdue;
  }

  private List<String> overdueRetirements() {
    List<String> overdue = new ArrayList<>();
    for (NodeRow node : census.nodes()) {
      long minutes = waits.minutesIfOverdue(census, node);
      if (minutes > 0) {
        overdue.add("%s (no replica has left for %s min)".formatted(node.getName(), minutes));
      }
    }
    return overdue;
  }

  private void shardProblem(String problem, Predicate<ShardStatus> has) {
    Stream<ShardStatus> shards = status.getShardsList().stream().filter(has);
    addProblem(problem, shards.map(shard -> PlacedGroups.name(shard.getId())).toList());
  }

  private void nodeProblem(String label, String problem, Predicate<NodeStatusOrBuilder> has) {
    addProblem(problem, namesOf(has));
    status.getNodesBuilderList().stream().filter(has).forEach(node -> node.addTrouble(label));
  }

  private List<String> namesOf(Predicate<NodeStatusOrBuilder> has) {
    return status.getNodesList().stream().filter(has).map(NodeStatus::getName).toList();
  }

  private void addProblem(String problem, List<String> names) {
    sentence(problem, names).ifPresent(status::addProblems);
  }

  private static Optional<String> sentence(String subject, List<String> names) {
    String named = String.join(", ", names.subList(0, Math.min(NAMED_MAX, names.size())));
    String more = names.size() > NAMED_MAX ? " and " + (names.size() - NAMED_MAX) + " more" : "";
    return names.isEmpty() ? Optional.empty() : Optional.of(subject + ": " + named + more + ".");
  }
}
