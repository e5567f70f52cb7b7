package org.branchgraph.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The folder in memory by which a local cluster's nodes tell a restart from a boot.
 *
 * <p>The cluster's folder holds its name, so it follows a move. It is renamed whenever the stopped
 * cluster starts, so an earlier copy of the cluster's folder finds none, and starts as after a
 * boot.
 */
public final class ClusterMemory {
  private static final Path ROOT = Path.of("/dev/shm");
  private static final String PREFIX = "branchgraph-cluster-";

  private final Layout layout;

  ClusterMemory(Layout layout) {
    this.layout = layout;
  }

  /**
   * Adds this cluster to a list of clusters, and frees the memory of those on it that are gone.
   *
   * @param list a folder with a link to each cluster, named after its memory
   */
  public static void enlistAndFreeDeleted(Path list, LocalCluster cluster) throws IOException {
    Files.createDirectories(list);
    List<Path> links;
    try (Stream<Path> all = Files.list(list)) {
      links = all.toList();
    }
    Optional<Path> own = new ClusterMemory(new Layout(cluster.dir())).folder();
    for (Path link : links) {
      Optional<Path> listed = folderNamed(link.getFileName().toString());
      if (listed.equals(own)) {
        // The cluster may have been moved.
        Files.deleteIfExists(link);
      } else if (!listed.equals(new ClusterMemory(new Layout(link)).folder())) {
        listed.ifPresent(Layout::deleteTree);
        Files.deleteIfExists(link);
      }
    }
    if (own.isPresent()) {
      Files.createSymbolicLink(list.resolve(own.get().getFileName()), cluster.dir());
    }
  }

  /** Takes the memory away from every copy of the cluster's folder. No node may run. */
  void claim() throws IOException {
    Optional<Path> former = folder().filter(Files::isWritable);
    String name = PREFIX + UUID.randomUUID();
    if (former.isPresent()) {
      Files.move(former.get(), ROOT.resolve(name));
    }
    Layout.replace(layout.memoryName(), name);
  }

  /** The node makes it. Empty until the first {@link #claim}. */
  Optional<Path> ofNode(int index) {
    return folder().map(folder -> folder.resolve(Layout.name(index)));
  }

  void free() {
    folder().ifPresent(Layout::deleteTree);
  }

  private Optional<Path> folder() {
    Path file = layout.memoryName();
    try {
      return Files.exists(file) ? folderNamed(Files.readString(file)) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The folder gets deleted, so a damaged name must not lead to any other. */
  private static Optional<Path> folderNamed(String name) {
    return Optional.of(name)
        .filter(each -> each.matches(PREFIX + "[0-9a-f-]{36}"))
        .map(ROOT::resolve);
  }
}
