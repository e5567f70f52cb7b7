package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.control.Admin;
import org.junit.jupiter.api.Test;

/** After a revival that lost nothing, only a fork's own changes travel. */
class RevivedExportTest {
  @Test
  void fromASurvivorThatKeptRunning() {
    exportsNoMoreThanBefore(5000, false, 20_000);
  }

  @Test
  void fromASurvivorThatRestarted() {
    exportsNoMoreThanBefore(1000, true, 20_000);
  }

  @Test
  void fromASurvivorThatHasOnlyJustStarted() {
    exportsNoMoreThanBefore(5000, true, 2500);
  }

  private static void exportsNoMoreThanBefore(long idleMillis, boolean restarts, long downMillis) {
    Pair.play(
        6,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          SimCluster cluster = pair.source.cluster;
          pair.source.populate("main", "r", 50);
          pair.source.branch("main").forkMany(List.of("wet", "dry", "hot"), 0);
          long before = recordsOfAWholeExport(pair);
          pair.world.sleep(idleMillis);

          SimNode survivor = cluster.node(0);
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          lost.forEach(SimNode::crash);
          if (restarts) {
            survivor.crash();
            survivor.start();
          }
          pair.world.sleep(downMillis);
          Admin.at(cluster, survivor).reviveAndAccept(lost);
          pair.world.sleep(15_000);

          assertThat(recordsOfAWholeExport(pair)).isEqualTo(before);
        });
  }

  private static long recordsOfAWholeExport(Pair pair) {
    return pair.pump.export(List.of("*"), 0, 0, moved -> {}, (wave, chunk) -> {}).moved().records();
  }
}
