package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.Tag;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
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

  static void split(SimCluster cluster, int group) {
    ShardStatus shard = shard(cluster, group);
    cluster.splitAt(shard.getFrom() / 2 + shard.getTo() / 2);
    cluster.world().sleep(2000);
  }

  /**
   * Does the work while the first of three nodes is down. Then the second is rolled back to before
   * it, and the third, which is returned, is lost.
   */
  static SimNode loseAlone(List<SimNode> three, SimCluster cluster, Runnable work) {
    World world = cluster.world();
    world.sleep(3000);
    three.get(0).crash();
    world.sleep(3000);
    Runnable rollBack = snapshot(three.get(1));
    work.run();
    world.sleep(3000);
    three.get(2).crash();
    rollBack.run();
    cluster.replication().forgetHistory();
    three.subList(0, 2).forEach(SimNode::start);
    world.await("the advice of `status`", 60_000, () -> cluster.waitsFor(three.get(2)));
    world.sleep(5000);
    return three.get(2);
  }

  static TokenInfo createToken(SimClient admin, String user) {
    var request = CreateTokenRequest.newBuilder().setUser(user).setRole(TokenRole.ADMIN);
    return admin.call(TokensGrpc.getCreateTokenMethod(), request.build());
  }

  /** While a node is down, the call reports that it has not reached all. */
  static void revoke(SimClient admin, TokenInfo token) {
    RevokeTokenRequest request = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
    ClientError.codeOf(() -> admin.callOnce(TokensGrpc.getRevokeTokenMethod(), request));
  }

  static void tag(SimClient client, String branch, String name) {
    client.call(
        BranchesGrpc.getCreateTagMethod(),
        Tag.newBuilder().setBranch(branch).setName(name).build());
  }

  static List<String> tags(SimClient client, String branch) {
    BranchName name = BranchName.newBuilder().setName(branch).build();
    return client.call(BranchesGrpc.getListTagsMethod(), name).getTagsList().stream()
        .map(Tag::getName)
        .toList();
  }

  static void rebase(SimClient client, String branch) {
    MergeRequest.Builder request =
        MergeRequest.newBuilder().setSource(branch).setTarget(branch).setRebaseAt(0);
    request.setRequestId(client.world().random().nextLong());
    assertThat(Merger.merge(client.remote(), request.build(), progress -> {}).getRebased())
        .isNotEmpty();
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
