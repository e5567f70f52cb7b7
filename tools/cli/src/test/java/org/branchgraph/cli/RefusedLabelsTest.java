package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;

/** The limit on all labels follows the heap, so only a real node has a low one. */
class RefusedLabelsTest {
  private static final Map<String, String> LONG = Map.of("notes", "x".repeat(4000));

  @Test
  void labelsThatThePartnerHasNoRoomForHoldUpNoOtherBranch() {
    try (LocalCluster source = oneNode();
        LocalCluster partner = oneNode();
        Database db = source.connect();
        Database far = partner.connect()) {
      fillWithLabels(far);
      db.branch("main").forkMany(Map.of("wet", LONG));

      assertThat(sync(source, partner, "wet").err()).contains("all labels together");
      Cli other = sync(source, partner, "main");
      assertThat(other.exitCode()).as(other.err()).isZero();
      assertThat(sync(source, partner, "wet").err()).contains("all labels together");
    }
  }

  private static void fillWithLabels(Database db) {
    for (int made = 0, atOnce = 512; atOnce > 0; ) {
      Map<String, Map<String, String>> forks = new HashMap<>();
      while (forks.size() < atOnce) {
        forks.put("own-" + made++, LONG);
      }
      try {
        db.branch("main").forkMany(forks);
      } catch (InvalidArgumentException full) {
        atOnce /= 8;
      }
    }
  }

  private static Cli sync(LocalCluster from, LocalCluster to, String branch) {
    return Cli.run(
        "sync", "--config", from.clientConfig(), "--to", to.clientConfig(), "--branch", branch);
  }

  private static LocalCluster oneNode() {
    return LocalCluster.temporary(
        ClusterSpec.defaults()
            .withNodes(1)
            .withPort(Ports.freeFor(1))
            .withJvmOptions(List.of("-Xmx256m")));
  }
}
