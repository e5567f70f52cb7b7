package org.branchgraph.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where things are in a cluster's folder. */
record Layout(Path dir) {
  static String name(int node) {
    return "node-" + node;
  }

  Path spec() {
    return dir.resolve("cluster.json");
  }

  /** Exists until the cluster has served for the first time. */
  Path founding() {
    return run().resolve("founding");
  }

  Path clientConfig() {
    return dir.resolve("client.json");
  }

  Path credentials() {
    return dir.resolve("credentials");
  }

  Path data(int node) {
    return dir.resolve(name(node));
  }

  Path logs() {
    return dir.resolve("logs");
  }

  Path log(int node) {
    return logs().resolve(name(node) + ".log");
  }

  Path run() {
    return dir.resolve("run");
  }

  /** Holds the name of the {@link ClusterMemory}. */
  Path memoryName() {
    return run().resolve("memory");
  }

  Path pid(int node) {
    return run().resolve(name(node) + ".pid");
  }

  /** Replaces a file whole, with one that only its owner can read. */
  static void replace(Path file, String text) throws IOException {
    Path partial = Files.createTempFile(file.getParent(), ".new", null);
    Files.writeString(partial, text, WRITE, SYNC);
    Files.move(partial, file, ATOMIC_MOVE);
  }

  static void deleteTree(Path root) {
    try {
      if (Files.exists(root)) {
        MoreFiles.deleteRecursively(root);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
