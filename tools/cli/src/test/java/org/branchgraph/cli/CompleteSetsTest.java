package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A script can trust the exit code of {@code sync --apply --require-complete}. */
class CompleteSetsTest {
  @TempDir private Path dir;

  @Test
  void itFailsWhicheverFileIsMissing() throws IOException {
    try (LocalCluster source = SyncCommandsTest.oneNode();
        LocalCluster partner = SyncCommandsTest.oneNode();
        Database db = source.connect()) {
      Path config = source.clientConfig();
      Cli.json("put", "weir", "--config", config);
      db.branch("main").fork("study");
      Cli.json("put", "dam", "--branch", "study", "--config", config);
      Cli.json("sync", "--export", dir, "--branch", "*", "--chunk-size", 1, "--config", config);
      List<Path> files = MoreFiles.listFiles(dir);
      assertThat(files).hasSizeGreaterThan(2);

      for (Path file : files) {
        Path away = Files.move(file, dir.resolve("away"));
        assertThat(apply(partner, "lab" + files.indexOf(file)).exitCode()).as("%s", file).isOne();
        Files.move(away, file);
      }
      assertThat(apply(partner, "lab0").exitCode()).isZero();
      assertThat(apply(partner, "lab0").exitCode()).as("again").isZero();
      Cli.json("get", "dam", "--branch", "lab0/study", "--config", partner.clientConfig());
      Files.move(files.getFirst(), dir.resolve("first.chunk"));
      assertThat(apply(partner, "lab0").err()).contains("first.chunk was renamed");
    }
  }

  private Cli apply(LocalCluster to, String name) {
    return Cli.run(
        "sync", "--config", to.clientConfig(), "--as", name, "--require-complete", "--apply", dir);
  }
}
