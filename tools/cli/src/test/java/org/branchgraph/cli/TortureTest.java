package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** Short runs of each scenario, on real nodes. */
class TortureTest {
  @Test
  void promisesDemandsNoCaseThatASharedClusterCannotGive() {
    try (var cluster = LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)))) {
      JsonNode report =
          Cli.run(
                  "torture",
                  "promises",
                  "--config",
                  cluster.clientConfig(),
                  "--shared",
                  "--disconnected",
                  "--seconds=2",
                  "--json")
              .document();
      assertThat(report.at("/promises/snapshots/judged").asInt()).isPositive();
      assertThat(report.get("violations").toString())
          .doesNotContain("a backup that lacks a commit")
          .doesNotContainPattern("nothing tested (lag|own_commits|snapshot_age|restores|garbage)");
    }
  }

  @Test
  void promisesHoldUnderFaults() {
    assertThat(torture("mixed", "--seconds=30").get("faults").asInt()).isPositive();
  }

  @Test
  void everyPromiseIsTestedAndTheJudgeCatchesEveryForgery() {
    JsonNode report =
        report("promises", "--seconds=25", "--faults=partition,partial,pause-majority");
    assertThat(report.at("/promises/judge/judged").asInt()).isGreaterThanOrEqualTo(30);
  }

  @Test
  void aFullDiskCostsNoCommit() {
    JsonNode counts = torture("mixed", "--seconds=10", "--faults=full-disk", "--no-partner");
    assertThat(counts.get("faults").asInt()).isPositive();
  }

  @Test
  void aDiskFaultThatMeetsAnotherCostsNoCommit() {
    JsonNode counts = torture("mixed", "--seconds=20", "--faults=disk-and-more", "--no-partner");
    assertThat(counts.get("faults").asInt()).isPositive();
  }

  @Test
  void revivedGarbageSurvivesAndTheRestGoes() {
    JsonNode counts = torture("collector", "--seconds=10", "--scale=0.02", "--faults=kill");
    assertThat(counts.get("groups_collected").asInt()).isPositive();
    assertThat(counts.get("weak_reads").asInt()).as("which partitions are judged by").isPositive();
  }

  @Test
  void aSyncThroughCrashesNeverShowsHalfAnOwner() {
    assertThat(torture("sync", "--scale=0.01").get("faults").asInt()).isEqualTo(3);
  }

  @Test
  void linksToAHubNeverConflict() {
    JsonNode counts = torture("hub", "--seconds=4", "--scale=0.005");
    assertThat(counts.get("strong_commits").asInt()).isPositive();
  }

  private static JsonNode torture(String... arguments) {
    return report(arguments).get("counts");
  }

  private static JsonNode report(String... arguments) {
    Cli run =
        Cli.run(Stream.concat(Stream.of("torture", "--json"), Stream.of(arguments)).toArray());
    assertThat(run.exitCode()).as(run.err() + run.out()).isZero();
    return run.document();
  }
}
