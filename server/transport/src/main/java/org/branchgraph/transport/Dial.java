package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoop;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this node opens, until it has sent its {@link Hello} and goes to its lane. It
 * belongs to the loop for handshakes.
 */
final class Dial implements TlsSocket.User {
  /** Shorter than the kernel's first retry, so that a healed partition is crossed within it. */
  private static final int CONNECT_MILLIS_MAX = 800;

  private final IoEventLoop loop;
  private final Links links;
  private final Connection connection;
  private @Nullable TlsSocket socket;
  private @Nullable Future<?> timeout;
  private boolean connected;
  private boolean introduced;

  Dial(IoEventLoop loop, Links links, Connection connection) {
    this.loop = loop;
    this.links = links;
    this.connection = connection;
  }

  @Override
  public void attached(TlsSocket dialled) {
    socket = dialled;
    allow(CONNECT_MILLIS_MAX);
  }

  @Override
  public void connected() {
    connected = true;
    links.noteReach(connection.node(), true);
    allow(Transport.HANDSHAKE_MILLIS_MAX);
  }

  @Override
  public void received(ByteBuffer bytes) throws ProtocolException {
    throw new ProtocolException("the peer spoke first");
  }

  @Override
  public boolean hasBytes() {
    return !introduced;
  }

  @Override
  public void fill(ByteBuffer bytes) {
    links.hello().write(bytes);
    introduced = true;
    cancelTimeout();
    socket().handOver(links.loop(), () -> connection);
  }

  /** Also if no socket could be made. */
  @Override
  public void closed() {
    cancelTimeout();
    links.noteReach(connection.node(), connected);
    try {
      links.loop().execute(connection::closed);
    } catch (RejectedExecutionException stopping) {
      // Nobody is left to tell.
    }
  }

  private void allow(long millis) {
    cancelTimeout();
    timeout = loop.schedule(socket()::close, millis, MILLISECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  private TlsSocket socket() {
    return Invariants.present(socket, "a socket");
  }
}
