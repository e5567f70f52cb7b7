package org.branchgraph.torture.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.branchgraph.bench.Tools;
import org.branchgraph.local.LocalNode;

/** Tampers with a node's files. */
final class Disks {
  private static final int DAMAGED_BYTES = 64;
  private static final int FILE_SIZE_BITS_MAX = 22;
  private static final int FILE_BYTES_MIN = 4096;

  private Disks() {}

  static Path copy(LocalNode node) {
    Path copy = node.dir().resolveSibling(node.name() + ".old");
    Tools.run("cp", "-a", node.dir().toString(), copy.toString());
    return copy;
  }

  static void restore(LocalNode node, Path copy) {
    node.wipe();
    Tools.run("mv", copy.toString(), node.dir().toString());
  }

  /** Until the process ends, its writes past some point of any file are cut short or fail. */
  static void refuseWrites(LocalNode node, SplittableRandom random) {
    long fileBytesMax = 1L << random.nextInt(FILE_SIZE_BITS_MAX);
    Tools.run("prlimit", "--pid=" + node.pid(), "--fsize=" + fileBytesMax);
  }

  /** Inverts some bytes in one of the data files, and returns which. */
  static String corrupt(LocalNode node, SplittableRandom random) {
    try (Stream<Path> all = Files.walk(node.dir().resolve("data"))) {
      List<Path> files = all.filter(Disks::holdsData).sorted().toList();
      Path file = files.get(random.nextInt(files.size()));
      byte[] bytes = Files.readAllBytes(file);
      int used = bytes.length;
      // A log file may be allocated ahead of its content.
      while (used > DAMAGED_BYTES && bytes[used - 1] == 0) {
        used--;
      }
      int at = random.nextInt(used - DAMAGED_BYTES + 1);
      for (int i = at; i < at + DAMAGED_BYTES; i++) {
        bytes[i] ^= -1;
      }
      Files.write(file, bytes);
      return "byte " + at + " of " + used + " in " + node.dir().relativize(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean holdsData(Path file) {
    String name = file.getFileName().toString();
    boolean isUnused =
        name.startsWith("LOG") || name.startsWith("OPTIONS") || name.endsWith(".spare");
    return Files.isRegularFile(file) && !isUnused && file.toFile().length() >= FILE_BYTES_MIN;
  }
}
