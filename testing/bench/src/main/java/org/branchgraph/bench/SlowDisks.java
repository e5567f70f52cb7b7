package org.branchgraph.bench;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;

/**
 * Makes one node's syncs slow, through a library that the nodes preload. Only the thread that syncs
 * waits, and it sleeps. See journal/design/disturbed-benchmark.md for the other ways.
 */
final class SlowDisks {
  /** Names a node's control file, whose layout is in slow-disk.c. */
  private static final String VARIABLE = "BRANCHGRAPH_SLOW_DISK";

  private static final Duration START_TIME = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final Path folder;

  SlowDisks(LocalCluster cluster) {
    this.cluster = cluster;
    this.folder = cluster.dir().resolve("run/slow-disk");
  }

  /** Starts the nodes again with the library, unless they have it. */
  void install(Progress progress) {
    Map<LocalNode, ProcessBuilder> commands = new LinkedHashMap<>();
    cluster.nodes().forEach(node -> commands.put(node, node.command()));
    if (commands.values().stream().allMatch(one -> one.environment().containsKey(VARIABLE))) {
      return;
    }
    String library = build().toString();
    progress.accept("Starting the nodes again, with disks that can be slowed");
    cluster.down();
    commands.forEach(
        (node, command) -> {
          slow(node, Duration.ZERO);
          command.environment().put(VARIABLE, controlOf(node).toString());
          command.environment().merge("LD_PRELOAD", library, (others, own) -> own + ":" + others);
          node.start(command);
        });
    cluster.awaitHealthy(START_TIME);
  }

  void slow(LocalNode node, Duration delay) {
    var control = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.nativeOrder());
    try {
      // In place and never shorter, since the node has it mapped.
      Files.write(controlOf(node), control.putInt((int) delay.toMillis()).array(), CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** How many of its syncs have been delayed since its disk was slowed. */
  int delayed(LocalNode node) {
    try {
      byte[] control = Files.readAllBytes(controlOf(node));
      return ByteBuffer.wrap(control).order(ByteOrder.nativeOrder()).getInt(Integer.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void heal() {
    if (Files.exists(folder)) {
      cluster.nodes().forEach(node -> slow(node, Duration.ZERO));
    }
  }

  private Path controlOf(LocalNode node) {
    return folder.resolve(node.name());
  }

  private Path build() {
    Path source = folder.resolve("slow-disk.c");
    Path library = folder.resolve("slow-disk.so");
    try {
      Files.createDirectories(folder);
      Files.writeString(source, Tools.resource("slow-disk.c"));
      Tools.run("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString());
      return library;
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException("slow-disk needs a C compiler: " + e.getMessage(), e);
    }
  }
}
