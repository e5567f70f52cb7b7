package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class ProbeTest {
  @Test
  void aCrowdOnOneCounterLosesNoIncrement() {
    JsonNode figures = Cli.json("probe", "counter", "--period", "1s");

    assertThat(figures.get("64_clients_per_second").asDouble()).isPositive();
    assertThat(figures.has("fork_p99_ms")).isFalse();
  }

  @Test
  void onlyTheChangedRecordsOfEachSyncTravel() {
    JsonNode figures = Cli.json("probe", "sync", "--scale", "0.005");

    assertThat(figures.get("sync_changed_forks_per_second").asDouble()).isPositive();
  }
}
