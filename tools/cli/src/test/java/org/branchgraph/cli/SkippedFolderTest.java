package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.branchgraph.client.Branch;
import org.junit.jupiter.api.Test;

class SkippedFolderTest extends Imports {
  @Test
  void aRestoreThatLacksABranchsLastBackupDoesNotReportSuccess() {
    Branch study = branch;
    takeEmptyBranch();
    Branch other = branch;
    JsonNode full = succeed("backup --branch * --out", dir.resolve("full"));
    branch = study;
    succeed("put gauge");
    JsonNode middle = succeed("backup --out", dir.resolve("middle"), "--since", full.get("stamp"));
    branch = other;
    succeed("backup --out", dir.resolve("last"), "--since", middle.get("stamp"));
    branch = study;

    Cli restore = run("restore --as restored", dir.resolve("full"), dir.resolve("last"));

    assertThat(restore.exitCode()).as("exit code after %s", restore.err()).isOne();
    assertThat(restore.out() + restore.err()).contains(middle.get("stamp").asText());

    branch = other;
    succeed("restore --as whole", dir.resolve("full"), dir.resolve("last"));
  }
}
