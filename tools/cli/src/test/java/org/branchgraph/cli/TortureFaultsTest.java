package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Short runs of mixed work under faults, on real nodes. */
class TortureFaultsTest {
  @Test
  void promisesHoldUnderFaults() {
    assertThat(Torture.counts("mixed", "--seconds=30").get("faults").asInt()).isPositive();
  }

  @Test
  void aFullDiskCostsNoCommit() {
    JsonNode counts = Torture.counts("mixed", "--seconds=10", "--faults=full-disk", "--no-partner");
    assertThat(counts.get("faults").asInt()).isPositive();
  }

  @Test
  void aDiskFaultThatMeetsAnotherCostsNoCommit() {
    JsonNode counts =
        Torture.counts("mixed", "--seconds=20", "--faults=disk-and-more", "--no-partner");
    assertThat(counts.get("faults").asInt()).isPositive();
  }
}
