package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** On a real node, since the simulated store knows the true size of any range. */
class ContentSizesTest {
  @Test
  void contentCountsForItsBranchWhateverOthersStore() throws IOException {
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1));
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        Database db =
            Database.connect(
                Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)))) {
      fill(db.branch("main").fork("notes"), 2000, 600);
      fill(db.branch("main").fork("rasters"), 6, 3_000_000);
      // An orderly stop moves all content into files.
      cluster.node(0).stop();
      cluster.node(0).start();

      assertThat(bytesOf(cluster, "notes")).isBetween(1_200_000L, 2_500_000L);
      assertThat(bytesOf(cluster, "rasters")).isBetween(18_000_000L, 19_000_000L);
    }
  }

  private static long bytesOf(LocalCluster cluster, String branch) {
    return Stream.generate(
            () -> Cli.run("branch", "usage", branch, "--json", "--config", cluster.clientConfig()))
        .limit(100)
        .map(run -> run.document().path("branches").path(0))
        .filter(usage -> !usage.path("partial").asBoolean())
        .findFirst()
        .orElseThrow()
        .path("bytes")
        .asLong();
  }

  private static void fill(Branch branch, int contents, int size) {
    Random random = new Random(size);
    byte[] noise = new byte[size];
    try (Transaction tx = branch.transaction(WEAK)) {
      for (int i = 0; i < contents; i++) {
        random.nextBytes(noise);
        tx.create("e" + i, "Grid", Map.of(), ByteString.copyFrom(noise));
      }
      tx.commit();
    }
  }
}
