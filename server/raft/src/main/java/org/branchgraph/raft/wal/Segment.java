package org.branchgraph.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.branchgraph.raft.DamagedLogException;

/**
 * One open file of the log.
 *
 * @param prepared whether this process laid the file out, which makes it worth using again
 */
record Segment(Folder folder, String name, Folder.File file, int salt, boolean prepared) {

  static final int HEADER_BYTES = 16;
  static final int FORMAT_VERSION = 1;

  private static final int MAGIC = 0x4247574c;
  static final int PAGE_BYTES = 4096;
  private static final int SYNC_STEP_BYTES = 1 << 20;

  /**
   * A new segment with so many bytes laid out, so that a sync within them changes no metadata. They
   * are written a page at a time: Linux caches a larger write as one unit, and every sync would
   * dirty all of it.
   */
  static Segment create(Folder folder, String name, int salt, int bytes) throws IOException {
    Folder.File file = folder.open(name);
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
    for (int at = 0; at < bytes; at += PAGE_BYTES) {
      file.write(at, page.clear());
      // In steps, or a sync of the log would queue behind all of it.
      if ((at + PAGE_BYTES) % SYNC_STEP_BYTES == 0) {
        file.sync();
      }
    }
    return new Segment(folder, name, file, 0, bytes > 0).emptied(salt);
  }

  /** The same file, as an empty segment. */
  Segment emptied(int newSalt) throws IOException {
    file.write(0, header(newSalt));
    file.sync();
    return new Segment(folder, name, file, newSalt, prepared);
  }

  static ByteBuffer header(int salt) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(salt);
    return header.putInt(Disk.checksum(header.array(), 0, header.position())).flip();
  }

  static Segment open(Folder folder, String name) throws IOException {
    Folder.File file = folder.open(name);
    try {
      int salt = saltIn(file.read(0, HEADER_BYTES), folder.pathOf(name));
      return new Segment(folder, name, file, salt, false);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private static int saltIn(ByteBuffer header, String path) throws IOException {
    int checked = HEADER_BYTES - Integer.BYTES;
    if (header.limit() < HEADER_BYTES
        || header.getInt(checked) != Disk.checksum(header.array(), 0, checked)
        || header.getInt() != MAGIC) {
      throw new DamagedLogException(path + " has a corrupt header");
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has log format %s, and this release reads only %s; run the release that wrote it"
              .formatted(path, version, FORMAT_VERSION));
    }
    return header.getInt();
  }

  boolean hasItsHeader() throws IOException {
    return file.read(0, HEADER_BYTES).equals(header(salt));
  }

  String path() {
    return folder.pathOf(name);
  }

  Segment renamed(String newName) throws IOException {
    folder.rename(name, newName);
    folder.sync();
    return new Segment(folder, newName, file, salt, prepared);
  }
}
