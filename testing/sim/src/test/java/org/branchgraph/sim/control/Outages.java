package org.branchgraph.sim.control;

import java.util.List;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;

/** Clusters whose replicas stay where they are, for tests that take particular nodes away. */
final class Outages {
  private Outages() {}

  static SimCluster filled(World world, int nodes) {
    SimCluster cluster =
        SimCluster.start(world, SimSpec.of(nodes).withRules(rules -> rules.setBalance(false)));
    Checks.create(cluster.client().branch("main"), "old", 30);
    world.sleep(3000);
    return cluster;
  }

  /** A node without replicas. */
  static SimNode addSpare(SimCluster cluster) {
    SimNode spare = cluster.addNode();
    cluster.world().await("the spare", 60_000, spare::isReady);
    return spare;
  }

  static List<SimNode> onTheCatalog(SimCluster cluster) {
    List<String> members = cluster.status().getShards(0).getReplicasList();
    return cluster.nodes().stream().filter(node -> members.contains(node.name())).toList();
  }

  static List<SimNode> offTheCatalog(SimCluster cluster) {
    List<SimNode> members = onTheCatalog(cluster);
    return cluster.nodes().stream().filter(node -> !members.contains(node)).toList();
  }

  /** Restarts all nodes on a later release, and returns the request that finishes the upgrade. */
  static FinishUpgradeRequest installNextRelease(SimCluster cluster) {
    int version = ClusterVersion.SPOKEN.newest();
    for (SimNode node : cluster.nodes()) {
      node.stop();
      node.install(new ClusterVersion("next", version, version + 1));
      node.start();
      cluster.awaitHealthy();
    }
    cluster.world().sleep(5000);
    return FinishUpgradeRequest.newBuilder().setVersion(version + 1).build();
  }
}
