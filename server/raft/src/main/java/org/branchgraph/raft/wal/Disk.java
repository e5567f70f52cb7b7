package org.branchgraph.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Whole reads, whole writes and checksums. */
public final class Disk {
  /** The JDK reads through a buffer of its own, which so stays in the processor's cache. */
  private static final int READ_STEP_BYTES = 256 << 10;

  private Disk() {}

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Reads that many bytes, or as many as the file has. */
  public static ByteBuffer read(FileChannel file, long offset, int length) throws IOException {
    return read(file, offset, length, ByteBuffer.allocate(0));
  }

  /** Into the spare buffer, if that is large enough. */
  static ByteBuffer read(FileChannel file, long offset, int length, ByteBuffer spare)
      throws IOException {
    int wanted = Math.clamp(file.size() - offset, 0, Math.max(0, length));
    ByteBuffer bytes = wanted <= spare.capacity() ? spare.clear() : ByteBuffer.allocate(wanted);
    for (int count = 0; bytes.position() < wanted && count >= 0; ) {
      bytes.limit(bytes.position() + Math.min(READ_STEP_BYTES, wanted - bytes.position()));
      count = file.read(bytes, offset + bytes.position());
    }
    return bytes.flip();
  }

  public static void write(FileChannel file, long offset, ByteBuffer bytes) throws IOException {
    for (long at = offset; bytes.hasRemaining(); ) {
      at += file.write(bytes, at);
    }
  }

  /** Makes the creations, renames and deletions in a folder durable. */
  public static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
