package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/** What one node carries once the changes begun are done. */
public final class PlannedNodeLoad {
  /** The weight of a shard that is large enough to split, where an empty one weighs 1. */
  private static final double FULL_SHARD = 10;

  /** The most copies that a node sends, and the most that it receives, at a time. */
  private static final int COPIES_MAX = 2;

  /** For groups that lack a replica. Some copies then arrive while others are being loaded. */
  private static final int REPAIRS_MAX = 6;

  /** Beyond this share of its disk, a node is given nothing that another could take. */
  private static final double DISK_CROWDED = 0.7;

  /** With five nodes to a machine, a neighbour's busy lane then counts a third of the own. */
  private static final double MACHINE_WEIGHT = 2.5;

  public final NodeRow node;

  /** It answers, and means to stay. */
  final boolean available;

  /** It is available, and not warming up. */
  final boolean working;

  /** It is working, has been there for a while and is not slow, so it may be given more. */
  boolean ready;

  final List<Census.Group> groups = new ArrayList<>();
  final LaneLoads lanes;
  final Machine machine;

  /** Its machine's {@link HostNoise}. */
  final int noise;

  /** What it holds and what is free, together. */
  private final double diskBytes;

  /** Null if it is absent or retiring. */
  @Nullable Copyset copyset;

  /** Its replicas, by their number and their size. Their load does not count. */
  double weight;

  long bytes;
  int leaders;
  int sending;
  int receiving;
  int leaving;

  /** The plan changes its row, which one update can do only once. */
  boolean rowChanged;

  /** By new members alone. They all change it alike, and share an incarnation, as founders do. */
  boolean rowChangedByJoiners;

  PlannedNodeLoad(NodeRow node, Census census, boolean returning, Machine machine) {
    this.node = node;
    this.machine = machine;
    noise = HostNoise.of(census.view, node);
    NodeReport report = census.report(node.getAddress());
    NodeReport said = report == null ? NodeReport.getDefaultInstance() : report;
    available = report != null && !said.getDraining() && !node.getRetiring() && !node.getAbsent();
    working = available && !said.getWarming();
    ready = working && !returning && !node.getSlow() && !said.getStandsAside();
    lanes = new LaneLoads(said, census.groupsOn(node));
    machine.add(said, lanes);
    double held = said.getReplicasList().stream().mapToDouble(ReplicaReport::getBytes).sum();
    diskBytes = Math.max(1, held + said.getDiskUse().getFreeBytes());
  }

  static double weightOf(Census.Group group, Rules rules) {
    return 1 + FULL_SHARD * group.bytes() / rules.getSplitBytes();
  }

  /** The busiest first. */
  List<Census.Group> shardsAtWorkOn(int lane) {
    return groups.stream()
        .filter(group -> group.id() != CatalogMachine.GROUP && !group.isIdle())
        .filter(group -> lanes.laneOf(group.id()) == lane)
        .sorted(Comparator.comparingDouble(group -> -share(group)))
        .toList();
  }

  /** Of its lane's time here. */
  double share(Census.Group group) {
    return lanes.following(group) + (isPreferredBy(group) ? lanes.leading(group) : 0);
  }

  /** The share of a lane's time that leading it would take, if that lane had a core to itself. */
  double costOfLeading(Census.Group group) {
    return lanes.leading(group) / machine.stretch();
  }

  /**
   * Work goes where this is lowest: to an idle lane, and of those to one on an idle and quiet
   * machine.
   */
  double strain(double laneBusy) {
    return laneBusy + MACHINE_WEIGHT * machine.load() + noise / 100.0;
  }

  double diskShare() {
    return bytes / diskBytes;
  }

  boolean hasDiskFor(long more) {
    return bytes + more <= DISK_CROWDED * diskBytes;
  }

  boolean isPreferredBy(Census.Group group) {
    return group.row.getMembers(0).getNode().equals(node.getAddress());
  }

  Member memberOf(Census.Group group) {
    return group.row.getMembersList().stream()
        .filter(member -> member.getNode().equals(node.getAddress()))
        .findFirst()
        .orElseThrow();
  }

  boolean canSend(Census.Group group) {
    return sending < copiesMax(group);
  }

  boolean canReceive(Census.Group group) {
    return available
        && receiving < copiesMax(group)
        && (!rowChanged || (rowChangedByJoiners && !group.isWhole()));
  }

  private static int copiesMax(Census.Group group) {
    return group.isWhole() ? COPIES_MAX : REPAIRS_MAX;
  }
}
