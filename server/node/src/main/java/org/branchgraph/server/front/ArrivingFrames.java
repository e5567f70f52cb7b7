package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a client's bytes into frames. A frame's array grows as its bytes come, so a length that no
 * bytes follow holds little memory.
 */
final class ArrivingFrames {
  private static final int FIRST_BYTES = 64 << 10;
  private static final int GROWTH = 4;
  private static final byte[] EMPTY = {};

  private final int bytesMax;
  private final IntConsumer beforeGrowing;
  private byte[] frame = EMPTY;
  private int lengthBytes;
  private int length;
  private int filled;

  /**
   * @param beforeGrowing told by how many bytes a frame's array is about to grow, and may throw
   */
  ArrivingFrames(int bytesMax, IntConsumer beforeGrowing) {
    this.bytesMax = bytesMax;
    this.beforeGrowing = beforeGrowing;
  }

  /** Returns null once the bytes are used up. Once it has thrown, it is of no more use. */
  byte @Nullable [] next(ByteBuffer bytes) {
    for (; lengthBytes < Integer.BYTES; lengthBytes++) {
      if (!bytes.hasRemaining()) {
        return null;
      }
      length = length << Byte.SIZE | Byte.toUnsignedInt(bytes.get());
    }
    if (Integer.compareUnsigned(length, bytesMax) > 0) {
      throw INVALID_ARGUMENT.because(
          "a frame of %s bytes is over the limit of %s"
              .formatted(Integer.toUnsignedString(length), bytesMax));
    }
    while (filled < length) {
      if (!bytes.hasRemaining()) {
        return null;
      } else if (filled == frame.length) {
        int capacity = Math.min(length, Math.max(FIRST_BYTES, GROWTH * filled));
        beforeGrowing.accept(capacity - filled);
        frame = Arrays.copyOf(frame, capacity);
      }
      int count = Math.min(bytes.remaining(), frame.length - filled);
      bytes.get(frame, filled, count);
      filled += count;
    }
    byte[] whole = frame;
    clear();
    return whole;
  }

  /** Drops the frame that is arriving. */
  void clear() {
    frame = EMPTY;
    lengthBytes = 0;
    length = 0;
    filled = 0;
  }
}
