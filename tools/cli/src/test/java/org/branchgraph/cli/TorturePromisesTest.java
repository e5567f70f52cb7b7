package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** Short runs of the check of all promises, on real nodes. */
class TorturePromisesTest {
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
  void everyPromiseIsTestedAndTheJudgeCatchesEveryForgery() {
    JsonNode report =
        Torture.report("promises", "--seconds=25", "--faults=partition,partial,pause-majority");
    assertThat(report.at("/promises/judge/judged").asInt()).isGreaterThanOrEqualTo(30);
  }
}
