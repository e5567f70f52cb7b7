package org.branchgraph.sim.control;

import java.util.List;
import org.branchgraph.api.AcceptBranchesRequest;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimClient;

/** The admin's commands around a revival, through one of the given nodes. */
public record Admin(SimClient client, List<Integer> givenUpShards) {
  public Admin(SimClient client) {
    this(client, List.of());
  }

  public Admin givingUp(List<Integer> shards) {
    return new Admin(client, shards);
  }

  public static Admin at(SimCluster cluster, SimNode... nodes) {
    return new Admin(cluster.client(nodes));
  }

  public RevivalList plan(List<SimNode> lost) {
    return call(lost, false);
  }

  /** As the command does, it asks again until the lost nodes' leases have run out. */
  public RevivalList revive(List<SimNode> lost) {
    RevivalList reply = reviveIfDue(lost);
    for (; reply.getWaitMillis() > 0; reply = reviveIfDue(lost)) {
      client.world().sleep(reply.getWaitMillis());
    }
    return reply;
  }

  public RevivalList reviveIfDue(List<SimNode> lost) {
    return call(lost, true);
  }

  /** Revives, and goes on with all that is left of every branch. */
  public RevivalList reviveAndAccept(List<SimNode> lost) {
    RevivalList report = revive(lost);
    if (report.getQuarantinedCount() > 0) {
      accept("*");
    }
    return report;
  }

  public void accept(String glob) {
    client.call(
        ClusterGrpc.getAcceptBranchesMethod(),
        AcceptBranchesRequest.newBuilder().addBranches(glob).build());
  }

  private RevivalList call(List<SimNode> lost, boolean acceptLoss) {
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder().setAcceptLoss(acceptLoss).addAllGivenUp(givenUpShards);
    lost.forEach(node -> request.addLost(node.name()));
    return client.call(ClusterGrpc.getReviveShardsMethod(), request.build());
  }
}
