package org.branchgraph.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/** Copies each frame into its array as it arrives, so that a large one is never held twice. */
final class FrameDecoder {
  private byte @Nullable [] frame;
  private int filled;

  /** Returns null once the bytes are used up. A sender never cuts a frame's length in two. */
  byte @Nullable [] next(ByteBuffer bytes) throws ProtocolException {
    if (!bytes.hasRemaining()) {
      return null;
    }
    byte[] partial = frame;
    if (partial == null) {
      int length = bytes.remaining() < Integer.BYTES ? -1 : bytes.getInt();
      if (length < 0 || length > Network.FRAME_BYTES_MAX) {
        throw new ProtocolException("the peer announced a frame of " + length + " bytes");
      }
      partial = new byte[length];
      filled = 0;
    }
    int count = Math.min(bytes.remaining(), partial.length - filled);
    bytes.get(partial, filled, count);
    filled += count;
    frame = filled < partial.length ? partial : null;
    return frame == null ? partial : null;
  }
}
