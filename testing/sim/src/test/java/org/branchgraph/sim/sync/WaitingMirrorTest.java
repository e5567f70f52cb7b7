package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class WaitingMirrorTest {
  @Test
  void aMirrorIsReadWeaklyWhileReplicasWaitAfterABoot() {
    Pair.play(
        3,
        pair -> {
          pair.sync(100, "main");
          SimCluster cluster = pair.target.cluster;
          SimBranch mirror = cluster.client(cluster.node(0)).branch("origin/main");
          pair.world.sleep(3000);
          cluster.node(1).crash();
          cluster.node(2).cutPower();
          cluster.node(2).start();
          pair.world.sleep(20_000);
          assertThat(cluster.waitsFor(cluster.node(1))).isTrue();

          SimTransaction read = mirror.weak();
          assertThat(read.get("root")).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThanOrEqualTo(20_000);
        });
  }
}
