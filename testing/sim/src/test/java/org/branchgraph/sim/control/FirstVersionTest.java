package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A cluster that release 0.4.0 has founded, before {@code upgrade finish}. */
class FirstVersionTest {
  private static final ClusterVersion OLD = new ClusterVersion("0.4.0", 1, 1);
  private static final ClusterVersion OLDEST_ADMITTED = new ClusterVersion("0.4.1", 1, 2);

  @Test
  void aNodeDoesNotJoinBesideTheOldRelease() {
    assertRefused(cluster -> join(cluster, ClusterVersion.SPOKEN));
  }

  @Test
  void norDoesItGoOnBesideANodeThatWentBack() {
    assertRefused(
        cluster -> {
          grow(cluster);
          restart(cluster, cluster.node(0), OLD);
        });
  }

  @Test
  void afterAFullStopItServesBesideTheNextReleaseAndFinishes() {
    play(
        cluster -> {
          grow(cluster);
          cluster.client().branch("main").weak().query("CREATE INDEX FOR (r:Reach) ON (r.code)");
          restart(cluster, cluster.node(1), ClusterVersion.SPOKEN);
          int newest = ClusterVersion.SPOKEN.newest();
          var finish = FinishUpgradeRequest.newBuilder().setVersion(newest).build();
          cluster.client().call(SettingsGrpc.getFinishUpgradeMethod(), finish);
          assertThat(cluster.client().branch("main").weak().query("SHOW INDEXES")).hasSize(1);
        });
  }

  private static void grow(SimCluster cluster) {
    restart(cluster, cluster.node(0), ClusterVersion.SPOKEN);
    List.of(OLDEST_ADMITTED, ClusterVersion.SPOKEN).forEach(release -> join(cluster, release));
  }

  private static void join(SimCluster cluster, ClusterVersion release) {
    restart(cluster, cluster.addNode(), release);
  }

  private static void restart(SimCluster cluster, SimNode node, ClusterVersion release) {
    node.crash();
    node.install(release);
    node.start();
    cluster.world().sleep(10_000);
    cluster.awaitHealthy();
  }

  private static void assertRefused(Consumer<SimCluster> script) {
    assertThatThrownBy(() -> play(script))
        .hasStackTraceContaining("runs release 0.4.0, and release")
        .hasStackTraceContaining("only with 0.4.1 or later");
  }

  private static void play(Consumer<SimCluster> script) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(1));
          join(cluster, OLD);
          script.accept(cluster);
        });
  }
}
