package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.LoadState;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code up}, {@code down} and {@code status}, on real processes. */
class LocalClusterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final int port = Ports.freeFor(4);
  private final List<String> written = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void killWhatIsLeft() {
    if (LocalCluster.specOf(dir).isPresent()) {
      LocalCluster.open(dir).nodes().forEach(LocalNode::kill);
    }
  }

  @Test
  void refusesTlsOnAddressesThatItsCertificateLacks() {
    Cli refused =
        Cli.run("up", "--dir", dir, "--port", port, "--own-addresses", "--node-option=--tls");
    assertThat(refused.err()).contains("--own-addresses or --tls");
  }

  @Test
  void keepsItsDataThroughStopsCrashesAndGrowth() throws IOException {
    JsonNode first = up("--port", port, "--own-addresses");
    assertThat(first.findValuesAsText("address"))
        .containsExactly(
            "127.0.0.2:" + port, "127.0.0.3:" + (port + 10), "127.0.0.4:" + (port + 20));
    LocalCluster cluster = LocalCluster.open(dir);
    write(cluster);
    assertThat(up()).as("a second up changes nothing").isEqualTo(first);

    assertThat(Cli.json("down", "--dir", dir).get("stopped").asInt()).isEqualTo(3);
    for (LocalNode node : cluster.nodes()) {
      assertThat(Files.readString(node.log())).contains("Stopped").doesNotContain("Halting");
    }
    up();
    write(cluster);

    cluster.nodes().forEach(LocalNode::kill);
    assertThat(up("--nodes", 4).get("nodes")).hasSize(4);
    cluster.awaitHealthy(PATIENCE);
    assertThat(status(cluster).get("nodes")).hasSize(4);
    LocalCluster.open(dir).nodes().forEach(node -> assertAllThere(cluster, node));
    assertSecretsAreKept(cluster);
  }

  @Test
  void upReturnsWhileALoadHoldsMain() {
    up("--port", port, "--nodes", 1);
    try (Database db = LocalCluster.open(dir).connect()) {
      LoadState load = BulkLoads.into(db.branch("main"), "job").beginAnew("survey");
      assertThat(load.getPhase()).isEqualTo(LoadState.Phase.OPEN);

      up();

      assertThatThrownBy(() -> db.branch("main").fork("late")).hasMessageContaining("is loading");
    }
  }

  @Test
  void refillsANodeWhoseFolderIsGoneOldOrDamaged() throws Exception {
    up("--port", port);
    LocalCluster cluster = LocalCluster.open(dir);
    write(cluster);

    cluster.node(0).wipe();
    assertThat(Poll.until(PATIENCE, () -> !status(cluster).get("healthy").asBoolean())).isTrue();
    recover(cluster, cluster.node(0));

    LocalNode old = cluster.node(1);
    Path backup = dir.resolve("backup");
    old.stop();
    new ProcessBuilder("cp", "-a", old.dir().toString(), backup.toString()).start().waitFor();
    recover(cluster, old);
    old.wipe();
    Files.move(backup, old.dir());
    recover(cluster, old);

    LocalNode damaged = cluster.node(2);
    damaged.stop();
    damage(damaged);
    recover(cluster, damaged);
    assertThat(damaged.dir()).isDirectoryContaining("glob:**/set-aside-*");
  }

  @Test
  void theOnlyCopyStaysInPlaceThoughTheNodeIsNoLongerToldOfIt() throws Exception {
    assertOnlyCopyStaysInPlace(argument -> !argument.matches("--(replicas|founders)=.*"), false);
  }

  @Test
  void theOnlyCopyStaysInPlaceInAFolderOfTheFirstRelease() throws Exception {
    assertOnlyCopyStaysInPlace(argument -> true, true);
  }

  private void assertOnlyCopyStaysInPlace(Predicate<String> keptArguments, boolean unmarked)
      throws Exception {
    up("--port", port, "--nodes", 1);
    LocalCluster cluster = LocalCluster.open(dir);
    write(cluster);
    LocalNode only = cluster.node(0);
    List<String> command =
        Splitter.on('\0')
            .omitEmptyStrings()
            .splitToStream(Files.readString(Path.of("/proc/" + only.pid() + "/cmdline")))
            .filter(keptArguments)
            .toList();
    only.stop();
    damage(only);
    if (unmarked) {
      Files.delete(only.dir().resolve("data/only-copy"));
    }

    ProcessBuilder builder = new ProcessBuilder(command).redirectError(only.log().toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process again = builder.start();
    try {
      assertThat(again.waitFor(Duration.ofMinutes(1))).isTrue();
    } finally {
      again.destroyForcibly();
    }
    assertThat(only.log()).content().contains("The only copy of the data is damaged");
    assertThat(only.dir()).isDirectoryNotContaining("glob:**/set-aside-*");
  }

  @Test
  void aRollingRestartFailsNoCall() {
    up("--port", port);
    LocalCluster cluster = LocalCluster.open(dir);
    CompletableFuture<Void> restarts =
        Background.run(
            () -> {
              for (LocalNode node : cluster.nodes()) {
                node.stop();
                up();
                cluster.awaitHealthy(PATIENCE);
              }
            });
    try (Database db = cluster.connect()) {
      while (!restarts.isDone()) {
        write(db, 4);
      }
    } finally {
      restarts.join();
    }
    assertAllThere(cluster, cluster.node(0));
  }

  @Test
  void explainsATakenPortAndLetsTheNextTryDiffer() throws IOException {
    try (var taken = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      Cli refused = Cli.run("up", "--dir", dir, "--nodes", 1, "--port", port);
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.err()).contains("cannot listen", ":" + taken.getLocalPort());
      up("--nodes", 1, "--port", port + 10);
    }
    write(LocalCluster.open(dir));
    assertThat(Cli.run("up", "--dir", dir, "--port", port).err()).contains("cannot change");
    LocalCluster.open(dir).node(0).wipe();
    assertThat(Cli.run("up", "--dir", dir).err()).contains("folder in", "is gone");
  }

  @Test
  void keepsNoOptionThatFailsAndStartsANodeThatWasStillStopping() throws IOException {
    up("--port", port, "--nodes", 1);
    String working = Files.readString(dir.resolve("cluster.json"));
    assertThat(Cli.run("up", "--dir", dir, "--jvm-option=-Xmx4OOm").err()).contains("-Xmx4OOm");
    try (var taken = new ServerSocket(port + 11, 1, InetAddress.getLoopbackAddress())) {
      assertThat(Cli.run("up", "--dir", dir, "--nodes", 2).err())
          .contains(":" + taken.getLocalPort());
    }
    assertThat(dir.resolve("cluster.json")).hasContent(working);

    LocalCluster cluster = LocalCluster.open(dir);
    LocalNode node = cluster.node(0);
    long stopping = node.pid();
    CompletableFuture<JsonNode> again;
    try (Database db = cluster.connect();
        var open = db.branch("main").transaction(Isolation.STRONG)) {
      open.get("root");
      ProcessHandle.of(stopping).orElseThrow().destroy();
      assertThat(Poll.until(PATIENCE, () -> Files.exists(node.dir().resolve("stopping")))).isTrue();
      again = CompletableFuture.supplyAsync(this::up);
      // Time for an `up` that does not wait to look at the node.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
    again.join();
    assertThat(node.pid()).isNotIn(0L, stopping);
  }

  @Test
  void keepsTheNotesWhereItIsTold(@TempDir Path notes) {
    up("--port", port, "--nodes", 1, "--node-option=--notes-dir=" + notes);

    assertThat(notes).isDirectoryContaining("glob:**/tally-*");
    assertThat(dir.resolve("run/notes")).doesNotExist();
  }

  @Test
  void takesNoMarkOfAStopForData() throws IOException {
    up("--port", port, "--nodes", 1);
    LocalNode only = LocalCluster.open(dir).node(0);
    only.wipe();
    Files.createFile(Files.createDirectories(only.dir()).resolve("stopping"));

    assertThat(Cli.run("up", "--dir", dir).err()).contains("folder in", "is gone");
  }

  @Test
  void refusesBadOptionsBeforeWritingAnything() {
    assertThat(Cli.run("up", "--dir", dir, "--retention", "soon").err()).contains("like 10s");
    assertThat(Cli.run("up", "--dir", dir, "--replicas", 5).err()).contains("raise --nodes");
    assertThat(Cli.run("up", "--dir", dir, "--port", 65530).err()).contains("below 65536");
    assertThat(Cli.run("down", "--dir", dir, "--json").document().get("message").asText())
        .contains("holds no cluster");
    assertThat(dir).isEmptyDirectory();
  }

  private static void damage(LocalNode node) throws IOException {
    try (Stream<Path> files = Files.list(node.dir().resolve("data/store"))) {
      for (Path table : files.filter(file -> file.toString().endsWith(".sst")).toList()) {
        Files.write(table, new byte[(int) Files.size(table)]);
      }
    }
  }

  private JsonNode up(Object... options) {
    return Cli.json(Stream.concat(Stream.of("up", "--dir", dir), Stream.of(options)).toArray());
  }

  private static JsonNode status(LocalCluster cluster) {
    Cli run = Cli.run("status", "--json", "--config", cluster.clientConfig());
    assertThat(run.exitCode()).isEqualTo(run.document().get("healthy").asBoolean() ? 0 : 1);
    return run.document();
  }

  private void recover(LocalCluster cluster, LocalNode node) {
    up();
    cluster.awaitHealthy(PATIENCE);
    write(cluster);
    assertAllThere(cluster, node);
  }

  /** Enough entities to reach every shard. */
  private void write(LocalCluster cluster) {
    try (Database db =
        Database.connect(Config.load(cluster.clientConfig()).withTimeout(PATIENCE))) {
      write(db, 50);
    }
  }

  private void write(Database db, int count) {
    List<String> ids =
        Stream.iterate(written.size(), i -> i + 1).limit(count).map(i -> "e" + i).toList();
    db.branch("main")
        .run(
            Isolation.STRONG,
            tx -> {
              ids.forEach(id -> tx.create(id, "Reach", Map.of()));
              return null;
            });
    written.addAll(ids);
  }

  private void assertAllThere(LocalCluster cluster, LocalNode through) {
    Config config = Config.load(cluster.clientConfig()).withNodes(List.of(through.address()));
    try (Database db = Database.connect(config.withTimeout(PATIENCE))) {
      var found = db.branch("main").run(Isolation.STRONG, tx -> tx.getMany(written, false));
      assertThat(found).hasSameSizeAs(written).allMatch(Optional::isPresent);
    }
  }

  private void assertSecretsAreKept(LocalCluster cluster) throws IOException {
    String token = Config.load(cluster.clientConfig()).token();
    Files.walkFileTree(
        dir,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes unused)
              throws IOException {
            if (file.toString().matches(".*(client\\.json|\\.token|-key\\.pem)")) {
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                  .isEqualTo("rw-------");
            } else if (file.startsWith(dir.resolve("logs"))) {
              assertThat(Files.readString(file)).doesNotContain(token);
            }
            return FileVisitResult.CONTINUE;
          }

          /** Running nodes rename and delete files meanwhile. */
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
  }
}
