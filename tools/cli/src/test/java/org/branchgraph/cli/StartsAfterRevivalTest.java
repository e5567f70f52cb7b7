package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes start again after the cluster was revived on node 0 alone. */
class StartsAfterRevivalTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path dir;
  private LocalCluster cluster;

  @BeforeEach
  void revive() {
    Cli.json("up", "--dir", dir, "--port", Ports.freeFor(3));
    cluster = LocalCluster.open(dir);
    cluster.awaitHealthy(PATIENCE);
    cluster.nodes().subList(1, 3).forEach(LocalNode::kill);
    Object[] revive = {
      "revive", "node-1", "node-2", "--accept-loss", "--config", cluster.clientConfig()
    };
    await(() -> Cli.run(revive).out().contains("Quarantined: main"));
  }

  @AfterEach
  void killWhatIsLeft() {
    LocalCluster.open(dir).cutPower();
  }

  @Test
  void upSucceedsWhileMainIsQuarantined() {
    Cli up = Cli.run("up", "--dir", dir);
    assertThat(up.exitCode()).as(up.err()).isZero();
  }

  @Test
  void aFolderFromWhenItHeldTheOnlyCopyIsRefilled() throws Exception {
    LocalNode node = cluster.node(0);
    Path mark = node.dir().resolve("data/only-copy");
    Path old = dir.resolve("old");
    await(
        () ->
            Cli.run("revive", "--accept-branch", "main", "--config", cluster.clientConfig())
                    .exitCode()
                == 0);
    await(() -> Files.exists(mark));
    node.stop();
    new ProcessBuilder("cp", "-a", node.dir().toString(), old.toString()).start().waitFor();
    Cli.json("up", "--dir", dir);
    cluster.awaitHealthy(PATIENCE);
    await(() -> !Files.exists(mark));

    node.stop();
    node.wipe();
    Files.move(old, node.dir());
    Cli up = Cli.run("up", "--dir", dir);

    assertThat(up.exitCode()).as("the start on the old folder: %s", up.err()).isZero();
    cluster.awaitHealthy(PATIENCE);
    assertThat(node.dir()).isDirectoryContaining("glob:**/set-aside-*");
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Poll.until(PATIENCE, condition)).isTrue();
  }
}
