package org.branchgraph.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The frames waiting for one connection. All that gather before its loop's turn share a write. */
final class Outbox {

  private static final int WRITE_BYTES_MAX = 128 << 10;

  private final long queuedBytesMax;
  private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private volatile @Nullable Channel channel;
  private int headBytesWritten = -1;

  /**
   * Not counted against the bound, or one large commit would make all that follows it be dropped.
   */
  private final AtomicInteger largestFrameBytes = new AtomicInteger();

  Outbox(long queuedBytesMax) {
    this.queuedBytesMax = queuedBytesMax;
  }

  /** Returns false, and drops the frame, if too much is waiting already. */
  boolean offer(byte[] frame) {
    if (queuedBytes.get() - largestFrameBytes.get() > queuedBytesMax) {
      return false;
    }
    if (frame.length > largestFrameBytes.get()) {
      largestFrameBytes.accumulateAndGet(frame.length, Math::max);
    }
    queuedBytes.addAndGet(Integer.BYTES + frame.length);
    frames.add(frame);
    Channel open = channel;
    if (open != null && drainDue.compareAndSet(false, true)) {
      open.eventLoop().execute(this::drain);
    }
    return true;
  }

  /** Starts writing. Call it, like {@link #drain}, on the channel's loop. */
  void attach(Channel ready) {
    channel = ready;
    drain();
  }

  void drain() {
    drainDue.set(false);
    Channel open = channel;
    if (open == null || frames.isEmpty()) {
      return;
    }
    while (open.isWritable() && !frames.isEmpty()) {
      int size = (int) Math.min(queuedBytes.get(), WRITE_BYTES_MAX);
      ByteBuf out = open.alloc().directBuffer(size, size);
      fill(out);
      queuedBytes.addAndGet(-out.readableBytes());
      open.write(out, open.voidPromise());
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
      largestFrameBytes.compareAndSet(frames.remove().length, 0);
      headBytesWritten = -1;
    }
  }
}
