package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;

/** Steps and assertions that the tests of the cluster's control share. */
final class Checks {
  private static final long PATIENCE_MILLIS = 300_000;

  private Checks() {}

  static void assertRefused(ErrorCode code, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            ClientError.class, error -> assertThat(error.code()).as("%s", error).isEqualTo(code));
  }

  static void create(SimBranch branch, String prefix, int count) {
    branch.write(
        tx -> IntStream.range(0, count).forEach(i -> tx.create(prefix + i, "T", Map.of())));
  }

  static void move(SimCluster cluster, int shard, String from, String to) {
    MoveRequest move = MoveRequest.newBuilder().setShard(shard).setFrom(from).setTo(to).build();
    cluster.client(cluster.node(0)).call(ClusterGrpc.getMoveReplicaMethod(), move);
    cluster.world().sleep(10_000);
  }

  static int entities(SimBranch branch) {
    return branch.read(tx -> tx.scan().size());
  }

  /** Waits for a healthy cluster with no change under way, of which this is true. */
  static ClusterStatus awaitSettled(SimCluster cluster, Predicate<ClusterStatus> wanted) {
    long limit = cluster.world().millis() + PATIENCE_MILLIS;
    while (true) {
      ClusterStatus status = cluster.status();
      if (status.getHealthy() && status.getChanges() == 0 && wanted.test(status)) {
        return status;
      }
      assertThat(cluster.world().millis()).as("the time, with %s", brief(status)).isLessThan(limit);
      cluster.world().sleep(500);
    }
  }

  private static String brief(ClusterStatus status) {
    return status.getProblemsList()
        + status.getShardsList().stream()
            .map(
                each ->
                    " "
                        + each.getId()
                        + each.getLeader()
                        + each.getReplicasList()
                        + each.getChange())
            .collect(Collectors.joining());
  }

  static NodeStatus node(ClusterStatus status, String name) {
    return status.getNodesList().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElse(NodeStatus.getDefaultInstance());
  }
}
