package org.branchgraph.client;

import com.google.common.net.HostAndPort;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.branchgraph.api.SessionFrames;
import org.jspecify.annotations.Nullable;

/**
 * A session's frames on a socket that never blocks, over TLS if it has an engine. Only {@link
 * #awaitInput} and {@link #wake} may be called beside another method.
 */
final class SessionSocket {
  private static final int CONNECT_MILLIS_MAX = 20_000;
  private static final int RECORD_BYTES_MAX = 17 << 10;
  private static final int BUFFER_BYTES = 2 * RECORD_BYTES_MAX;
  private static final int KEPT_BYTES_MAX = 256 << 10;

  /** The bytes are valid during the call only. */
  interface FrameConsumer {
    void accept(byte[] bytes, int offset, int length) throws IOException;
  }

  private final SocketChannel channel;
  private final @Nullable SSLEngine engine;
  private final Queue<ByteBuffer> frames = new ArrayDeque<>();
  private final ByteBuffer outgoing = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private final ByteBuffer incoming = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer plain = ByteBuffer.allocate(BUFFER_BYTES);
  private HandshakeStatus handshake;
  private volatile @Nullable Selector selector;

  private SessionSocket(SocketChannel channel, @Nullable SSLEngine engine) {
    this.channel = channel;
    this.engine = engine;
    handshake = engine == null ? HandshakeStatus.NOT_HANDSHAKING : HandshakeStatus.NEED_WRAP;
  }

  /** Blocks until one of the host's addresses has accepted. The handshake is yet to come. */
  static SessionSocket connect(HostAndPort node, @Nullable SslContext tls) throws IOException {
    IOException failure = new UnknownHostException(node.getHost());
    for (InetAddress address : InetAddress.getAllByName(node.getHost())) {
      SocketChannel channel = SocketChannel.open();
      try {
        channel.socket().setTcpNoDelay(true);
        channel
            .socket()
            .connect(new InetSocketAddress(address, node.getPort()), CONNECT_MILLIS_MAX);
        channel.write(SessionFrames.PREFACE.asReadOnlyByteBuffer());
        channel.configureBlocking(false);
        return new SessionSocket(
            channel,
            tls == null
                ? null
                : tls.newEngine(ByteBufAllocator.DEFAULT, node.getHost(), node.getPort()));
      } catch (IOException | IllegalArgumentException e) {
        channel.close();
        failure = new IOException(e.getMessage(), e);
      }
    }
    throw failure;
  }

  SocketChannel channel() {
    return channel;
  }

  void send(MessageLite message) throws IOException {
    int size = message.getSerializedSize();
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + size).putInt(0, size);
    message.writeTo(CodedOutputStream.newInstance(frame.array(), Integer.BYTES, size));
    frames.add(frame);
    flush();
  }

  /** Whether the kernel has left some bytes, so that {@link #flush} is due once it has room. */
  boolean isFull() {
    return outgoing.hasRemaining();
  }

  /** Whether a frame has partly left, or partly arrived. */
  boolean isWithinFrame() {
    return isFull() || incoming.position() > 0 || plain.position() > 0;
  }

  void flush() throws IOException {
    while (isFull() || sealMore()) {
      channel.write(outgoing);
      if (isFull()) {
        return;
      }
    }
  }

  /** Fills the empty outgoing buffer, and returns whether there was anything to put in. */
  private boolean sealMore() throws IOException {
    outgoing.clear();
    try {
      while (outgoing.remaining() >= RECORD_BYTES_MAX) {
        if (engine != null && handshake == HandshakeStatus.NEED_WRAP) {
          advance(engine, engine.wrap(ByteBuffer.allocate(0), outgoing));
        } else if (frames.isEmpty() || handshake == HandshakeStatus.NEED_UNWRAP) {
          break;
        } else {
          seal(frames.element());
        }
      }
    } finally {
      outgoing.flip();
    }
    return outgoing.hasRemaining();
  }

  private void seal(ByteBuffer frame) throws IOException {
    if (engine == null) {
      move(frame, outgoing);
    } else {
      advance(engine, engine.wrap(frame, outgoing));
    }
    if (!frame.hasRemaining()) {
      frames.remove();
    }
  }

  /** Reads once, and hands over the frames that are whole. Returns whether more may be waiting. */
  boolean read(FrameConsumer consumer) throws IOException {
    if (channel.read(incoming) < 0) {
      throw new EOFException("it closed the connection");
    }
    boolean more = !incoming.hasRemaining();
    for (incoming.flip(); incoming.hasRemaining() && unseal(); ) {
      handOverFrames(consumer);
    }
    incoming.compact();
    return more;
  }

  /** Returns false at a record that is not whole. */
  private boolean unseal() throws IOException {
    if (engine == null) {
      move(incoming, plain);
      return true;
    }
    SSLEngineResult result = engine.unwrap(incoming, plain);
    if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
      return false;
    }
    advance(engine, result);
    if (handshake != HandshakeStatus.NOT_HANDSHAKING) {
      flush();
    }
    return true;
  }

  /** Leaves room for the rest of the next frame, and for a record beyond it. */
  private void handOverFrames(FrameConsumer consumer) throws IOException {
    int from = 0;
    int next = 0;
    while (plain.position() - from >= Integer.BYTES && next == 0) {
      int length = plain.getInt(from);
      if (length < 0 || length > SessionFrames.REPLIES_BYTES_MAX) {
        throw new ProtocolException(
            "it does not answer as a node does; is \"ca\" as in its client.json?");
      } else if (plain.position() - from - Integer.BYTES < length) {
        next = length;
      } else {
        consumer.accept(plain.array(), from + Integer.BYTES, length);
        from += Integer.BYTES + length;
      }
    }
    int needed = Math.max(BUFFER_BYTES, Integer.BYTES + next + RECORD_BYTES_MAX);
    if (needed > plain.capacity() || plain.capacity() > Math.max(needed, KEPT_BYTES_MAX)) {
      plain = ByteBuffer.allocate(needed).put(plain.flip().position(from));
    } else if (from > 0) {
      plain.flip().position(from).compact();
    }
  }

  private void advance(SSLEngine tls, SSLEngineResult result) throws IOException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new EOFException("it closed the connection");
    }
    handshake = result.getHandshakeStatus();
    if (handshake == HandshakeStatus.NEED_TASK) {
      for (Runnable task; (task = tls.getDelegatedTask()) != null; ) {
        task.run();
      }
      handshake = HandshakeStatus.NEED_WRAP; // Only a wrap shows what the tasks have settled.
    }
  }

  private static void move(ByteBuffer from, ByteBuffer to) {
    int count = Math.min(from.remaining(), to.remaining());
    to.put(from.slice(from.position(), count));
    from.position(from.position() + count);
  }

  /**
   * Call it before {@link #awaitInput}. Most sockets never need the descriptors that this takes.
   */
  void prepareToWait() throws IOException {
    if (selector == null) {
      Selector own = Selector.open();
      selector = own;
      channel.register(own, SelectionKey.OP_READ);
    }
  }

  /** Waits for input, a {@link #wake}, an interrupt or the close. For one thread at a time. */
  void awaitInput() throws IOException {
    try {
      Objects.requireNonNull(selector).select(key -> {});
    } catch (ClosedSelectorException e) {
      throw new ClosedChannelException();
    }
  }

  void wake() {
    Selector own = selector;
    if (own != null) {
      own.wakeup();
    }
  }

  void close() {
    ReferenceCountUtil.release(engine);
    try (channel) {
      Selector own = selector;
      if (own != null) {
        own.close();
      }
    } catch (IOException e) {
      // The descriptors are freed all the same.
    }
  }
}
