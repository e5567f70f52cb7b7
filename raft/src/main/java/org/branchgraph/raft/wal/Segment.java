package org.branchgraph.raft.wal;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import org.branchgraph.raft.DamagedLogException;

/**
 * One open file of the log.
 *
 * @param prepared whether this process laid the file out, which makes it worth using again
 */
record Segment(Path path, FileChannel file, int salt, boolean prepared) {
  static final int BYTES = 8 << 20;
  static final int HEADER_BYTES = 16;
  static final int FORMAT_VERSION = 1;
  private static final int MAGIC = 0x4247574c;
  private static final int PAGE_BYTES = 4096;
  private static final int SYNC_STEP_BYTES = 1 << 20;
  private static final SecureRandom SALTS = new SecureRandom();

  /** A new segment that grows as it is written, for when there is no time to prepare one. */
  static Segment sparse(Path path) throws IOException {
    return begin(path, FileChannel.open(path, CREATE_NEW, READ, WRITE), false);
  }

  /**
   * A new segment with all its blocks written, so that a sync changes no metadata. They are written
   * a page at a time: Linux caches a larger write as one unit, and every sync would dirty all of
   * it.
   */
  static Segment prepared(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE);
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
    for (int at = 0; at < BYTES; at += PAGE_BYTES) {
      Disk.write(file, at, page.clear());
      // In steps, or a sync of the log would queue behind all of it.
      if ((at + PAGE_BYTES) % SYNC_STEP_BYTES == 0) {
        file.force(false);
      }
    }
    return begin(path, file, true);
  }

  /** The same file, as an empty segment. */
  Segment emptied() throws IOException {
    return begin(path, file, prepared);
  }

  private static Segment begin(Path path, FileChannel file, boolean prepared) throws IOException {
    int salt = SALTS.nextInt() | 1;
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(salt);
    header.putInt(Disk.checksum(header.array(), 0, header.position()));
    Disk.write(file, 0, header.flip());
    file.force(true);
    return new Segment(path, file, salt, prepared);
  }

  static Segment open(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, READ, WRITE);
    try {
      return new Segment(path, file, saltIn(Disk.read(file, 0, HEADER_BYTES), path), false);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private static int saltIn(ByteBuffer header, Path path) throws IOException {
    int checked = HEADER_BYTES - Integer.BYTES;
    if (header.limit() < HEADER_BYTES
        || header.getInt(checked) != Disk.checksum(header.array(), 0, checked)
        || header.getInt() != MAGIC) {
      throw new DamagedLogException(path + " has a corrupt header");
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has log format %d, and this release reads only %d; run the release that wrote it"
              .formatted(path, version, FORMAT_VERSION));
    }
    return header.getInt();
  }

  Segment moveTo(Path target) throws IOException {
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    Disk.syncFolder(target.toAbsolutePath().resolveSibling("."));
    return new Segment(target, file, salt, prepared);
  }
}
