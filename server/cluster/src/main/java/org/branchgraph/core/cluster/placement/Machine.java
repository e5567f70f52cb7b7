package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.Census;

/**
 * The nodes with one {@code --host}, which share its cores.
 *
 * <p>A lane that has work all the time may be doing too much, or may be waiting for a core. The two
 * need opposite remedies. A split gives the first a second lane, but gives the second only more
 * threads to wait behind, and smaller batches, so that each commit costs more. They are told apart
 * by the processor time that the lanes really got.
 */
final class Machine {
  /** Pauses of the JVM and of a virtual machine's host stretch work by up to a quarter. */
  private static final double STARVED_STRETCH = 1.5;

  /** The times of lanes with less work than this are mostly noise. */
  private static final double BUSY_MIN = 0.25;

  /** Its own forks make it send late or lose packets, so it needs relief and is not to blame. */
  boolean congested;

  private final List<LaneLoads> nodes = new ArrayList<>();
  private double forkCommits;
  private double busy;
  private double computing;
  private double busiestLane;

  void add(NodeReport node, LaneLoads lanes) {
    nodes.add(lanes);
    busiestLane =
        node.getLanesBusyList().stream().mapToDouble(share -> share).reduce(busiestLane, Math::max);
    if (node.hasLanesComputing()) {
      busy += node.getLanesBusyList().stream().mapToDouble(share -> share).sum();
      computing += node.getLanesComputing();
    }
  }

  /**
   * The mean time of its lanes, once the changes begun are done. That counts whatever they do, such
   * as serving an image.
   */
  double load() {
    return nodes.stream().mapToDouble(LaneLoads::mean).average().orElseThrow();
  }

  /** Notes that it comes to lead this share of the group, or with a negative one ceases to. */
  void lead(Census.Group group, double share) {
    forkCommits += group.isPacked() ? share * group.commitsPerSecond() : 0;
  }

  /** Notes that it will lead forks with so many more commits a second. */
  void expect(double commits) {
    forkCommits += commits;
  }

  /** A second, of the forks that it leads. Most of a machine's packets are for those. */
  double forkCommits() {
    return forkCommits;
  }

  boolean hasWork() {
    return busy > BUSY_MIN;
  }

  /** How many times longer its lanes' work takes than it would with a core for each. */
  double stretch() {
    return hasWork() ? Math.max(1, busy / Math.max(computing, BUSY_MIN / 2)) : 1;
  }

  boolean hasFullLane() {
    return busiestLane > OverloadRebalancer.OVERLOADED;
  }

  /** Whether its own work fills a lane, and so may fill its cores and its network card. */
  boolean isFull() {
    return hasFullLane() && !isStarved();
  }

  boolean isStarved() {
    return stretch() > STARVED_STRETCH;
  }
}
