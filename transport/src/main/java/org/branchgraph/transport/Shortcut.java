package org.branchgraph.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread encrypt a small frame and write it to the socket, which spares waking the loop.
 * It is open only while the loop has nothing to write, so the two never interleave their records.
 */
@SuppressWarnings("restricted")
final class Shortcut {
  /** What one TLS record holds. */
  private static final int PLAIN_BYTES_MAX = 16 << 10;

  private static final int RECORD_OVERHEAD_BYTES_MAX = 256;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final MethodHandle FCNTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("fcntl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
              Linker.Option.firstVariadicArg(2));

  private final ChannelHandlerContext belowTls;
  private final SSLEngine tls;
  private final AtomicLong loopBytes;
  private final Runnable wakeLoop;
  private final ReentrantLock lock = new ReentrantLock();

  /** Netty closes its own descriptor without warning, and the number may go to any other file. */
  private final FileDescriptor socket;

  /** The end of a record that the socket had no room for. */
  private @Nullable ByteBuf rest;

  private Shortcut(
      Channel channel, FileDescriptor socket, AtomicLong loopBytes, Runnable wakeLoop) {
    this.socket = socket;
    this.loopBytes = loopBytes;
    this.wakeLoop = wakeLoop;
    belowTls = channel.pipeline().context(SslHandler.class);
    tls = ((SslHandler) belowTls.handler()).engine();
  }

  /**
   * Call it on the loop, once a write has carried off whatever the handshake left to send.
   *
   * @param loopBytes what has been left to the loop, and has not reached the socket yet
   * @return null if the channel is closed, or the process has no descriptor to spare
   */
  static @Nullable Shortcut open(Channel channel, AtomicLong loopBytes, Runnable wakeLoop) {
    int copy = channel.isActive() ? duplicate(((UnixChannel) channel).fd()) : -1;
    if (copy < 0) {
      return null;
    }
    Shortcut shortcut = new Shortcut(channel, new FileDescriptor(copy), loopBytes, wakeLoop);
    channel.closeFuture().addListener(closed -> shortcut.close());
    return shortcut;
  }

  /** Returns false if the frame must go by way of the loop. Never waits. */
  boolean send(byte[] frame) {
    if (Integer.BYTES + frame.length > PLAIN_BYTES_MAX
        || belowTls.executor().inEventLoop()
        || !lock.tryLock()) {
      return false;
    }
    try {
      if (loopBytes.get() != 0 || !socket.isOpen()) {
        return false;
      }
      write(frame);
    } catch (IOException broken) {
      loopBytes.incrementAndGet();
      belowTls.close();
    } finally {
      lock.unlock();
    }
    return true;
  }

  /**
   * The loop calls this after it has seen frames to write, and before it writes them. It waits for
   * a send that began earlier, and passes on what that could not write.
   */
  void giveWay() {
    ByteBuf unwritten = takeRest();
    if (unwritten != null) {
      int bytes = unwritten.readableBytes();
      belowTls.writeAndFlush(unwritten).addListener(written -> loopBytes.addAndGet(-bytes));
    }
  }

  private void write(byte[] frame) throws IOException {
    int plainBytes = Integer.BYTES + frame.length;
    int recordBytesMax = plainBytes + RECORD_OVERHEAD_BYTES_MAX;
    ByteBuf both = belowTls.alloc().directBuffer(plainBytes + recordBytesMax);
    try {
      ByteBuffer plain = both.writeInt(frame.length).writeBytes(frame).nioBuffer();
      ByteBuffer record = both.nioBuffer(plainBytes, recordBytesMax).slice();
      if (tls.wrap(plain, record).bytesConsumed() != plainBytes) {
        throw new SSLException("the session has ended");
      }
      int written = socket.write(record, 0, record.position());
      if (written < record.position()) {
        rest = both.retain().setIndex(plainBytes + written, plainBytes + record.position());
        loopBytes.addAndGet(rest.readableBytes());
        wakeLoop.run();
      }
    } finally {
      both.release();
    }
  }

  private @Nullable ByteBuf takeRest() {
    lock.lock();
    try {
      ByteBuf taken = rest;
      rest = null;
      return taken;
    } finally {
      lock.unlock();
    }
  }

  private void close() throws IOException {
    lock.lock();
    try {
      socket.close();
    } finally {
      lock.unlock();
    }
  }

  private static int duplicate(FileDescriptor original) {
    try {
      return (int) FCNTL.invokeExact(original.intValue(), F_DUPFD_CLOEXEC, 0);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new AssertionError(e);
    }
  }
}
