package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.branchgraph.api.SessionFrames;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.server.lane.Lanes;
import org.branchgraph.transport.Sockets;
import org.branchgraph.transport.TlsSocket;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the sockets that the client port accepts. It sits in the pipeline of gRPC's listener, keeps
 * those that begin as sessions, and passes the others on.
 *
 * <p>A thread of its own reads their first bytes and shakes hands with the sessions, since a burst
 * of handshakes would delay a lane's heartbeats.
 */
final class Reception extends ChannelInboundHandlerAdapter {
  private static final int OPENING_SECONDS_MAX = 20;
  private static final int KEEPALIVE_SECONDS = 60;
  private static final int BACKLOGS_PER_HEAP = 4;

  private final IoEventLoop handshakes =
      new SingleThreadIoEventLoop(
          null, new DefaultThreadFactory("client-handshake", true), EpollIoHandler.newFactory());
  private final @Nullable SslContext tls;
  private final List<Frontend> frontends;
  private final Connections connections;
  private final HeapBudget heap;
  private final Outflow outflow;
  private final Metrics metrics;
  private final InboundBacklog.Budget ofClients;
  private final InboundBacklog.Budget ofStrangers;
  private final AtomicInteger unplaced = new AtomicInteger();

  Reception(
      @Nullable SslContext tls,
      List<Frontend> frontends,
      Connections connections,
      HeapBudget heap,
      Outflow outflow,
      Metrics metrics) {
    this.tls = tls;
    this.frontends = frontends;
    this.connections = connections;
    this.heap = heap;
    this.outflow = outflow;
    this.metrics = metrics;
    long backlogBytes =
        Math.max(SessionFrames.REQUESTS_BYTES_MAX, heap.heapBytes() / BACKLOGS_PER_HEAP);
    ofClients = new InboundBacklog.Budget(backlogBytes);
    ofStrangers = new InboundBacklog.Budget(backlogBytes / 4);
  }

  /** That of the lane which a client asks for, counted from 1. With 0, they take turns. */
  Frontend frontendOf(int lane) {
    int index = lane == 0 ? unplaced.getAndIncrement() : lane - 1;
    return frontends.get(Math.floorMod(index, frontends.size()));
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    var channel = (EpollSocketChannel) accepted;
    // The kernel looks for dead clients.
    channel
        .config()
        .setKeepAlive(true)
        .setTcpKeepIdle(KEEPALIVE_SECONDS)
        .setTcpKeepIntvl(KEEPALIVE_SECONDS / 6)
        .setTcpUserTimeout(2 * KEEPALIVE_SECONDS * 1000);
    Connections.Connection connection = connections.add(channel);
    handshakes.execute(() -> sort(listener, channel, connection));
  }

  private void sort(
      ChannelHandlerContext listener,
      EpollSocketChannel channel,
      Connections.Connection connection) {
    Future<?> timeout = handshakes.schedule(connection::close, OPENING_SECONDS_MAX, SECONDS);
    connection.cancelWhenClosed(timeout);
    new Newcomer(
            (Socket) channel.fd(),
            connection,
            () -> openSession(channel, connection, timeout),
            taken -> {
              timeout.cancel(false);
              listener.executor().execute(() -> passToGrpc(listener, channel, connection, taken));
            })
        .attach(handshakes);
  }

  private void openSession(
      EpollSocketChannel channel, Connections.Connection connection, Future<?> timeout) {
    var opening =
        new SessionHandshake(
            connection,
            (socket, first) -> {
              timeout.cancel(false);
              Frontend frontend = frontendOf(first.getLane());
              socket.handOver(
                  (IoEventLoop) Lanes.loopOf(frontend.lane()),
                  () -> new SessionSocket(first, connection, frontend, heap, outflow, metrics));
            });
    connection.closeWith(handshakes, opening::hangUp);
    SSLEngine engine = tls == null ? null : tls.newEngine(ByteBufAllocator.DEFAULT);
    new TlsSocket((Socket) channel.fd(), engine, String.valueOf(channel.remoteAddress()), opening)
        .attach(handshakes);
  }

  private void passToGrpc(
      ChannelHandlerContext listener,
      EpollSocketChannel channel,
      Connections.Connection connection,
      ByteString taken) {
    if (!listener.channel().isActive()) {
      Sockets.close((Socket) channel.fd());
      connection.closed();
      return;
    }
    channel
        .pipeline()
        .addFirst(
            new GrpcConnection(connection, taken),
            new InboundBacklog(() -> connection.isAdmitted() ? ofClients : ofStrangers));
    listener.fireChannelRead(channel);
  }

  /** The listener has closed. */
  @Override
  public void handlerRemoved(ChannelHandlerContext listener) {
    connections.closeAll();
    var unused = handshakes.shutdownGracefully(0, 0, SECONDS);
  }
}
