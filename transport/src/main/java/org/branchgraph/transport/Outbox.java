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

  /** Queued here or in the channel. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  private volatile @Nullable Channel channel;
  private volatile @Nullable Shortcut shortcut;
  private boolean shortcutWanted;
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
    unwrittenBytes.addAndGet(Integer.BYTES + frame.length);
    queuedBytes.addAndGet(Integer.BYTES + frame.length);
    frames.add(frame);
    drainSoon();
    return true;
  }

  /** As {@link #offer}, but writes the frame on this thread if it can. */
  boolean hurry(byte[] frame) {
    Shortcut open = shortcut;
    return (open != null && open.send(frame)) || offer(frame);
  }

  /** Makes {@link #hurry} work from the next write on. Call it before that, or on the loop. */
  void expectHurry() {
    shortcutWanted = true;
  }

  /** Starts writing. Call it, like {@link #drain}, on the channel's loop. */
  void attach(Channel ready) {
    channel = ready;
    drain();
  }

  void drain() {
    drainDue.set(false);
    Channel open = channel;
    boolean idle = frames.isEmpty();
    if (shortcut != null) {
      shortcut.giveWay();
    }
    if (open == null || idle) {
      return;
    }
    while (open.isWritable() && !frames.isEmpty()) {
      int size = (int) Math.min(queuedBytes.get(), WRITE_BYTES_MAX);
      ByteBuf out = open.alloc().directBuffer(size, size);
      fill(out);
      int bytes = out.readableBytes();
      queuedBytes.addAndGet(-bytes);
      open.write(out).addListener(write -> written(open, bytes, write.isSuccess()));
    }
    open.flush();
  }

  private void drainSoon() {
    Channel open = channel;
    if (open != null && drainDue.compareAndSet(false, true)) {
      open.eventLoop().execute(this::drain);
    }
  }

  private void written(Channel open, int bytes, boolean success) {
    if (!success) {
      open.close();
      return;
    }
    unwrittenBytes.addAndGet(-bytes);
    if (shortcutWanted) {
      shortcutWanted = false;
      shortcut = Shortcut.open(open, unwrittenBytes, this::drainSoon);
    }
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
