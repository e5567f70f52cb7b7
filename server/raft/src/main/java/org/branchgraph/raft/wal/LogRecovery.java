package org.branchgraph.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.branchgraph.raft.DamagedLogException;
import org.branchgraph.raft.wal.WriteBatch.Header;
import org.jspecify.annotations.Nullable;

/** Reads the segments in order, and tells a torn tail from corruption. */
final class LogRecovery {
  private record Batch(Segment segment, int offset, ByteBuffer bytes) {}

  private final Wal.Reader reader;
  private long lastSequence;
  private long usedBytes;
  private @Nullable Batch last;

  /**
   * The buffer that holds the last batch, and one for the next segment. A log may have gigabytes,
   * and new memory for each segment would take most of a restart's time.
   */
  private ByteBuffer held = ByteBuffer.allocate(0);

  private ByteBuffer spare = ByteBuffer.allocate(0);

  LogRecovery(Wal.Reader reader) {
    this.reader = reader;
  }

  long bytes() {
    return usedBytes;
  }

  long lastSequence() {
    return lastSequence;
  }

  /** Reads no further than the limit, and returns where the last good batch ends. */
  int replay(int number, Segment segment, int limit) throws IOException {
    ByteBuffer bytes = segment.file().readStart(limit, spare);
    int offset = Segment.HEADER_BYTES;
    while (Header.isAt(bytes, offset, segment.salt())) {
      Header header = Header.at(bytes, offset);
      int body = offset + WriteBatch.HEADER_BYTES;
      if (header.bodyBytes() > bytes.limit() - body
          || header.bodyChecksum() != Disk.checksum(bytes.array(), body, header.bodyBytes())) {
        break;
      }
      if (lastSequence != 0 && header.sequence() != lastSequence + 1) {
        throw new DamagedLogException("writes are missing before " + segment.path());
      }
      lastSequence = header.sequence();
      last =
          new Batch(
              segment, offset, bytes.slice(offset, WriteBatch.HEADER_BYTES + header.bodyBytes()));
      offset = body + header.bodyBytes();
      replayRecords(number, bytes, body, offset);
    }
    if (offset > Segment.HEADER_BYTES) {
      spare = held;
      held = bytes;
    } else {
      spare = bytes;
    }
    usedBytes += offset;
    for (int later = offset + 1; later < bytes.limit(); later++) {
      if (Header.isAt(bytes, later, segment.salt())) {
        throw new DamagedLogException(segment.path() + " is corrupt at byte " + offset);
      }
    }
    return offset;
  }

  /**
   * The last batch may have been read from the page cache alone. A sync is not enough: after one
   * that failed, Linux keeps the pages and calls them clean. No batch follows one that was not
   * synced, so the others are on the disk.
   */
  void rewriteLastBatch() throws IOException {
    if (last != null) {
      last.segment().file().write(last.offset(), last.bytes());
      last.segment().file().sync();
    }
  }

  private void replayRecords(int number, ByteBuffer bytes, int from, int to) throws IOException {
    for (int offset = from; offset < to; ) {
      int length = bytes.getInt(offset);
      int payload = offset + WriteBatch.RECORD_HEADER_BYTES;
      reader.read(Wal.position(number, offset), bytes.slice(payload, length));
      offset = payload + length;
    }
  }
}
