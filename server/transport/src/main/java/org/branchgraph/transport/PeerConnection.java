package org.branchgraph.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One connection to a known peer, on its lane, until its close. It is never reopened. */
final class PeerConnection implements TlsSocket.User {
  private final Links links;
  private final String node;
  private final SendQueue outbox;
  private final long revival;
  private final FrameDecoder reader = new FrameDecoder();
  final long bornNanos = System.nanoTime();
  private @Nullable TlsSocket socket;
  private long certificate;

  PeerConnection(Links links, String node, SendQueue outbox, long revival) {
    this.revival = revival;
    this.links = links;
    this.node = node;
    this.outbox = outbox;
  }

  String node() {
    return node;
  }

  /** This node's, when the connection was made. */
  long revival() {
    return revival;
  }

  /** The number of the peer's; 0 until the handshake is over. */
  long certificate() {
    return certificate;
  }

  PeerConnection with(long shown) {
    certificate = shown;
    return this;
  }

  void close() {
    if (socket != null) {
      socket.close();
    }
  }

  long ageMillis() {
    return (System.nanoTime() - bornNanos) / 1_000_000;
  }

  boolean offer(byte[] frame) {
    return outbox.offer(frame);
  }

  void flush() {
    if (socket != null) {
      socket.flush();
    }
  }

  @Override
  public void attached(TlsSocket ready) {
    socket = ready;
    links.attached(ready);
  }

  @Override
  public void received(ByteBuffer bytes) throws ProtocolException {
    for (byte[] frame = reader.next(bytes); frame != null; frame = reader.next(bytes)) {
      if (!links.deliver(this, frame) && socket != null) {
        // The close tells the peer sooner than a timeout would.
        socket.close();
        return;
      }
    }
  }

  @Override
  public boolean hasBytes() {
    return !outbox.isEmpty() && !links.closeIfShutOut(this);
  }

  @Override
  public void fill(ByteBuffer bytes) {
    outbox.fill(bytes);
  }

  @Override
  public void closed() {
    outbox.close();
    links.closed(this);
  }
}
