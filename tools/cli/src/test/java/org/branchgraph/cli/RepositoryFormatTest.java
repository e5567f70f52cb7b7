package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads what scripts/make-repository-fixture had a release write. Never remake a fixture. */
class RepositoryFormatTest {
  @TempDir Path dir;

  @Test
  void aRepositoryAndAnExportOf040GiveWhatTheirSourceHad() throws IOException {
    Fixtures.unpack("repository-0.4.0", dir);
    var digests = new Properties();
    digests.load(new StringReader(Files.readString(dir.resolve("digests.properties"))));
    try (LocalCluster cluster = SyncCommandsTest.oneNode();
        Database db = cluster.connect()) {
      Path config = cluster.clientConfig();
      Cli.json("restore", "--repo", dir.resolve("repository"), "--config", config);
      assertThat(db.branches())
          .map(Branch::name)
          .containsExactlyInAnyOrder("main", "wet", "orphan");
      for (Branch branch : db.branches()) {
        assertThat(branch.digest().digest()).isEqualTo(digests.get(branch.name()));
      }
      assertThat(
              Cli.json("digest", "--branch", "wet", "--at", "surveyed", "--config", config)
                  .get("digest")
                  .asText())
          .isEqualTo(digests.get("surveyed"));

      Cli.json("sync", "--apply", dir.resolve("export"), "--config", config);
      for (String name : List.of("main", "wet")) {
        assertThat(db.branch("origin/" + name).digest().digest()).isEqualTo(digests.get(name));
      }
      assertThat(Cli.json("check", "--config", config).get("problems")).isEmpty();
    }
  }
}
