package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup --out s3://lab/backups",
        "export --out gs://lab/export",
        "sync --branch main --export file:///chunks",
        "sync --apply a.chunk s3://lab/b.chunk",
        "restore s3://lab/backups",
        "import --entities s3a://lab/reaches.csv",
        "down --dir s3://lab/data"
      })
  void aUrlIsRefusedAsBadUsage(String command) {
    Cli run = Cli.run((Object[]) command.split(" "));
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.err()).contains("is a URL");
  }

  @Test
  void anIdMayBeAUrlAndANameMayHaveAColon() {
    Cli run = Cli.run("get", "urn://reach/1", "--config", "night-03:00/client.json");
    assertThat(run.err()).contains("night-03:00").doesNotContain("URL");
  }
}
