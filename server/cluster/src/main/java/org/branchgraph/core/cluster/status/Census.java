package org.branchgraph.core.cluster.status;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.NodeReportOrBuilder;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.Offer;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.jspecify.annotations.Nullable;

/** A version of the catalog, beside what the nodes that answered a survey said. */
public final class Census {
  /** One group, as the catalog and its members see it. */
  public static final class Group {
    public final Shard row;
    public final @Nullable Change change;
    private final Map<Member, ReplicaReport> reports = new LinkedHashMap<>();
    private ReplicaReport leading = ReplicaReport.getDefaultInstance();
    private @Nullable Member leader;

    private Group(Shard row, @Nullable Change change) {
      this.row = row;
      this.change = change;
    }

    private void add(Member member, ReplicaReport report) {
      reports.put(member, report);
      if (report.getTerm() > leading.getTerm()) {
        leading = report;
        leader = member;
      }
    }

    public int id() {
      return row.getId();
    }

    public @Nullable Member leader() {
      return leader;
    }

    /** The leader's report; an empty one if there is no leader. */
    public ReplicaReport leading() {
      return leading;
    }

    /** The members that are missing, or not caught up. */
    public List<Member> behind() {
      return row.getMembersList().stream().filter(member -> !isCaughtUp(member)).toList();
    }

    public boolean isErased(Member member) {
      return reports.getOrDefault(member, ReplicaReport.getDefaultInstance()).getErased();
    }

    private boolean isCaughtUp(Member member) {
      ReplicaReport report = reports.get(member);
      return report != null && report.getServing() && !leading.getLaggingList().contains(member);
    }

    public boolean isWhole() {
      return leader != null && behind().isEmpty();
    }

    public boolean hasMajority() {
      return leader != null && Voters.of(row.getMembersList()).isQuorum(this::isCaughtUp);
    }

    public double commitsPerSecond() {
      return leading.getCommitsPerSecond();
    }

    public double readsPerSecond() {
      return reports.values().stream().mapToDouble(ReplicaReport::getReadsPerSecond).sum();
    }

    /** Whether so few requests come that nobody minds where it is. */
    public boolean isIdle() {
      return commitsPerSecond() + readsPerSecond() < IDLE_REQUESTS;
    }

    /** Whether it is a shard of forks at work, which is cheapest where it has been packed. */
    public boolean isPacked() {
      return PlacedGroups.holdsForks(row) && commitsPerSecond() >= IDLE_REQUESTS;
    }

    public long bytes() {
      return reports.values().stream().mapToLong(ReplicaReport::getBytes).max().orElse(0);
    }

    long lagMillis() {
      return reports.values().stream().mapToLong(ReplicaReport::getLagMillis).max().orElse(0);
    }
  }

  /** Requests a second that a node leads, from which a cold one would keep clients waiting. */
  public static final double BUSY_REQUESTS = 200;

  private static final double IDLE_REQUESTS = 30;

  /**
   * Reads a second. {@code up} reads one entity through each node, so they all meet at one shard.
   */
  private static final double PROBES_PER_NODE = 5;

  /**
   * Each chunk of a sync reads its mirror's parent, and so they too meet at one shard. No client
   * waits for them, and they need all nodes to lead, warm or not.
   */
  private static final double SYNC_READS_PER_NODE = 100;

  public final CatalogView view;
  public final Rules rules;
  private final List<NodeReport> answers;
  private final Map<String, NodeReport> reports = new HashMap<>();
  private final Map<Integer, Group> groups = new LinkedHashMap<>();
  private final Map<Integer, Double> offered = new HashMap<>();
  private final ListMultimap<String, Group> hosted = ArrayListMultimap.create();

  public Census(CatalogView view, List<NodeReport> answers) {
    this.view = view;
    this.answers = answers;
    rules = NodeRoster.rules(view);
    for (Shard row : PlacedGroups.all(view)) {
      Group group = new Group(row, GroupChanges.of(view, row.getId()));
      groups.put(row.getId(), group);
      GroupChanges.running(row, group.change)
          .forEach(member -> hosted.put(member.getNode(), group));
    }
    answers.forEach(this::add);
  }

  /** As if those nodes had answered too. */
  public Census with(List<NodeReport> others) {
    return others.isEmpty()
        ? this
        : new Census(view, Stream.concat(others.stream(), reports.values().stream()).toList());
  }

  /** All reports, also those from a disk that the catalog has yet to hear of. */
  public List<NodeReport> answers() {
    return answers;
  }

  private void add(NodeReport node) {
    if (node.getDisk() != NodeRoster.row(view, node.getAddress()).getDisk()) {
      return;
    }
    reports.put(node.getAddress(), node);
    for (Offer offer : node.getOffersList()) {
      offered.merge(offer.getBranch(), (double) offer.getTransactionsPerSecond(), Double::sum);
    }
    for (ReplicaReport replica : node.getReplicasList()) {
      Group group = groups.get(replica.getGroup());
      if (group != null) {
        Member.Builder member = Member.newBuilder().setNode(node.getAddress());
        group.add(member.setIncarnation(replica.getIncarnation()).build(), replica);
      }
    }
  }

  public static double requestsLed(NodeReportOrBuilder node) {
    return node.getReplicasList().stream()
        .filter(replica -> replica.getTerm() > 0)
        .mapToDouble(replica -> replica.getCommitsPerSecond() + replica.getReadsPerSecond())
        .sum();
  }

  /** Whether the nodes that have any work are busy, on average. */
  public boolean isBusy() {
    return areBusy(reports.values())
        && (areBusy(reports.values(), SYNC_READS_PER_NODE) || !receivesSyncs());
  }

  /** The transactions a second that clients want of the branch; 0 unless they are many. */
  public double offeredTo(int branch) {
    return offered.getOrDefault(branch, 0.0);
  }

  public boolean receivesSyncs() {
    return view.branches().anyMatch(Branch::getMirror);
  }

  static boolean areBusy(Collection<NodeReport> nodes) {
    return areBusy(nodes, PROBES_PER_NODE);
  }

  static boolean areBusy(Collection<NodeReport> nodes, double excusedReadsPerNode) {
    boolean onlyProbed =
        nodes.stream().mapToDouble(Census::requestsLed).sum() < excusedReadsPerNode * nodes.size()
            && nodes.stream()
                .flatMap(node -> node.getReplicasList().stream())
                .allMatch(replica -> replica.getCommitsPerSecond() < IDLE_REQUESTS);
    return !onlyProbed
        && nodes.stream()
                .mapToDouble(Census::requestsLed)
                .filter(requests -> requests > 0)
                .average()
                .orElse(0)
            >= BUSY_REQUESTS;
  }

  public Collection<Group> groups() {
    return groups.values();
  }

  /** The groups that have no leader although a majority of their members answers. */
  public List<Integer> electing() {
    return groups().stream()
        .filter(group -> group.leader == null)
        .filter(group -> Voters.of(group.row.getMembersList()).isQuorum(group.reports::containsKey))
        .map(Group::id)
        .toList();
  }

  public @Nullable Group group(int id) {
    return groups.get(id);
  }

  public Collection<NodeRow> nodes() {
    return NodeRoster.all(view);
  }

  /** Null if the node did not answer. */
  public @Nullable NodeReport report(String node) {
    return reports.get(node);
  }

  public boolean lacksRoom(String node, Group group) {
    NodeReport report = report(node);
    return report != null && report.getWithoutRoomList().contains(group.id());
  }

  /** With those that it is joining or leaving. */
  public List<Group> groupsOn(NodeRow node) {
    return hosted.get(node.getAddress());
  }

  public boolean isRetired(NodeRow node) {
    return node.getRetiring() && groupsOn(node).isEmpty();
  }
}
