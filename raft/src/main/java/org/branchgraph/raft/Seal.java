package org.branchgraph.raft;

import java.io.IOError;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a copy of the log's folder, which may be old, from the folder itself after a power cut. The
 * seal is an empty file named after its time of birth, which no copy keeps. Thread-safe.
 */
final class Seal {
  private static final Logger LOG = LoggerFactory.getLogger(Seal.class);
  private static final String PREFIX = "seal-";

  /** A group that has not been opened by then is one that the node no longer has. */
  private static final long OPENING_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Path folder;
  private final long madeNanos = System.nanoTime();
  private final Set<Integer> doubted = ConcurrentHashMap.newKeySet();
  private volatile boolean broken;

  Seal(Path folder) {
    this.folder = folder;
  }

  /** At start: doubts these groups if the folder is a copy. One without a seal is trusted. */
  void inspect(Set<Integer> groups) throws IOException {
    List<Path> seals = seals();
    for (Path seal : seals) {
      if (seal.equals(nameFor(seal))) {
        return;
      }
    }
    if (seals.isEmpty()) {
      renew();
      return;
    }
    LOG.warn(
        "This folder is a copy, so each replica waits for enough peers to rule out that it is old."
            + " If they are gone for good, delete {} and start again",
        seals.getFirst());
    doubted.addAll(groups);
    broken = true;
  }

  boolean doubts(int group) {
    return doubted.contains(group);
  }

  void clear(int group) {
    doubted.remove(group);
  }

  /** From one thread only. */
  void renewIfCleared(Set<Integer> open, Executor workers) {
    boolean late = System.nanoTime() - madeNanos > OPENING_NANOS;
    if (broken && (doubted.isEmpty() || (late && Collections.disjoint(doubted, open)))) {
      broken = false;
      workers.execute(
          () -> {
            try {
              renew();
            } catch (IOException e) {
              throw new IOError(e);
            }
          });
    }
  }

  private void renew() throws IOException {
    for (Path old : seals()) {
      Files.delete(old);
    }
    Path blank = folder.resolve("seal");
    Files.deleteIfExists(blank);
    try (var file = FileChannel.open(blank, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      file.force(true);
    }
    Files.move(blank, nameFor(blank));
  }

  private List<Path> seals() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().startsWith(PREFIX)).toList();
    }
  }

  private Path nameFor(Path file) throws IOException {
    var born = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    return folder.resolve(PREFIX + born.to(TimeUnit.MICROSECONDS));
  }
}
