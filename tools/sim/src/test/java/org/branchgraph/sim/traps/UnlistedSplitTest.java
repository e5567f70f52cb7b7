package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The catalog loses its majority after a shard has split, and before the child has a row. */
class UnlistedSplitTest {
  @Test
  @KnownIssue(
      cause = "commits, their outcomes and their recovery find shards only in the catalog",
      failsWith = "the commit could not be sent in time")
  void theChildTakesCommitsWhileTheCatalogIsLost() {
    Stage.playOnce(stage -> write(splitAndLoseTheCatalog(stage), stage.left));
  }

  @Test
  void theOtherShardsGoOnAndTheChildFollowsOnceTheCatalogIsBack() {
    Stage.play(
        stage -> {
          SimBranch main = splitAndLoseTheCatalog(stage);
          assertThat(main.weak().get(stage.left)).isNotNull();
          write(main, stage.right);

          stage.cluster.replication().releaseAll();
          stage.cluster.awaitHealthy();

          write(main, stage.left);
        });
  }

  private static void write(SimBranch branch, String id) {
    branch.write(tx -> tx.set(id, Map.of("level", 1)));
  }

  private static SimBranch splitAndLoseTheCatalog(Stage stage) {
    SimBranch main = stage.via(2);
    long position = Keys.position(stage.main.id(), Keys.header(stage.left));
    List<Integer> groups = stage.cluster.replication().groups();
    // The child's row then takes long enough to commit for the catalog to be lost first.
    stage.cluster.nodes().forEach(node -> node.host().setDiskMillis(200));
    var split = SplitRequest.newBuilder().setShard(stage.leftShard).setAt(position);
    stage.cluster.client().call(ClusterGrpc.getSplitShardMethod(), split.build());
    stage.world.await(
        "the child", 10_000, () -> !stage.cluster.replication().groups().equals(groups));
    for (SimNode node : stage.cluster.nodes()) {
      stage.cluster.replication().hold(CatalogMachine.GROUP, node.address());
      node.host().setDiskMillis(0);
    }
    stage.world.sleep(10_000);
    assertThat(stage.node(2).gateway().catalog().view().shardAt(position).getId())
        .isEqualTo(stage.leftShard);
    return main;
  }
}
