package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.junit.jupiter.api.Test;

class CacheShareTest {
  private static final Workload.Graph GRAPH = new Workload.Graph(102_400, 1, 4, 0, 0, 0, 1, 0);
  private static final double SHARE_BYTES = 102_400;
  private static final int FORK = 2;
  private static final ClusterStatus TWO_NODES =
      ClusterStatus.newBuilder()
          .addNodes(NodeStatus.newBuilder().setName("leader"))
          .addNodes(NodeStatus.newBuilder().setName("other"))
          .addShards(ShardStatus.newBuilder().setTo((long) FORK << 32).setLeader("other"))
          .addShards(
              ShardStatus.newBuilder()
                  .setFrom((long) FORK << 32)
                  .setTo(Long.MAX_VALUE)
                  .setLeader("leader"))
          .build();

  @Test
  void onlyANodeThatServesNoForkMayKeepMoreOnASmallCluster() {
    assertThat(faultsWithShares(1, 300)).isEmpty();
    assertThat(faultsWithShares(1, 301)).hasSize(1);
    assertThat(faultsWithShares(1.1, 1)).hasSize(1);
  }

  private static List<String> faultsWithShares(double ofLeader, double ofOther) {
    Map<String, ToDoubleFunction<String>> metrics =
        Map.of("leader", name -> ofLeader * SHARE_BYTES, "other", name -> ofOther * SHARE_BYTES);
    var findings = new Findings();
    CacheShare.checkCaches(GRAPH, 0.01, TWO_NODES, List.of(FORK), metrics, findings);
    return findings.list();
  }
}
