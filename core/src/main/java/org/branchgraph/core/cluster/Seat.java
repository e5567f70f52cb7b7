package org.branchgraph.core.cluster;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.NodeRow;
import org.jspecify.annotations.Nullable;

/**
 * What one node carries once the changes begun are done. Work and data are weighed in one unit,
 * roughly a commit a second; idle replicas weigh something too, so that they spread by number.
 */
final class Seat {
  private static final double IDLE = 30;
  private static final double FULL_SHARD = 300;
  private static final double FOLLOWER_SHARE_OF_COMMIT = 0.3;
  private static final double READ = 0.5;

  /** The most copies that a node sends, and the most that it receives, at a time. */
  private static final int COPIES_MAX = 2;

  final NodeRow node;

  /** It answers, and means to stay. */
  final boolean available;

  /** It is available, and not warming up. */
  final boolean working;

  /** It is working, and has been there for a while, so it may be given more. */
  final boolean ready;

  final List<Census.Group> groups = new ArrayList<>();
  double weight;
  int replicas;
  int leaders;
  int sending;
  int receiving;
  int leaving;

  /** The plan changes its row, which one update can do only once. */
  boolean rowChanged;

  Seat(NodeRow node, @Nullable NodeReport report, boolean returning) {
    this.node = node;
    available = report != null && !report.getDraining() && !node.getRetiring() && !node.getAbsent();
    working = available && report != null && !report.getWarming();
    ready = working && !returning;
  }

  /** Whether the group weighs more for being there than for its work and its data. */
  static boolean isIdle(Census.Group group, Rules rules) {
    return ofReplica(group, rules) + ofLeading(group) < 3 * IDLE;
  }

  static double ofReplica(Census.Group group, Rules rules) {
    return IDLE
        + FOLLOWER_SHARE_OF_COMMIT * group.commitsPerSecond()
        + FULL_SHARD * group.bytes() / rules.getSplitBytes();
  }

  /** On top of the replica's. Reads count here, since clients go to the leader's node. */
  static double ofLeading(Census.Group group) {
    return IDLE
        + (1 - FOLLOWER_SHARE_OF_COMMIT) * group.commitsPerSecond()
        + READ * group.readsPerSecond();
  }

  long bytes() {
    return groups.stream().mapToLong(Census.Group::bytes).sum();
  }

  boolean canSend() {
    return sending < COPIES_MAX;
  }

  boolean canReceive() {
    return available && receiving < COPIES_MAX && !rowChanged;
  }
}
