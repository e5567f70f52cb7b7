package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a local cluster keeps in {@code /dev/shm} shares the fate of its folder. */
@Timeout(600)
class ClusterMemoryTest {
  private final int port = Ports.freeFor(3);
  private final List<LocalCluster> clusters = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void killWhatIsLeft() {
    clusters.forEach(cluster -> cluster.nodes().forEach(LocalNode::kill));
  }

  @Test
  void aColdCopyOfTheOnlyReplicaCanBePutBack() throws Exception {
    Path lab = dir.resolve("lab");
    up(lab, 1).down();
    copy(lab, dir.resolve("copy"));
    LocalCluster cluster = up(lab, 1);
    Cli.json("branch", "fork", "later", "--from", "main", "--config", cluster.clientConfig());
    cluster.down();

    MoreFiles.deleteRecursively(lab);
    copy(dir.resolve("copy"), lab);
    up(lab, 1);

    Cli.json("branch", "fork", "later", "--from", "main", "--config", cluster.clientConfig());
  }

  @Test
  void aClusterThatIsMovedWithAnEmptyNodeNeedsNoOperator() throws Exception {
    LocalCluster cluster = up(dir.resolve("lab"), 3);
    cluster.awaitHealthy(Duration.ofMinutes(3));
    cluster.down();
    cluster.node(2).wipe();

    copy(cluster.dir(), dir.resolve("moved"));
    MoreFiles.deleteRecursively(cluster.dir());

    up(dir.resolve("moved"), 3).awaitHealthy(Duration.ofMinutes(3));
  }

  @Test
  void upFreesTheMemoryOfDeletedClustersAlone() throws IOException {
    LocalCluster stopped = up(dir.resolve("stopped"), 1);
    Path kept = tallyOf(stopped);
    stopped.down();
    LocalCluster deleted = up(dir.resolve("deleted"), 1);
    Path freed = tallyOf(deleted);
    deleted.down();
    MoreFiles.deleteRecursively(deleted.dir());

    up(dir.resolve("next"), 1);

    assertThat(freed).doesNotExist();
    assertThat(kept).exists();
  }

  @Test
  void aTemporaryClusterFreesTheMemoryOfStoppedNodesToo() throws IOException {
    Path tally;
    try (LocalCluster cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(port))) {
      tally = tallyOf(cluster);
      cluster.down();
    }

    assertThat(tally).doesNotExist();
  }

  private LocalCluster up(Path folder, int nodes) {
    try {
      Cli.json("up", "--dir", folder, "--port", port, "--nodes", nodes);
    } finally {
      clusters.add(LocalCluster.open(folder));
    }
    return clusters.getLast();
  }

  private static Path tallyOf(LocalCluster cluster) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + cluster.node(0).pid() + "/maps")).stream()
        .filter(line -> line.contains("/dev/shm/"))
        .map(line -> Path.of(line.substring(line.indexOf('/'))))
        .findFirst()
        .orElseThrow();
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    Process copy = new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start();
    assertThat(copy.waitFor()).isZero();
  }
}
