package org.branchgraph.transport;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream of bytes over TLS, or in the clear if it has no engine, on whichever event loop it has
 * been given to.
 *
 * <p>Most packets between nodes carry one small frame, and meet code that has left the processor's
 * caches. A Netty channel then costs more than the kernel does (journal/design/thin-sockets.md). So
 * this drives the TLS engine itself, through buffers that all sockets of a thread share, and keeps
 * only what the kernel would not take or has delivered in part.
 */
public final class TlsSocket implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(TlsSocket.class);
  private static final RateLimiter WARNINGS = RateLimiter.create(0.1);

  private static final int PLAIN_RECORD_BYTES = 16 << 10;
  private static final int SEALED_RECORD_BYTES_MAX = 20 << 10;
  private static final int BUFFER_BYTES = 128 << 10;

  /** After so many full buffers, the loop's other work has its turn. */
  private static final int BUFFERS_PER_TURN = 8;

  private static final byte[] NONE = {};

  /** Whoever uses the socket. It is called on the socket's loop. */
  public interface User {
    /** The socket has come to this user's loop. */
    void attached(TlsSocket socket);

    /** The kernel has taken the first bytes, so the other side's has accepted the connection. */
    default void connected() {}

    /** Takes all of the bytes, which over TLS are those of one record. */
    void received(ByteBuffer bytes) throws IOException;

    /** After a no, nothing more is taken from the kernel until {@link TlsSocket#readOn}. */
    default boolean wantsBytes() {
      return true;
    }

    boolean hasBytes();

    /** Puts in as much as it has to send, or as fits. */
    void fill(ByteBuffer bytes) throws IOException;

    /** Called once, and nothing after it. */
    void closed();
  }

  /** Given a buffer, Netty would ask the JVM for its address at every system call. */
  private record Buffers(ByteBuffer sealed, long sealedAddress, ByteBuffer plain) {}

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          ByteBuffer sealed = ByteBuffer.allocateDirect(BUFFER_BYTES);
          return new Buffers(
              sealed,
              MemorySegment.ofBuffer(sealed).address(),
              ByteBuffer.allocateDirect(SEALED_RECORD_BYTES_MAX));
        }
      };

  private final Socket socket;
  private final @Nullable SSLEngine engine;
  private final String remote;
  private User user;
  private @Nullable IoRegistration registration;
  private @Nullable Runnable move;
  private HandshakeStatus handshake;
  private byte[] unread = NONE;
  private byte[] unsent = NONE;
  private boolean connected;
  private boolean awaitsRoom;
  private boolean paused;

  /** Takes a socket that is connected or connecting. Call {@link #attach} next. */
  public TlsSocket(Socket socket, @Nullable SSLEngine engine, String remote, User user) {
    this.socket = socket;
    this.engine = engine;
    this.remote = remote;
    this.user = user;
    if (engine == null) {
      handshake = HandshakeStatus.NOT_HANDSHAKING;
    } else {
      handshake =
          engine.getUseClientMode() ? HandshakeStatus.NEED_WRAP : HandshakeStatus.NEED_UNWRAP;
    }
  }

  /** Call it on that loop. */
  public void attach(IoEventLoop loop) {
    registration = loop.register(this).getNow();
    awaitsRoom = false;
    if (registration == null) {
      close();
    } else {
      registration.submit(EpollIoOps.EPOLLIN);
      user.attached(this);
      serve(true);
    }
  }

  /** For a user that is being called with bytes, or for them: the later ones are the next's. */
  public void handOver(IoEventLoop loop, Supplier<User> next) {
    move =
        () -> {
          try {
            loop.execute(
                () -> {
                  user = next.get();
                  attach(loop);
                });
          } catch (RejectedExecutionException stopping) {
            close();
          }
        };
  }

  /** The number of the certificate that the other side has shown in the handshake. */
  long peerCertificate() throws SSLPeerUnverifiedException {
    SSLSession session = Invariants.present(engine, "TLS among peers").getSession();
    return Certificates.numberOf((X509Certificate) session.getPeerCertificates()[0]);
  }

  /** The user wants bytes again. */
  public void readOn() {
    if (paused) {
      paused = false;
      submitInterest();
    }
  }

  /** Sends what the user has, now or as soon as the kernel has room. Not for its callbacks. */
  public void flush() {
    if (!awaitsRoom && socket.isOpen()) {
      serve(false);
    }
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    EpollIoOps happened = ((EpollIoEvent) event).ops();
    if (paused
        && (happened.contains(EpollIoOps.EPOLLRDHUP) || happened.contains(EpollIoOps.EPOLLERR))) {
      close();
    } else {
      serve(!paused);
    }
  }

  private void submitInterest() {
    if (registration != null) {
      EpollIoOps input = paused ? EpollIoOps.EPOLLRDHUP : EpollIoOps.EPOLLIN;
      registration.submit(awaitsRoom ? input.with(EpollIoOps.EPOLLOUT) : input);
    }
  }

  @Override
  public void close() {
    if (socket.isOpen()) {
      leaveLoop();
      Sockets.close(socket);
      ReferenceCountUtil.release(engine);
      user.closed();
    }
  }

  private void leaveLoop() {
    if (registration != null) {
      registration.cancel();
      registration = null;
    }
  }

  private void serve(boolean reads) {
    try {
      Buffers buffers = BUFFERS.get();
      if (reads) {
        read(buffers);
      }
      // The engine reads no further until it has written its part of the handshake.
      while (handshake == HandshakeStatus.NEED_WRAP && unsent.length == 0 && isServed()) {
        write(buffers);
        read(buffers);
      }
      write(buffers);
    } catch (IOException | RuntimeException e) {
      report(e);
      close();
    }
    Runnable due = move;
    if (due != null && socket.isOpen()) {
      move = null;
      leaveLoop();
      due.run();
    }
  }

  private boolean isServed() {
    return move == null && socket.isOpen();
  }

  private void read(Buffers buffers) throws IOException {
    ByteBuffer sealed = buffers.sealed();
    boolean more = true;
    for (int round = 0; more && round < BUFFERS_PER_TURN && isServed(); round++) {
      if (!user.wantsBytes()) {
        paused = true;
        submitInterest();
        return;
      }
      sealed.clear().put(unread);
      int count =
          sealed.hasRemaining()
              ? socket.recvAddress(buffers.sealedAddress(), unread.length, BUFFER_BYTES)
              : 0;
      more = unread.length + count == BUFFER_BYTES;
      unseal(sealed.position(0).limit(unread.length + Math.max(0, count)), buffers.plain());
      unread = rest(sealed);
      if (count < 0 && move == null) {
        throw new EOFException();
      }
    }
  }

  /** Stops at a record that is not whole. */
  private void unseal(ByteBuffer sealed, ByteBuffer plain) throws IOException {
    if (engine == null) {
      if (sealed.hasRemaining()) {
        user.received(sealed);
      }
      return;
    }
    while (sealed.hasRemaining() && handshake != HandshakeStatus.NEED_WRAP && isServed()) {
      SSLEngineResult result = engine.unwrap(sealed, plain.clear());
      if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
        return;
      }
      advance(engine, result);
      if (plain.flip().hasRemaining()) {
        user.received(plain);
      }
    }
  }

  private void write(Buffers buffers) throws IOException {
    ByteBuffer sealed = buffers.sealed();
    for (int round = 0; round < BUFFERS_PER_TURN && hasOutput(); round++) {
      sealed.clear().put(unsent);
      if (unsent.length == 0) {
        seal(buffers.plain(), sealed);
      }
      int count = socket.sendAddress(buffers.sealedAddress(), 0, sealed.position());
      unsent = rest(sealed.flip().position(count));
      if (count > 0 && !connected) {
        connected = true;
        user.connected();
      }
      if (unsent.length > 0) {
        break;
      }
    }
    if (awaitsRoom != hasOutput()) {
      awaitsRoom = !awaitsRoom;
      submitInterest();
    }
  }

  private boolean hasOutput() {
    return socket.isOpen() && (unsent.length > 0 || hasUnsealed());
  }

  private boolean hasUnsealed() {
    return handshake == HandshakeStatus.NEED_WRAP || (isEstablished() && user.hasBytes());
  }

  private boolean isEstablished() {
    return handshake == HandshakeStatus.NOT_HANDSHAKING || handshake == HandshakeStatus.FINISHED;
  }

  private void seal(ByteBuffer plain, ByteBuffer sealed) throws IOException {
    if (engine == null) {
      user.fill(sealed);
      return;
    }
    while (sealed.remaining() >= SEALED_RECORD_BYTES_MAX && hasUnsealed()) {
      plain.clear().limit(PLAIN_RECORD_BYTES);
      if (isEstablished()) {
        user.fill(plain);
      }
      plain.flip();
      do {
        advance(engine, engine.wrap(plain, sealed));
      } while (plain.hasRemaining());
    }
  }

  private void advance(SSLEngine tls, SSLEngineResult result) throws IOException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new EOFException(result.getStatus().name());
    }
    handshake = result.getHandshakeStatus();
    if (handshake == HandshakeStatus.NEED_TASK) {
      tls.getDelegatedTask().run();
      // Whatever the task has settled shows only when the engine is next asked to write.
      handshake = HandshakeStatus.NEED_WRAP;
    }
  }

  private static byte[] rest(ByteBuffer bytes) {
    byte[] rest = bytes.hasRemaining() ? new byte[bytes.remaining()] : NONE;
    bytes.get(rest);
    return rest;
  }

  /** Resets and timeouts are the ordinary ends of a connection, and only the user hears of them. */
  private void report(Exception error) {
    if (!(error instanceof IOException)) {
      LOG.error("dropping the connection with {}", remote, error);
    } else if ((error instanceof SSLException || error instanceof ProtocolException)
        && WARNINGS.tryAcquire()) {
      LOG.warn("no connection with {}: {}", remote, error.getMessage());
    }
  }
}
