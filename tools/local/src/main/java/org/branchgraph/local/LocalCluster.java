package org.branchgraph.local;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;

/** A cluster of node processes on this machine. Its methods throw unchecked I/O exceptions. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIME = Duration.ofMinutes(5);

  /** How long to wait for full health. A node may be cut off, or have much to catch up on. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

  private final Layout layout;
  private final boolean temporary;
  private final List<LocalNode> nodes;
  private final ClusterSpec spec;

  private LocalCluster(Path dir, ClusterSpec spec, boolean temporary) {
    this.layout = new Layout(dir.toAbsolutePath().normalize());
    this.temporary = temporary;
    this.spec = spec;
    this.nodes =
        IntStream.range(0, spec.nodes())
            .mapToObj(i -> new LocalNode(layout, i, spec.addressOf(i), () -> launcher().node(i)))
            .toList();
  }

  /** Makes the cluster, or starts its nodes that are down. They outlive this process. */
  public static LocalCluster up(Path dir, ClusterSpec spec) {
    return start(dir, spec, false);
  }

  /** Makes a cluster that {@link #close} deletes, and whose nodes end when this process does. */
  public static LocalCluster temporary(ClusterSpec spec) {
    try {
      return temporary(Files.createTempDirectory("branchgraph-"), spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same in a folder of the caller's choice, which must be empty or missing. */
  public static LocalCluster temporary(Path dir, ClusterSpec spec) {
    checkArgument(isEmpty(dir), "%s is not empty; name a new folder", dir);
    return start(dir, spec, true);
  }

  /** Takes control of an existing cluster, and starts nothing. */
  public static LocalCluster open(Path dir) {
    ClusterSpec spec =
        specOf(dir)
            .orElseThrow(
                () -> new IllegalArgumentException(dir + " holds no cluster; check --dir"));
    return new LocalCluster(dir, spec, false);
  }

  /** How the cluster in this folder was made, if there is one. */
  public static Optional<ClusterSpec> specOf(Path dir) {
    Path file = new Layout(dir).spec();
    try {
      return Files.exists(file) ? Optional.of(ClusterSpec.read(file)) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LocalCluster start(Path dir, ClusterSpec wanted, boolean temporary) {
    Optional<ClusterSpec> existing = specOf(dir);
    ClusterSpec spec =
        existing.map(wanted::following).orElseGet(() -> wanted.withReplicas(wanted.replicas()));
    spec.validate();
    LocalCluster cluster = new LocalCluster(dir, spec, temporary);
    try {
      cluster.up();
      return cluster;
    } catch (RuntimeException e) {
      if (temporary) {
        cluster.close();
      }
      throw e;
    }
  }

  public Path dir() {
    return layout.dir();
  }

  public Path clientConfig() {
    return layout.clientConfig();
  }

  /** Connects as the admin; close the result. */
  public Database connect() {
    return Database.connect(clientConfig());
  }

  public List<LocalNode> nodes() {
    return nodes;
  }

  public LocalNode node(int index) {
    return nodes.get(index);
  }

  /** Starts the nodes that are down, and returns when they serve. */
  public synchronized void up() {
    try {
      Files.createDirectories(layout.run());
      try (FileChannel file = FileChannel.open(layout.run().resolve("lock"), CREATE, WRITE);
          FileLock oneUpAtATime = file.lock()) {
        startMissingNodes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns once every shard has all its replicas caught up, or throws what is wrong. */
  public void awaitHealthy(Duration limit) {
    Readiness readiness = new Readiness(Config.load(clientConfig()));
    if (!Poll.until(limit, () -> readiness.isHealthy(0))) {
      throw new IllegalStateException(
          "the cluster is not healthy after %s s: %s"
              .formatted(limit.toSeconds(), readiness.obstacle()));
    }
  }

  /** Stops all nodes, and keeps their data. */
  public void down() {
    nodes.forEach(LocalNode::askToStop);
    nodes.forEach(LocalNode::awaitStop);
  }

  /** Deletes a temporary cluster. Any other keeps running. */
  @Override
  public void close() {
    if (temporary) {
      cutPower();
      Layout.deleteTree(dir());
    }
  }

  /** Kills all nodes, and frees what they keep in their machine's memory. */
  public void cutPower() {
    nodes.forEach(LocalNode::kill);
    new ClusterMemory(layout).free();
  }

  private void startMissingNodes() throws IOException {
    Optional<ClusterSpec> former = specOf(dir());
    boolean isNew = former.isEmpty();
    if (isNew) {
      prepareFolder();
    }
    checkArgument(
        Files.exists(layout.founding()) || spec.site() != null || anyNodeHasData(),
        "every node's folder in %s is gone; put them back, or delete it to make a new cluster",
        dir());
    Readiness readiness = new Readiness(launcher().admin());
    if (!isNew && !former.get().jvmOptions().equals(spec.jvmOptions())) {
      // No node may be down that would try them.
      launcher().tryJvmOptions();
    }
    if (!Poll.until(START_TIME, () -> nodes.stream().noneMatch(LocalNode::isStopping))) {
      throw new IOException("a node is still stopping; see the logs in " + layout.logs());
    }
    Layout.replace(layout.spec(), spec.toJson());
    Files.createDirectories(layout.logs());
    List<LocalNode> started = nodes.stream().filter(node -> !node.isRunning()).toList();
    if (started.size() == nodes.size()) {
      new ClusterMemory(layout).claim();
    }
    started.forEach(LocalNode::start);
    try {
      awaitServing(started, readiness);
    } catch (IllegalStateException exited) {
      if (isNew && spec.site() == null && Files.exists(layout.founding())) {
        discard();
      } else if (!isNew) {
        goBackTo(former.get());
      }
      throw exited;
    }
  }

  /** Forgets the options that failed, and the new nodes beyond the last that runs. */
  private void goBackTo(ClusterSpec former) throws IOException {
    int running =
        nodes.stream()
            .filter(LocalNode::isRunning)
            .mapToInt(node -> node.index() + 1)
            .max()
            .orElse(0);
    Layout.replace(layout.spec(), former.withNodes(Math.max(former.nodes(), running)).toJson());
  }

  private void prepareFolder() throws IOException {
    checkArgument(
        !anyNodeHasData() && !Files.exists(layout.clientConfig()) && isEmpty(layout.credentials()),
        "%s has a cluster's files but no cluster.json; name a new folder",
        dir());
    launcher().ensureCredentials();
    Layout.replace(layout.founding(), "");
  }

  private boolean anyNodeHasData() {
    return nodes.stream().anyMatch(LocalNode::hasData);
  }

  private void awaitServing(List<LocalNode> started, Readiness readiness) throws IOException {
    List<BooleanSupplier> vainWaits = nodes.stream().map(LocalNode::watchForVainWait).toList();
    BooleanSupplier inVain = () -> vainWaits.stream().anyMatch(BooleanSupplier::getAsBoolean);
    if (!Poll.until(
            START_TIME, () -> allRun(started) && (readiness.serves() || inVain.getAsBoolean()))
        || inVain.getAsBoolean()) {
      throw new IOException(
          "the nodes run, but the cluster does not serve (%s); see the logs in %s%s"
              .formatted(readiness.obstacle(), layout.logs(), foundingAdvice()));
    }
    Files.deleteIfExists(layout.founding());
    launcher().writeClientConfig();

    List<LocalNode> silent = new ArrayList<>(started);
    Poll.until(
        SETTLING_TIME.plusSeconds(started.size()),
        () -> {
          silent.removeIf(readiness::servesThrough);
          return allRun(started) && silent.isEmpty() && readiness.isHealthy(nodes.size());
        });
  }

  /** Only at a site do the notes outlive the cluster's folder. */
  private String foundingAdvice() {
    return spec.site() != null && Files.exists(layout.founding())
        ? ". A node that has been in a cluster with these certificates founds no other. To start"
            + " anew, run `down`, delete the member-* note that its log names, and run `up` again"
        : "";
  }

  private static boolean allRun(List<LocalNode> started) {
    for (LocalNode node : started) {
      if (!node.isRunning()) {
        throw new IllegalStateException(
            node.name() + " stopped as it started. Its log ends:\n" + node.logTail());
      }
    }
    return true;
  }

  /** Removes a cluster that never served, so that another try can have other options. */
  private void discard() {
    nodes.forEach(LocalNode::wipe);
    new ClusterMemory(layout).free();
    Stream.of(layout.spec(), layout.credentials(), layout.founding()).forEach(Layout::deleteTree);
  }

  private Launcher launcher() {
    return new Launcher(layout, spec, !temporary);
  }

  private static boolean isEmpty(Path dir) {
    String[] names = dir.toFile().list();
    return names == null || names.length == 0;
  }
}
