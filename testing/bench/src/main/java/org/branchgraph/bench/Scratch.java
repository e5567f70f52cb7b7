package org.branchgraph.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;

/** Local clusters that go, with their folders, when this is closed or the process is stopped. */
public final class Scratch implements AutoCloseable {
  private final Path root;
  private final Thread onExit = new Thread(this::remove);
  private final List<Path> folders = new CopyOnWriteArrayList<>();
  private final List<ClusterSpec> reserved = new ArrayList<>();
  private int nextPort;

  /**
   * @param firstPort where the clusters' ports start, or 0 to find free ones
   */
  public Scratch(int firstPort) throws IOException {
    this.root = Files.createTempDirectory("branchgraph-");
    this.nextPort = firstPort;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Starts the clusters side by side. Their specs' ports are ignored. */
  public List<LocalCluster> start(List<ClusterSpec> specs) {
    var clusters = new LocalCluster[specs.size()];
    List<Runnable> starts = new ArrayList<>();
    for (ClusterSpec spec : specs) {
      int index = starts.size();
      Path folder = root.resolve("cluster-" + folders.size());
      ClusterSpec placed = place(spec);
      folders.add(folder);
      starts.add(() -> clusters[index] = LocalCluster.temporary(folder, placed));
    }
    Tasks.together(starts);
    return List.of(clusters);
  }

  private ClusterSpec place(ClusterSpec spec) {
    if (nextPort == 0) {
      reserved.add(spec.withPort(Ports.freeFor(spec.nodes())));
      return reserved.getLast();
    }
    ClusterSpec placed = spec.withPort(nextPort);
    nextPort += spec.nodes() * ClusterSpec.PORT_STEP;
    return placed;
  }

  /** Copies the nodes' logs to a new folder that outlives the clusters, and returns it. */
  public Optional<Path> saveLogs() throws IOException {
    if (folders.isEmpty() || !Files.exists(root)) {
      return Optional.empty();
    }
    Path saved = Files.createTempDirectory("branchgraph-logs-");
    for (Path folder : folders) {
      for (LocalNode node : nodesIn(folder)) {
        if (Files.exists(node.log())) {
          Files.copy(node.log(), saved.resolve(folder.getFileName() + "-" + node.name() + ".log"));
        }
      }
    }
    return Optional.of(saved);
  }

  @Override
  public void close() {
    remove();
    reserved.forEach(spec -> Ports.release(spec.port(), spec.nodes()));
    reserved.clear();
  }

  private static void deleteTree(Path folder) {
    try {
      if (Files.exists(folder)) {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void remove() {
    // Other threads of a process that is being stopped may yet start nodes, which end with it.
    folders.stream()
        .filter(folder -> LocalCluster.specOf(folder).isPresent())
        .forEach(folder -> LocalCluster.open(folder).cutPower());
    deleteTree(root);
  }

  /** Goes by the folder, so that it also finds the nodes of a cluster that is still starting. */
  private static List<LocalNode> nodesIn(Path folder) {
    return LocalCluster.specOf(folder).isEmpty() ? List.of() : LocalCluster.open(folder).nodes();
  }
}
