package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync builds on nothing that the partner may have lost in a revival. */
class RevivedPartnerTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));

  @ParameterizedTest
  @ValueSource(strings = {"dry", "main"})
  void copyThatLostASyncIsSentAgain(String first) {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.source.branch("main").fork("dry");
          pair.sync(0, first);
          pair.source.populate("main", "dam", 1);
          pair.source.branch("main").fork("wet");
          loseAtPartner(pair, () -> pair.sync(0, first, "wet"));

          pair.sync(0, "wet", "dry", "main");
          pair.assertMirrored("wet", "dry", "main");
        });
  }

  @Test
  void chunksOfAnUnfinishedRunAreSentAgain() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.sync(0, "main");
          int mirror = pair.target.branch("origin/main").id();
          pair.source.populate("main", "s", 30);
          loseAtPartner(pair, () -> pair.syncAndDie(2, 10, "main"));

          pair.sync(0, "main");
          pair.assertMirrored("main");
          assertThat(pair.target.branch("origin/main").id()).isEqualTo(mirror);
        });
  }

  /** The survivor has the catalog's changes, but none to the copy of main. */
  private static void loseAtPartner(Pair pair, Runnable sync) {
    SimCluster cluster = pair.target.cluster;
    CatalogView catalog = cluster.node(0).gateway().catalog().view();
    Branch trunk =
        catalog.branches().filter(b -> b.getMirror() && b.getParent() == 0).findAny().orElseThrow();
    int shard = catalog.shardAt(Keys.firstPosition(trunk.getId())).getId();
    List<SimNode> lost = new ArrayList<>(cluster.nodes());
    SimNode survivor =
        lost.stream().filter(n -> n != cluster.leaderOf(shard)).findFirst().orElseThrow();
    lost.remove(survivor);
    pair.world.sleep(3000);
    cluster.replication().hold(shard, survivor.address());
    sync.run();
    pair.world.sleep(3000);
    lost.forEach(SimNode::crash);
    cluster.replication().releaseAll();
    pair.world.sleep(10_000);
    ReviveRequest.Builder revive = ReviveRequest.newBuilder().setAcceptLoss(true);
    lost.forEach(node -> revive.addLost(node.name()));
    cluster.client(survivor).call(ClusterGrpc.getReviveShardsMethod(), revive.build());
    pair.world.sleep(15_000);
  }
}
