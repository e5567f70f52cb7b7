package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.WEAK;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import com.google.protobuf.ByteString;
import java.io.File;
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
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On a real node, since the simulated store knows the true size of any range. */
class ContentSizesTest {
  @AutoClose private LocalCluster cluster;
  @AutoClose private Database db;

  @BeforeEach
  void storeManySmallContentsAndAFewLargeOnes() {
    cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
    db = Database.connect(Config.load(cluster.clientConfig()).withTimeout(Duration.ofMinutes(2)));
    fill(db.branch("main").fork("notes"), 2000, 600);
    fill(db.branch("main").fork("rasters"), 6, 3_000_000);
    // An orderly stop moves all content into files.
    cluster.node(0).stop();
    cluster.node(0).start();
    cluster.awaitHealthy(Duration.ofMinutes(2));
  }

  @Test
  void contentCountsForItsBranchWhateverOthersStore() {
    assertThat(bytesOf("notes")).isBetween(1_200_000L, 2_500_000L);
    assertThat(bytesOf("rasters")).isBetween(18_000_000L, 19_000_000L);
  }

  @Test
  @Timeout(600)
  void aPurgeFreesTheLargeOnes() throws InterruptedException {
    assertThat(contentOnDisk()).isGreaterThan(18_000_000L);

    db.deleteBranch("rasters");
    db.purgeBranch("rasters");

    while (contentOnDisk() > 3_000_000) {
      Thread.sleep(500);
    }
  }

  private long contentOnDisk() {
    return Streams.stream(Files.fileTraverser().breadthFirst(cluster.node(0).dir().toFile()))
        .filter(file -> file.getName().endsWith(".pack"))
        .mapToLong(File::length)
        .sum();
  }

  private long bytesOf(String branch) {
    return Stream.generate(
            () -> Cli.json("branch", "usage", branch, "--config", cluster.clientConfig()))
        .limit(100)
        .map(document -> document.required("branches").required(0))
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
