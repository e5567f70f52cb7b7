package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoop;
import java.io.IOException;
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

  /** A first try ends sooner and counts for nothing, so that one lost packet is no cut. */
  private static final int FIRST_TRY_MILLIS = 250;

  interface Opener {
    TlsSocket open(Dial dial) throws IOException;
  }

  private final IoEventLoop loop;
  private final Links links;
  private final PeerConnection connection;
  private final Opener opener;
  private @Nullable TlsSocket socket;
  private @Nullable Future<?> timeout;

  /** Present while this goes ahead of the others to its peer. */
  private @Nullable Approach approach;

  private boolean secondTry;
  private boolean abandoningFirstTry;
  private boolean connected;
  private boolean introduced;
  private boolean givenUp;

  Dial(IoEventLoop loop, Links links, PeerConnection connection, Opener opener) {
    this.loop = loop;
    this.links = links;
    this.connection = connection;
    this.opener = opener;
  }

  String node() {
    return connection.node();
  }

  void connect() {
    try {
      opener.open(this).attach(loop);
    } catch (Sockets.NoneLeftException e) {
      // This node's own shortage says nothing about the way to the peer.
      giveUp();
      closed();
    } catch (IOException e) {
      closed();
    }
  }

  void goAhead(Approach others) {
    approach = others;
    connect();
  }

  void leaveApproach() {
    approach = null;
    if (givenUp) {
      allow(0, socket()::close);
    }
  }

  boolean isConnected() {
    return connected;
  }

  void noteReach(boolean reached) {
    links.noteReach(node(), reached);
  }

  /** Tells the lane that its frames are lost. The socket, if there is one, stays open. */
  void giveUp() {
    givenUp = true;
    try {
      links.loop().execute(connection::closed);
    } catch (RejectedExecutionException stopping) {
      // Nobody is left to tell.
    }
  }

  @Override
  public void attached(TlsSocket dialled) {
    socket = dialled;
    if (secondTry) {
      allow(CONNECT_MILLIS_MAX, dialled::close);
    } else {
      allow(FIRST_TRY_MILLIS, this::tryAgain);
    }
  }

  private void tryAgain() {
    abandoningFirstTry = true;
    socket().close();
    abandoningFirstTry = false;
    secondTry = true;
    connect();
  }

  @Override
  public void connected() {
    connected = true;
    noteReach(true);
    if (approach != null) {
      approach.connected();
    }
    allow(Transport.HANDSHAKE_MILLIS_MAX, this::overdue);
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
  public void fill(ByteBuffer bytes) throws IOException {
    introduced = true;
    if (approach != null) {
      approach.answered();
    }
    if (!givenUp) {
      Sockets.probeSeldom(socket().fd());
      links.hello().write(bytes);
      cancelTimeout();
      long certificate = socket().peerCertificate();
      socket().handOver(links.loop(), () -> connection.with(certificate));
    }
  }

  /** Also if no socket could be made. */
  @Override
  public void closed() {
    cancelTimeout();
    if (abandoningFirstTry) {
      return;
    }
    if (!givenUp) {
      noteReach(connected || (approach != null && approach.isHeard()));
      giveUp();
    }
    if (approach != null) {
      approach.closed(this);
    }
  }

  private void overdue() {
    if (approach == null) {
      socket().close();
    } else {
      giveUp();
    }
  }

  private void allow(long millis, Runnable then) {
    cancelTimeout();
    timeout = loop.schedule(then, millis, MILLISECONDS);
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
