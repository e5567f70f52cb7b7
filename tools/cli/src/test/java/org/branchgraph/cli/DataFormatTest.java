package org.branchgraph.cli;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens clusters that earlier releases left behind when they were killed; scripts/make-data-fixture
 * says what is in them. If this fails, teach the code to read the old data: never remake a fixture.
 * The node's address is part of its data, so it needs the ports from 17390.
 */
class DataFormatTest {
  private static final int PORT = 17390;
  private static final Map<String, String> DIGESTS =
      Map.of(
          "main", "33dfb19c05ac9427ac2e21c2d9fb1b04",
          "orphan", "e2d2835a9f90225250432aea914ad9bc",
          "wet", "07a12bcd6ba16adcfaa4df5706a76f32",
          "wetter", "f8b870533fc931762a16ef1c7f47a7f5");
  private static final String TAGGED_DIGEST = "afc05962da238cffdf4e9daf38652734";

  /** From this format on, a river's links have no copies of its columns. */
  private static final Map<String, String> DIGESTS_OF_3 =
      Map.of(
          "main", "baa9cbd1eedc8c2a95643852f1b1c4bb",
          "orphan", "699c9d9088c01a553979417aa9018373",
          "wet", "8e6b460354d162dfe3daf5e71e5e18e9",
          "wetter", "7f828a8928f92979134d05ac96fe51ac");

  private static final String TAGGED_DIGEST_OF_3 = "368a7398c3538502c884b43f501bd0eb";

  @TempDir Path dir;
  private LocalCluster cluster;

  /** Waits for another run of these tests on this machine. */
  @BeforeAll
  static void reservePorts() {
    assertThat(Poll.until(Duration.ofMinutes(30), () -> Ports.reserve(PORT, 1))).isTrue();
  }

  @AfterAll
  static void releasePorts() {
    Ports.release(PORT, 1);
  }

  private void unpack(String format) throws IOException {
    Fixtures.unpack("data-format-" + format, dir);
    Cli.json("certs", "--dir", dir.resolve("credentials"), "127.0.0.1");
    cluster = LocalCluster.open(dir);
  }

  @AfterEach
  void stop() {
    cluster.down();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-early", "1"})
  void whatTheFirstReleaseMayHaveImportedIsKeptOnce(String format) throws IOException {
    unpack(format);
    cluster.up();
    Path config = cluster.clientConfig();
    Cli.json("gc", "run", "--config", config);
    try (Database db = cluster.connect()) {
      assertThat(kept(db.branch("main"))).hasSize(50).doesNotContain("root");
      assertThat(kept(db.branch("wetter"))).hasSize(51).contains("dam");
      assertThat(db.branch("main").digest().digest()).isEqualTo(DIGESTS.get("main"));

      Cli.json("release", "--all", "--config", config);
      cluster.down();
      cluster.up();
      Cli.json("gc", "run", "--config", config);
      assertThat(kept(db.branch("main"))).isEmpty();
    }
  }

  private static List<String> kept(Branch branch) {
    return branch.run(STRONG, tx -> tx.scan(null).filter(Entity::kept).map(Entity::id).toList());
  }

  private static boolean isFrom3On(String format) {
    return format.compareTo("3") >= 0;
  }

  private static Map<String, String> digests(Database db) {
    return db.branches().stream().collect(toMap(Branch::name, b -> b.digest().digest()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "4-early", "4", "5", "5-0.5.0", "6"})
  void anOlderBackupRestoresWhole(String format) throws IOException {
    unpack(format);
    Path fresh = dir.resolve("fresh");
    Cli.json("up", "--dir", fresh, "--nodes", 1, "--port", Ports.freeFor(1));
    cluster = LocalCluster.open(fresh);
    Cli.json("restore", dir.resolve("backup"), "--config", cluster.clientConfig());
    try (Database db = cluster.connect()) {
      assertThat(digests(db)).isEqualTo(isFrom3On(format) ? DIGESTS_OF_3 : DIGESTS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-early", "1", "2", "3", "4-early", "4", "5", "5-0.4.1", "5-0.5.0", "6"})
  void anOlderFolderOpensWithAllItsDataAndTakesWrites(String format) throws IOException {
    unpack(format);
    cluster.up();
    assertThat(dir.resolve("node-0/node.properties"))
        .content()
        .contains("format=" + (format.equals("6") ? 6 : 5));
    Path config = cluster.clientConfig();
    try (Database db = cluster.connect()) {
      assertThat(digests(db)).isEqualTo(isFrom3On(format) ? DIGESTS_OF_3 : DIGESTS);
      assertThat(Cli.json("digest", "--at", "surveyed", "--config", config).get("digest").asText())
          .isEqualTo(isFrom3On(format) ? TAGGED_DIGEST_OF_3 : TAGGED_DIGEST);
      assertThat(Cli.json("check", "--config", config).get("problems")).isEmpty();

      Cli.json("merge", "wetter", "--into", "main", "--config", config);
      try (Transaction tx = db.branch("main").transaction(STRONG)) {
        assertThat(tx.get("dam", true).orElseThrow().content().toStringUtf8()).endsWith("\n9000\n");
      }
    }
  }
}
