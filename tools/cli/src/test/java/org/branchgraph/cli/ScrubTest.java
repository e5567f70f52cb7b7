package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Stream;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips one bit in a file of a running node, which no client reads. */
class ScrubTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path dir;
  private LocalCluster cluster;

  @AfterEach
  void killWhatIsLeft() {
    cluster.nodes().forEach(LocalNode::kill);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".pack"})
  void aNodeMendsItselfThoughAnotherDiskIsLostAtOnce(String kind) throws IOException {
    String digest = fill(3);
    LocalNode damaged = cluster.node(0);
    JsonNode disk = status().at("/nodes/0/disk");
    cluster.node(1).wipe();
    flipABit(damaged, kind);
    assertThat(Poll.until(PATIENCE, () -> Files.exists(damaged.dir().resolve("data/last-damage"))))
        .isTrue();

    cluster.node(1).start();
    cluster.awaitHealthy(PATIENCE);
    assertThat(status().at("/nodes/0/disk")).as("the node's identity").isEqualTo(disk);
    assertThat(Poll.until(PATIENCE, () -> !Files.exists(damaged.dir().resolve("data/damaged"))))
        .isTrue();
    assertThat(Cli.run("status", "--config", cluster.clientConfig()).out())
        .contains("Last damage on node-0");
    assertThat(Cli.json("check", "--config", cluster.clientConfig()).get("problems")).isEmpty();
    try (Database db = cluster.connect()) {
      assertThat(db.branch("main").digest().digest()).isEqualTo(digest);
    }
  }

  @Test
  void theOnlyCopyIsReportedAndGoesOnServing() throws IOException {
    fill(1);
    flipABit(cluster.node(0), ".pack");
    assertThat(Poll.until(PATIENCE, () -> status().get("problems").toString().contains("damaged")))
        .isTrue();

    Cli run = Cli.run("status", "--config", cluster.clientConfig());
    assertThat(run.exitCode()).isOne();
    assertThat(run.out()).contains("The only copy of the data is damaged");
    Cli.json("put", "gauge", "level=1", "--config", cluster.clientConfig());
  }

  /** Stopping writes it all to files. Returns the digest. */
  private String fill(int nodes) throws IOException {
    Cli.json("up", "--dir", dir, "--nodes", nodes, "--port", Ports.freeFor(nodes));
    cluster = LocalCluster.open(dir);
    Random random = new Random(1);
    Path content = dir.resolve("content");
    for (int i = 0; i < 30; i++) {
      byte[] bytes = new byte[20_000];
      random.nextBytes(bytes);
      Files.write(content, bytes);
      String prop = "text=x" + HexFormat.of().formatHex(bytes);
      Cli.json("put", "e" + i, prop, "--content", content, "--config", cluster.clientConfig());
    }
    cluster.down();
    cluster.up();
    cluster.awaitHealthy(PATIENCE);
    try (Database db = cluster.connect()) {
      return db.branch("main").digest().digest();
    }
  }

  private JsonNode status() {
    return Cli.run("status", "--json", "--config", cluster.clientConfig()).document();
  }

  private static void flipABit(LocalNode node, String kind) throws IOException {
    try (Stream<Path> files = Files.list(node.dir().resolve("data/store"))) {
      Path largest =
          files
              .filter(file -> file.toString().endsWith(kind))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
      try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rw")) {
        file.seek(file.length() / 2);
        int old = file.read();
        file.seek(file.length() / 2);
        file.write(old ^ 1);
      }
    }
  }
}
