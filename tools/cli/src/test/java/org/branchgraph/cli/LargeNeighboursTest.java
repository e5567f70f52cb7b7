package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** A node whose heap runs out exits. */
class LargeNeighboursTest {
  @Test
  void mergeBringsBackAHubWhoseNeighboursExceedTheHeap() {
    ClusterSpec spec =
        ClusterSpec.defaults().withPort(Ports.freeFor(3)).withJvmOptions(List.of("-Xmx256m"));
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        Database db =
            Database.connect(
                Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)))) {
      Branch main = db.branch("main");
      Transaction hub = main.transaction(WEAK);
      hub.create("report", "Report", Map.of());
      hub.commit();
      Map<String, Object> props = Map.of("series", ByteString.copyFrom(new byte[150_000]));
      for (int first = 0; first < 700; first += 10) {
        Transaction tx = main.transaction(WEAK);
        for (int i = first; i < first + 10; i++) {
          tx.create("gauge/" + i, "Gauge", props);
          tx.link("report", "uses", "gauge/" + i);
        }
        tx.commit();
      }
      Transaction edit = main.fork("study").transaction(WEAK);
      edit.set("report", Map.of("draft", false));
      edit.commit();
      Transaction removal = main.transaction(WEAK);
      removal.delete("report");
      removal.commit();

      var merged =
          Cli.json(
              "merge",
              "study",
              "--into",
              "main",
              "--prefer",
              "source",
              "--config",
              cluster.clientConfig());
      assertThat(merged.get("links").asLong()).isEqualTo(700);
      assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
    }
  }
}
