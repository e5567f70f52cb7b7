package org.branchgraph.server.front;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.transport.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * An accepted socket, until its first bytes have told whether it is a session's or gRPC's. It
 * belongs to the loop for handshakes.
 */
final class Newcomer implements EpollIoHandle {
  private final Socket socket;
  private final Connections.Connection connection;
  private final Runnable asSession;
  private final Consumer<ByteString> asGrpc;
  private ByteString first = ByteString.EMPTY;
  private @Nullable IoRegistration registration;

  /**
   * @param asGrpc gets the bytes that have been taken from the socket
   */
  Newcomer(
      Socket socket,
      Connections.Connection connection,
      Runnable asSession,
      Consumer<ByteString> asGrpc) {
    this.socket = socket;
    this.connection = connection;
    this.asSession = asSession;
    this.asGrpc = asGrpc;
  }

  void attach(IoEventLoop loop) {
    registration = loop.register(this).syncUninterruptibly().getNow();
    registration.submit(EpollIoOps.EPOLLIN);
    connection.closeWith(loop, this::close);
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    if (!readMore()) {
      close();
    } else if (first.equals(SessionFrames.PREFACE) && leaveLoop()) {
      asSession.run();
    } else if (!SessionFrames.PREFACE.startsWith(first) && leaveLoop()) {
      asGrpc.accept(first);
    }
  }

  /** Returns false if the client has left. */
  private boolean readMore() {
    int wanted = SessionFrames.PREFACE.size() - first.size();
    ByteBuf pooled = ByteBufAllocator.DEFAULT.directBuffer(wanted);
    try {
      ByteBuffer bytes = pooled.nioBuffer(0, wanted);
      int count = socket.recv(bytes, 0, wanted);
      first = first.concat(ByteString.copyFrom(bytes, Math.max(0, count)));
      return count >= 0;
    } catch (IOException reset) {
      return false;
    } finally {
      pooled.release();
    }
  }

  /** Does nothing once the socket has been passed on. */
  @Override
  public void close() {
    if (leaveLoop()) {
      Sockets.close(socket);
      connection.closed();
    }
  }

  private boolean leaveLoop() {
    IoRegistration left = registration;
    registration = null;
    if (left != null) {
      left.cancel();
    }
    return left != null;
  }
}
