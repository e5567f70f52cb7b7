package org.branchgraph.torture.fault;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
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

  private static final int SEGMENT_SALT_AT = 8;
  private static final int SEGMENT_HEADER_BYTES = 16;
  private static final int BATCH_LENGTH_AT = 12;
  private static final int BATCH_HEADER_BYTES = 24;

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

  /** Those of all nodes. One that is running writes its own again. */
  static void deleteTallies(Path notes) {
    Tools.run("find", notes.toString(), "-name", "tally-*", "-delete");
  }

  /** Blanks the last batch of its log, whose layout is in {@code org.branchgraph.raft.wal}. */
  static void dropLastBatch(LocalNode node) {
    try (Stream<Path> files = Files.list(node.dir().resolve("data/log"))) {
      Path segment =
          files.filter(file -> file.toString().endsWith(".wal")).max(Path::compareTo).orElseThrow();
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
      int salt = bytes.getInt(SEGMENT_SALT_AT);
      int last = SEGMENT_HEADER_BYTES;
      int end = last;
      while (end + BATCH_HEADER_BYTES <= bytes.limit() && bytes.getInt(end) == salt) {
        last = end;
        end += BATCH_HEADER_BYTES + bytes.getInt(end + BATCH_LENGTH_AT);
      }
      Arrays.fill(bytes.array(), last, Math.min(end, bytes.limit()), (byte) 0);
      Files.write(segment, bytes.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  /** A bit that was flipped in a table. */
  record Flip(Path file, long at, int value) {
    @Override
    public String toString() {
      return "byte " + at + " of " + file.getFileName();
    }

    /** A new store can have a file of the same name. */
    boolean isGone() {
      try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "r")) {
        open.seek(at);
        return open.read() != value;
      } catch (IOException e) {
        return true;
      }
    }
  }

  /** Among the data blocks of the running node's largest table, which come first. */
  static Flip flipABit(LocalNode node, SplittableRandom random) {
    try (Stream<Path> all = Files.list(node.dir().resolve("data/store"))) {
      Path table =
          all.filter(file -> file.toString().endsWith(".sst"))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
      try (FileChannel file = FileChannel.open(table, READ, WRITE)) {
        long at = random.nextLong(file.size() / 2);
        ByteBuffer one = ByteBuffer.allocate(1);
        file.read(one, at);
        one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
        file.write(one.flip(), at);
        return new Flip(table, at, Byte.toUnsignedInt(one.get(0)));
      }
    } catch (NoSuchFileException compactedMeanwhile) {
      return flipABit(node, random);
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
