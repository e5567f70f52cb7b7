package org.branchgraph.raft.wal;

import java.nio.ByteBuffer;

/** The records that will share one write and one sync. Its layout is in the package's comment. */
final class WriteBatch {
  static final int HEADER_BYTES = 24;
  static final int RECORD_HEADER_BYTES = 8;
  private static final int KEPT_BYTES_MAX = 4 << 20;
  private static final int FIRST_BYTES = 64 << 10;

  /** A larger buffer is dropped after so many batches in a row that fill under an eighth of it. */
  private static final int AMPLE_TIMES_MAX = 16;

  private static final int AMPLE_RATIO = 8;

  /** The header of a batch that was read back. */
  record Header(long sequence, int bodyBytes, int bodyChecksum) {
    static boolean isAt(ByteBuffer segment, int offset, int salt) {
      int checked = HEADER_BYTES - Integer.BYTES;
      return offset <= segment.limit() - HEADER_BYTES
          && segment.getInt(offset) == salt
          && segment.getInt(offset + checked) == Disk.checksum(segment.array(), offset, checked);
    }

    static Header at(ByteBuffer segment, int offset) {
      ByteBuffer in = segment.slice(offset + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
      return new Header(in.getLong(), in.getInt(), in.getInt());
    }
  }

  private ByteBuffer bytes = ByteBuffer.allocate(FIRST_BYTES).position(HEADER_BYTES);
  private int ampleTimes;

  int size() {
    return bytes.position();
  }

  /** Adds one record made of the parts, and returns its offset in the batch. */
  int add(ByteBuffer... parts) {
    int length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    int offset = size();
    if (bytes.remaining() < RECORD_HEADER_BYTES + length) {
      bytes = ByteBuffer.allocate(2 * offset + RECORD_HEADER_BYTES + length).put(bytes.flip());
    }
    bytes.putInt(length).putInt(0);
    for (ByteBuffer part : parts) {
      bytes.put(part.duplicate());
    }
    int checksum = Disk.checksum(bytes.array(), offset + RECORD_HEADER_BYTES, length);
    bytes.putInt(offset + Integer.BYTES, checksum);
    return offset;
  }

  ByteBuffer seal(int salt, long sequence) {
    int bodyBytes = size() - HEADER_BYTES;
    ByteBuffer whole = bytes.slice(0, size());
    whole.putInt(salt).putLong(sequence).putInt(bodyBytes);
    whole.putInt(Disk.checksum(bytes.array(), HEADER_BYTES, bodyBytes));
    whole.putInt(Disk.checksum(bytes.array(), 0, whole.position()));
    return whole.rewind();
  }

  void clear() {
    // Growing again for each of many large batches would hold up all writers.
    boolean ample = bytes.capacity() > KEPT_BYTES_MAX && size() < bytes.capacity() / AMPLE_RATIO;
    ampleTimes = ample ? ampleTimes + 1 : 0;
    if (ampleTimes == AMPLE_TIMES_MAX) {
      bytes = ByteBuffer.allocate(FIRST_BYTES);
    }
    bytes.position(HEADER_BYTES);
  }
}
