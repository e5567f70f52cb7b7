package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.Replies;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.transport.TlsSocket;
import org.jspecify.annotations.Nullable;

/**
 * A session's socket on the loop for handshakes, until its first frame has named a lane. An opening
 * that cannot be read gets its error from here.
 */
final class SessionHandshake implements TlsSocket.User {
  private final Connections.Connection connection;
  private final BiConsumer<TlsSocket, OpenSession> opened;
  private final ArrivingFrames arriving =
      new ArrivingFrames(SessionFrames.OPENING_BYTES_MAX, more -> {});
  private @Nullable TlsSocket socket;
  private @Nullable Replies refusal;
  private boolean refused;

  /**
   * @param opened must {@linkplain TlsSocket#handOver hand the socket over}
   */
  SessionHandshake(Connections.Connection connection, BiConsumer<TlsSocket, OpenSession> opened) {
    this.connection = connection;
    this.opened = opened;
  }

  /** Does nothing once the socket has been handed over. */
  void hangUp() {
    if (socket != null) {
      socket.close();
    }
  }

  @Override
  public void attached(TlsSocket accepted) {
    socket = accepted;
  }

  @Override
  public void received(ByteBuffer bytes) {
    try {
      byte[] frame = refused ? null : arriving.next(bytes);
      if (frame != null) {
        open(Protos.parseClients(OpenSession.parser(), frame), bytes);
      }
    } catch (Failure failure) {
      refused = true;
      refusal = Replies.newBuilder().setEnd(failure.toProblem()).build();
    }
    bytes.position(bytes.limit());
  }

  private void open(OpenSession opening, ByteBuffer rest) {
    if (rest.hasRemaining()) {
      throw INVALID_ARGUMENT.because("wait for the node's greeting before sending requests");
    }
    opened.accept(Objects.requireNonNull(socket), opening);
    socket = null;
  }

  @Override
  public boolean hasBytes() {
    return refusal != null;
  }

  @Override
  public void fill(ByteBuffer bytes) {
    if (refusal != null) {
      bytes.putInt(refusal.getSerializedSize()).put(refusal.toByteArray());
      refusal = null;
    }
  }

  @Override
  public void closed() {
    connection.closed();
  }
}
