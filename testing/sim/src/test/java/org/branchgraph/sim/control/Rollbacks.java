package org.branchgraph.sim.control;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;

/** Stages clusters whose machines go back to snapshots. */
final class Rollbacks {
  private Rollbacks() {}

  /** With one shard for `main` and one for forks, which stay where they are put. */
  static SimCluster cluster(World world, int nodes) {
    return SimCluster.start(
        world, SimSpec.of(nodes).withShards(1, 1).withRules(rules -> rules.setBalance(false)));
  }

  /** Moves the group's replicas to the nodes with these indexes. */
  static void place(SimCluster cluster, int group, int... indexes) {
    List<String> wanted = IntStream.of(indexes).mapToObj(i -> cluster.node(i).name()).toList();
    for (String to : wanted) {
      List<String> now = shard(cluster, group).getReplicasList();
      if (!now.contains(to)) {
        String from = now.stream().filter(each -> !wanted.contains(each)).findFirst().orElseThrow();
        move(cluster, group, from, to);
      }
    }
    cluster.world().sleep(2000);
  }

  static void move(SimCluster cluster, int group, String from, String to) {
    MoveRequest move = MoveRequest.newBuilder().setShard(group).setFrom(from).setTo(to).build();
    cluster.client().call(ClusterGrpc.getMoveReplicaMethod(), move);
    cluster
        .world()
        .await(
            "the move",
            60_000,
            () -> {
              ShardStatus shard = shard(cluster, group);
              return shard.getChange().isEmpty() && shard.getReplicasList().contains(to);
            });
  }

  static ShardStatus shard(SimCluster cluster, int group) {
    return cluster.status().getShardsList().stream()
        .filter(shard -> shard.getId() == group)
        .findFirst()
        .orElseThrow();
  }

  /** Returns what stops each machine and puts it back. */
  static List<Runnable> snapshot(List<SimNode> nodes) {
    return nodes.stream().map(Rollbacks::snapshot).toList();
  }

  static Runnable snapshot(SimNode node) {
    node.host().store().flush();
    Runnable restore = node.host().backUp();
    return () -> {
      restore.run();
      node.cutPower();
    };
  }
}
