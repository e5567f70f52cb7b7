package org.branchgraph.core.view;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings off the heap, of which the newest overwrite the oldest. Each is known by a position
 * that is never used again. Memory is taken as it fills. Thread-safe, and a reader takes no lock:
 * it copies first, and then checks that no writer has come round meanwhile.
 */
final class ByteRing {
  private static final int CHUNKS_MIN = 16;
  private static final int CHUNK_BYTES_MAX = 4 << 20;

  private final int chunkBytes;
  private final ByteBuffer[] chunks;
  private final long capacity;

  /** No position is zero. */
  private volatile long end = 1;

  ByteRing(long bytes) {
    chunkBytes = Integer.highestOneBit(Math.clamp(bytes / CHUNKS_MIN, 64, CHUNK_BYTES_MAX));
    chunks = new ByteBuffer[(int) Math.max(1, bytes / chunkBytes)];
    capacity = (long) chunks.length * chunkBytes;
  }

  long capacity() {
    return capacity;
  }

  boolean takes(long length) {
    return Integer.BYTES + length <= chunkBytes;
  }

  /** Returns the position. Other threads must learn it through a volatile write. */
  synchronized long append(byte[] bytes) {
    int needed = Integer.BYTES + bytes.length;
    int left = chunkBytes - offset(end);
    long position = needed <= left ? end : end + left;
    end = position + needed;
    VarHandle.storeStoreFence();
    int chunk = chunk(position);
    if (chunks[chunk] == null) {
      chunks[chunk] = ByteBuffer.allocateDirect(chunkBytes);
    }
    chunks[chunk]
        .putInt(offset(position), bytes.length)
        .put(offset(position) + Integer.BYTES, bytes);
    return position;
  }

  /** A copy of no more than the first so many bytes, or null if they have been overwritten. */
  byte @Nullable [] read(long position, int most) {
    ByteBuffer chunk = chunks[chunk(position)];
    int length = chunk.getInt(offset(position));
    if (isOverwritten(position)) {
      return null;
    }
    byte[] bytes = new byte[Math.min(length, most)];
    chunk.get(offset(position) + Integer.BYTES, bytes);
    return isOverwritten(position) ? null : bytes;
  }

  /** Whether it is in the quarter that will be overwritten next. */
  boolean isOld(long position) {
    return end - position > capacity - capacity / 4;
  }

  private boolean isOverwritten(long position) {
    VarHandle.acquireFence();
    return end - position > capacity;
  }

  private int chunk(long position) {
    return (int) (position / chunkBytes % chunks.length);
  }

  private int offset(long position) {
    return (int) position & (chunkBytes - 1);
  }
}
