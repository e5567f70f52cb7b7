package org.branchgraph.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * The frames waiting for one connection. All that gather in one turn of its loop share a write. It
 * belongs to that loop.
 */
final class Outbox {
  private static final int WRITE_BYTES_MAX = 128 << 10;

  private final long queuedBytesMax;
  private final Queue<byte[]> frames = new ArrayDeque<>();
  private final Runnable drain = this::drain;
  private @Nullable Channel channel;
  private long queuedBytes;
  private boolean drainDue;
  private int headBytesWritten = -1;

  /**
   * Not counted against the bound, or one large commit would make all that follows it be dropped.
   */
  private int largestFrameBytes;

  Outbox(long queuedBytesMax) {
    this.queuedBytesMax = queuedBytesMax;
  }

  /** Returns false, and drops the frame, if too much is waiting already. */
  boolean offer(byte[] frame) {
    if (queuedBytes - largestFrameBytes > queuedBytesMax) {
      return false;
    }
    largestFrameBytes = Math.max(largestFrameBytes, frame.length);
    queuedBytes += Integer.BYTES + frame.length;
    frames.add(frame);
    drainSoon();
    return true;
  }

  /** Starts writing. */
  void attach(Channel ready) {
    channel = ready;
    drainSoon();
  }

  void drainSoon() {
    if (channel != null && !drainDue && !frames.isEmpty()) {
      drainDue = true;
      channel.eventLoop().execute(drain);
    }
  }

  private void drain() {
    drainDue = false;
    Channel open = Invariants.present(channel, "a channel to write to");
    while (open.isWritable() && !frames.isEmpty()) {
      int size = (int) Math.min(queuedBytes, WRITE_BYTES_MAX);
      ByteBuf out = open.alloc().directBuffer(size, size);
      fill(out);
      queuedBytes -= out.readableBytes();
      open.write(out).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    open.flush();
  }

  private void fill(ByteBuf out) {
    for (byte[] head = frames.peek(); head != null; head = frames.peek()) {
      if (headBytesWritten < 0) {
        if (out.writableBytes() < Integer.BYTES) {
          return;
        }
        out.writeInt(head.length);
        headBytesWritten = 0;
      }
      int count = Math.min(out.writableBytes(), head.length - headBytesWritten);
      out.writeBytes(head, headBytesWritten, count);
      headBytesWritten += count;
      if (headBytesWritten < head.length) {
        return;
      }
      if (frames.remove().length == largestFrameBytes) {
        largestFrameBytes = 0;
      }
      headBytesWritten = -1;
    }
  }
}
