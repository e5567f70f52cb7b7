package org.branchgraph.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.branchgraph.raft.DamagedLogException;
import org.branchgraph.raft.wal.WriteBatch.Header;

/** Reads the segments in order, and tells a torn tail from corruption. */
final class Recovery {
  private final Wal.Reader reader;
  private long lastSequence;

  Recovery(Wal.Reader reader) {
    this.reader = reader;
  }

  long lastSequence() {
    return lastSequence;
  }

  void replay(int number, Segment segment) throws IOException {
    // What a killed process left in the page cache is about to be relied on.
    segment.file().force(false);
    ByteBuffer bytes = Disk.read(segment.file(), 0, Integer.MAX_VALUE);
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
      offset = body + header.bodyBytes();
      replayRecords(number, bytes, body, offset);
    }
    for (int later = offset + 1; later < bytes.limit(); later++) {
      if (Header.isAt(bytes, later, segment.salt())) {
        throw new DamagedLogException(segment.path() + " is corrupt at byte " + offset);
      }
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
