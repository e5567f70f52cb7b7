package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.time.Duration;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** That the faults reach a real node. It is here since only this module can start one. */
class NodeFaultsTest {
  @AutoClose
  private static final LocalCluster CLUSTER =
      LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));

  private final LocalNode node = CLUSTER.node(0);

  @Test
  void aCommitWaitsForASlowDisk() {
    var disks = new SlowDisks(CLUSTER);
    disks.install(line -> {});
    try (Database database = CLUSTER.connect()) {
      Branch main = Patience.get(() -> database.branch("main"));
      touch(main);
      disks.slow(node, Duration.ofMillis(300));
      long began = System.nanoTime();
      touch(main);
      assertThat(Tasks.secondsSince(began)).isGreaterThan(0.3);
      assertThat(disks.delayed(node)).isPositive();
    } finally {
      disks.heal();
    }
  }

  @Test
  void commitsGetThroughLostPackets() {
    var firewall = new Firewall();
    assumeThat(firewall.obstacle()).isEmpty();
    try (Database database = CLUSTER.connect()) {
      Branch main = Patience.get(() -> database.branch("main"));
      firewall.lose(node, 5);
      for (int commits = 0; commits < 500 && firewall.dropped() == 0; commits++) {
        touch(main);
      }
      assertThat(firewall.dropped()).isPositive();
    } finally {
      firewall.heal();
    }
  }

  private static void touch(Branch branch) {
    Patience.commit(branch, tx -> tx.add("root", Map.of("touched", 1)));
  }
}
