package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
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
  void theLongestListsExhaustASmallHeapNeitherInAMergeNorInTheConsole() throws Exception {
    int port = Ports.freeFor(1);
    ClusterSpec spec =
        ClusterSpec.defaults().withNodes(1).withPort(port).withJvmOptions(List.of("-Xmx512m"));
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
      assertThat(main.digest().digest()).isEqualTo(wet.digest().digest());
      assertThat(askConsoleForHistory(cluster, port)).contains("INVALID_ARGUMENT", "larger heaps");
      assertThat(cluster.node(0).isRunning()).isTrue();
    }
  }

  private static String askConsoleForHistory(LocalCluster cluster, int port) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + 2) + "/api/History"))
            .header("Authorization", "Bearer " + Config.load(cluster.clientConfig()).token())
            .POST(BodyPublishers.ofString("{\"branch\": \"main\", \"id\": \"root\"}"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, BodyHandlers.ofString()).body();
    }
  }

  private static void setSeries(Branch branch, long value) {
    Transaction tx = branch.transaction(WEAK);
    tx.set("root", Map.of("series", Collections.nCopies(ELEMENTS, value)));
    tx.commit();
  }
}
