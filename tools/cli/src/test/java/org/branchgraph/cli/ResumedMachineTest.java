package org.branchgraph.cli;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes watch a generation counter, in a file that is laid out as a vmclock device's page. */
@Timeout(600)
class ResumedMachineTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path home;
  private LocalCluster cluster;

  @AfterEach
  void stop() {
    cluster.nodes().forEach(LocalNode::cutPower);
  }

  /** The switch vouches only for boots. One node runs through the change, and one is down then. */
  @Test
  void aNewGenerationCountsAsARollbackEvenWhereBootsAreTrusted() throws IOException {
    Path device = Files.write(home.resolve("vmclock"), new byte[4096]);
    put(device, 0, 0x4b4c4356);
    put(device, 24, 1 << 8);
    put(device, 104, 7);
    Path dir = home.resolve("cluster");
    Cli.json(
        "up",
        "--dir=" + dir,
        "--port=" + Ports.freeFor(3),
        "--node-option=--vmclock=" + device,
        "--node-option=--trust-disk-after-boot");
    cluster = LocalCluster.open(dir);
    cluster.nodes().subList(1, 3).forEach(LocalNode::kill);
    cluster.node(1).start();
    assertThat(Poll.until(PATIENCE, () -> run("token", "list").exitCode() == 0)).isTrue();

    cluster.node(1).kill();
    put(device, 104, 8);
    cluster.node(1).start();

    String key = "--node-key=" + dir.resolve("credentials/hosts/127.0.0.1/node-key.pem");
    assertThat(
            Poll.until(PATIENCE, () -> run("status", key).out().contains("retire node-2 --lost")))
        .isTrue();
    for (int node = 0; node < 2; node++) {
      File log = dir.resolve("logs/node-" + node + ".log").toFile();
      assertThat(
              Poll.until(PATIENCE, () -> contentOf(log).contains("cannot be shown to be current")))
          .isTrue();
    }
    assertThat(contentOf(dir.resolve("logs/node-0.log").toFile()))
        .containsOnlyOnce("Restarting, since this machine was loaded from a snapshot");
    assertThat(run("status").exitCode()).as("with a token").isNotZero();

    cluster.node(2).start();
    cluster.awaitHealthy(PATIENCE);
  }

  private static void put(Path device, int offset, long value) throws IOException {
    try (FileChannel file = FileChannel.open(device, WRITE)) {
      file.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, value), offset);
    }
  }

  private Cli run(String... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.add("--config=" + cluster.clientConfig());
    return Cli.run(arguments.toArray());
  }
}
