package org.branchgraph.server.bolt;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.server.Address;
import org.branchgraph.server.front.TlsIdentity;
import org.branchgraph.transport.Descriptors;
import org.branchgraph.transport.Lobby;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for Bolt, and gives the connections to the lanes in turn. */
public final class BoltServer {
  private static final Logger LOG = LoggerFactory.getLogger(BoltServer.class);
  private static final int CONNECTIONS_MAX = Math.min(1024, Descriptors.FOR_LOBBY / 2);
  private static final Duration WAIT_FOR_PLACE = Duration.ofSeconds(1);
  private static final Duration PAUSE_AFTER_ERROR = Duration.ofMillis(100);

  /**
   * What all connections share.
   *
   * @param agent the server's name and version
   * @param tls null to serve in the clear
   */
  record Setting(
      Address address,
      String agent,
      @Nullable SSLContext tls,
      HeapBudget heap,
      DriverSearches searches) {
    Socket secure(Socket accepted) throws IOException {
      return tls == null
          ? accepted
          : tls.getSocketFactory().createSocket(accepted, InputStream.nullInputStream(), true);
    }
  }

  private final ServerSocket listener;
  private final Setting setting;
  private final Iterator<Frontend> frontends;
  private final Semaphore places = new Semaphore(CONNECTIONS_MAX);
  private final Lobby<Connection> lobby = new Lobby<>("Bolt", CONNECTIONS_MAX, Connection::hangUp);

  private BoltServer(ServerSocket listener, Setting setting, List<Frontend> frontends) {
    this.listener = listener;
    this.setting = setting;
    this.frontends = Iterators.cycle(frontends);
  }

  /** Serves until the process ends, in the clear if there is no identity. */
  public static void start(
      Address node,
      String release,
      @Nullable TlsIdentity identity,
      List<Frontend> frontends,
      HeapBudget heap)
      throws IOException {
    Setting setting =
        new Setting(
            node,
            "Branchgraph/" + release,
            identity == null ? null : tls(identity),
            heap,
            new DriverSearches(Ticker.systemTicker()));
    InetSocketAddress address = node.boltSocket();
    ServerSocket listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(address, CONNECTIONS_MAX);
    } catch (IOException e) {
      throw new IOException("cannot listen for Bolt on " + address + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform()
        .name("bolt")
        .daemon()
        .start(new BoltServer(listener, setting, frontends)::acceptAll);
  }

  /** Blocking sockets need the JDK's TLS. */
  private static SSLContext tls(TlsIdentity identity) throws IOException {
    var builder = SslContextBuilder.forServer(identity.keys());
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }

  private void acceptAll() {
    while (true) {
      try {
        admit(listener.accept());
      } catch (IOException e) {
        LOG.debug("A Bolt connection could not be accepted: {}", e.toString());
        Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_ERROR);
      }
    }
  }

  private void admit(Socket socket) throws IOException {
    boolean mayHaveRoom = places.availablePermits() > 0 || lobby.closeOldest();
    if (!mayHaveRoom || !Uninterruptibles.tryAcquireUninterruptibly(places, WAIT_FOR_PLACE)) {
      socket.close();
      return;
    }
    Connection connection = new Connection(socket, setting, lobby);
    Frontend frontend = frontends.next();
    lobby.enter(connection);
    Thread.startVirtualThread(
        () -> {
          connection.serve(frontend);
          lobby.leave(connection);
          places.release();
        });
  }
}
