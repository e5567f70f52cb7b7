package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the head segment in whole pages, so that the kernel never reads one in order to change
 * a part of it. One caller at a time.
 */
final class SegmentWriter implements Closeable {
  /** A larger batch gains little by going past the cache, and may soon be read back. */
  private static final int DIRECT_BYTES_MAX = 64 << 10;

  private final int pageBytes;
  private final byte[] zeros;

  /** Holds what the segment has from {@link #stagedAt} on, which is less than a page. */
  private final ByteBuffer staging;

  private long stagedAt;
  private @Nullable Segment segment;
  private Folder.@Nullable File direct;

  SegmentWriter(int pageBytes, int stagingBytes) {
    this.pageBytes = pageBytes;
    zeros = new byte[pageBytes];
    staging = ByteBuffer.allocateDirect(stagingBytes + 3 * pageBytes).alignedSlice(pageBytes);
  }

  /** Returns once the bytes are durable. A segment other than the last call's must be empty. */
  void append(Segment head, ByteBuffer bytes) throws IOException {
    if (!head.equals(segment)) {
      close();
      segment = head;
      direct = head.folder().openDirect(head.name());
      staging.clear().put(Segment.header(head.salt()));
      stagedAt = 0;
    }
    Folder.File file =
        direct != null && bytes.remaining() <= DIRECT_BYTES_MAX ? direct : head.file();
    while (bytes.hasRemaining()) {
      int length = Math.min(staging.remaining(), bytes.remaining());
      staging.put(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      writeStaged(file);
    }
    file.sync();
  }

  private void writeStaged(Folder.File file) throws IOException {
    int partial = staging.position() % pageBytes;
    int whole = staging.position() - partial;
    staging.put(zeros, 0, partial == 0 ? 0 : pageBytes - partial);
    file.write(stagedAt, staging.flip());
    staging.clear().put(0, staging, whole, partial).position(partial);
    stagedAt += whole;
  }

  @Override
  public void close() throws IOException {
    if (direct != null) {
      direct.close();
    }
  }
}
