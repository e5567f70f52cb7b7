package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts peers' connections, shakes hands, reads each one's {@link Hello}, and hands it to the
 * lane that this names. It belongs to the loop for handshakes.
 */
final class Acceptor implements EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

  /** Gives the process time to close something, if it has run out of descriptors. */
  private static final long PAUSE_MILLIS = 1000;

  private final Socket listener;
  private final IoEventLoop loop;
  private final Certificates certificates;
  private final Lobby<TlsSocket> lobby;
  private final Supplier<Identity> identity;
  private final Function<Hello, Links> destinations;

  /** Netty puts an accepted socket's address here. */
  private final byte[] address = new byte[26];

  Acceptor(
      Socket listener,
      IoEventLoop loop,
      Certificates certificates,
      Lobby<TlsSocket> lobby,
      Supplier<Identity> identity,
      Function<Hello, Links> destinations) {
    this.listener = listener;
    this.loop = loop;
    this.certificates = certificates;
    this.identity = identity;
    this.destinations = destinations;
    this.lobby = lobby;
  }

  /** Has the loop close the socket when it ends, and returns what starts the accepting. */
  Runnable register() {
    IoRegistration registration = loop.register(this).syncUninterruptibly().getNow();
    return () -> registration.submit(EpollIoOps.EPOLLIN);
  }

  @Override
  public Socket fd() {
    return listener;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    try {
      for (int fd = listener.accept(address); fd >= 0; fd = listener.accept(address)) {
        Socket socket = LinuxSocket.newSocket(fd);
        String remote = String.valueOf(socket.remoteAddress());
        new TlsSocket(socket, certificates.newServerEngine(), remote, new Stranger()).attach(loop);
      }
    } catch (IOException e) {
      LOG.warn("cannot accept a peer's connection: {}", e.getMessage());
      registration.submit(EpollIoOps.NONE);
      loop.schedule(() -> registration.submit(EpollIoOps.EPOLLIN), PAUSE_MILLIS, MILLISECONDS);
    }
  }

  @Override
  public void close() {
    Sockets.close(listener);
  }

  /** An accepted connection, until it has introduced itself. */
  private final class Stranger implements TlsSocket.User {
    private @Nullable TlsSocket socket;
    private @Nullable Future<?> timeout;

    @Override
    public void attached(TlsSocket accepted) {
      socket = accepted;
      timeout = loop.schedule(accepted::close, Transport.HANDSHAKE_MILLIS_MAX, MILLISECONDS);
      lobby.enter(accepted);
    }

    @Override
    public void received(ByteBuffer bytes) throws IOException {
      Hello hello = Hello.read(bytes);
      Identity own = identity.get();
      long cluster = own.cluster();
      long revival = own.revival();
      hello.requireCluster(cluster);
      TlsSocket accepted = Invariants.present(socket, "a socket");
      long certificate = accepted.peerCertificate();
      if (own.shutsOut(certificate)) {
        own.turnedAway(hello.node(), certificate);
        accepted.close();
      } else if (hello.isOfOtherRevival(cluster, revival)) {
        own.turnedAway(hello.node());
        accepted.close();
      } else {
        Links links = destinations.apply(hello);
        accepted.handOver(
            links.loop(), () -> links.accept(hello.node(), revival).with(certificate));
        closed();
      }
    }

    @Override
    public boolean hasBytes() {
      return false;
    }

    @Override
    public void fill(ByteBuffer bytes) {
      throw new IllegalStateException("nothing is sent to a stranger");
    }

    @Override
    public void closed() {
      if (socket != null && timeout != null) {
        lobby.leave(socket);
        timeout.cancel(false);
      }
    }
  }
}
