package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.local.LocalCluster;
import org.junit.jupiter.api.Test;

/** Errors advise a longer timeout, so commands take one. */
class CommandTimeoutTest {
  private static final Duration OVER_THE_DEFAULT = Duration.ofSeconds(12);

  @Test
  void aPutWithALongerTimeoutOutlastsAFrozenNode() throws InterruptedException {
    try (LocalCluster cluster = SyncCommandsTest.oneNode()) {
      cluster.nodes().getFirst().pause();
      CompletableFuture<Cli> put =
          CompletableFuture.supplyAsync(
              () -> Cli.run("put", "gauge", "--timeout", "5m", "--config", cluster.clientConfig()),
              Thread::startVirtualThread);
      Thread.sleep(OVER_THE_DEFAULT);
      cluster.nodes().getFirst().resume();

      assertThat(put.join().exitCode()).as(put.join().err()).isZero();
    }
  }

  @Test
  void aNodeThatIsGoneIsReportedAsUnavailable() {
    try (LocalCluster cluster = SyncCommandsTest.oneNode()) {
      cluster.nodes().getFirst().kill();
      Cli query =
          Cli.run(
              "query", "RETURN 1", "--json", "--timeout", "2s", "--config", cluster.clientConfig());

      assertThat(query.out()).containsPattern("\"error\" *: *\"Unavailable\"");
    }
  }
}
