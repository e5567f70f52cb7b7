package org.branchgraph.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a cluster that the first release left behind when it was killed; scripts/make-data-fixture
 * says what is in it. If this fails, teach the code to read the old data: never remake the fixture.
 * The node's address is part of its data, so it needs the ports from 17390.
 */
class DataFormatTest {
  private static final Map<String, String> DIGESTS =
      Map.of(
          "main", "33dfb19c05ac9427ac2e21c2d9fb1b04",
          "orphan", "e2d2835a9f90225250432aea914ad9bc",
          "wet", "07a12bcd6ba16adcfaa4df5706a76f32",
          "wetter", "f8b870533fc931762a16ef1c7f47a7f5");
  private static final String TAGGED_DIGEST = "afc05962da238cffdf4e9daf38652734";

  @TempDir Path dir;
  private LocalCluster cluster;

  @BeforeEach
  void unpack() throws IOException {
    try (var zip =
        new ZipInputStream(requireNonNull(getClass().getResourceAsStream("/data-format-1.zip")))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(dir.resolve(entry.getName()));
        } else {
          Files.copy(zip, dir.resolve(entry.getName()));
        }
      }
    }
    Cli.json("certs", "--dir", dir.resolve("credentials"), "127.0.0.1");
    cluster = LocalCluster.open(dir);
  }

  @AfterEach
  void stop() {
    cluster.down();
  }

  @Test
  void whatTheFirstReleaseImportedIsKeptOnceAndNothingElseIs() {
    cluster.up();
    Path config = cluster.clientConfig();
    Cli.json("gc", "run", "--config", config);
    try (Database db = cluster.connect()) {
      assertThat(kept(db.branch("main"))).hasSize(50).doesNotContain("root");
      assertThat(kept(db.branch("wetter"))).doesNotContain("dam");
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

  @Test
  void aFolderOfFormatOneOpensWithAllItsDataAndTakesWrites() {
    cluster.up();
    Path config = cluster.clientConfig();
    try (Database db = cluster.connect()) {
      assertThat(db.branches().stream().collect(toMap(Branch::name, b -> b.digest().digest())))
          .isEqualTo(DIGESTS);
      assertThat(Cli.json("digest", "--at", "surveyed", "--config", config).get("digest").asText())
          .isEqualTo(TAGGED_DIGEST);
      assertThat(Cli.json("check", "--config", config).get("problems")).isEmpty();

      Cli.json("merge", "wetter", "--into", "main", "--config", config);
      try (Transaction tx = db.branch("main").transaction(STRONG)) {
        assertThat(tx.get("dam", true).orElseThrow().content().toStringUtf8()).endsWith("\n9000\n");
      }
    }
  }
}
