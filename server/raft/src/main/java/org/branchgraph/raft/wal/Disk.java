package org.branchgraph.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Whole reads, whole writes and checksums. */
public final class Disk {
  private Disk() {}

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Reads that many bytes, or as many as the file has. */
  public static ByteBuffer read(FileChannel file, long offset, int length) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, Math.max(0, length)));
    int count = 0;
    while (bytes.hasRemaining() && count >= 0) {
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
