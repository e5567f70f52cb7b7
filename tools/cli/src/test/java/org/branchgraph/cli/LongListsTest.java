package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** Decoded, a list of small numbers takes eleven times its size. */
class LongListsTest {
  private static final int ELEMENTS = 3_900_000;

  @Test
  void aConflictOfTheLongestListsIsMergedOnASmallHeap() {
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withNodes(1)
            .withPort(Ports.freeFor(1))
            .withJvmOptions(List.of("-Xmx512m"));
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        Database db =
            Database.connect(
                Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)))) {
      Branch main = db.branch("main");
      setSeries(main, 1);
      Branch wet = main.fork("wet");
      setSeries(wet, 2);
      setSeries(main, 3);

      MergeResult merged = wet.mergeInto(main, MergeRequest.Side.SOURCE);

      assertThat(merged.getConflicts(0).getSource()).startsWith("[2, 2, 2, ");
      assertThat(main.digest()).isEqualTo(wet.digest());
      assertThat(cluster.node(0).isRunning()).isTrue();
    }
  }

  private static void setSeries(Branch branch, long value) {
    Transaction tx = branch.transaction(WEAK);
    tx.set("root", Map.of("series", Collections.nCopies(ELEMENTS, value)));
    tx.commit();
  }
}
