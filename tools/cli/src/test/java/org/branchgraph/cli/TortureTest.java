package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Short runs of the scenarios for collection, sync and hubs, on real nodes. */
class TortureTest {
  @Test
  void revivedGarbageSurvivesAndTheRestGoes() {
    JsonNode counts = Torture.counts("collector", "--seconds=10", "--scale=0.02", "--faults=kill");
    assertThat(counts.get("groups_collected").asInt()).isPositive();
    assertThat(counts.get("weak_reads").asInt()).as("which partitions are judged by").isPositive();
  }

  @Test
  void aSyncThroughCrashesNeverShowsHalfAnOwner() {
    assertThat(Torture.counts("sync", "--scale=0.01").get("faults").asInt()).isEqualTo(3);
  }

  @Test
  void linksToAHubNeverConflict() {
    JsonNode counts = Torture.counts("hub", "--seconds=4", "--scale=0.005");
    assertThat(counts.get("strong_commits").asInt()).isPositive();
  }
}
