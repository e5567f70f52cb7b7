package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.transport.Descriptors;
import org.branchgraph.transport.Lobby;
import org.jspecify.annotations.Nullable;

/**
 * Bounds clients' connections, which gRPC does not. One waits in a {@link Lobby} until a call on it
 * shows a good token. If the places are taken then, it is that call which is refused, since a
 * closed socket could not say why.
 */
final class Connections {
  /** All that gRPC tells a call of its connection. */
  private record Ends(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final Backlog.Budget ofClients;
  private final Backlog.Budget ofStrangers;
  private final List<EventLoop> loops;
  private final int max;
  private final Semaphore places;
  private final Lobby<ChannelHandlerContext> lobby;
  private final Map<Ends, Connection> open = new ConcurrentHashMap<>();

  /**
   * @param afforded how many the heap has room for
   * @param backlogBytesMax for those with a good token; the others have a quarter as much
   */
  Connections(int afforded, long backlogBytesMax, List<EventLoop> loops) {
    this.loops = loops;
    ofClients = new Backlog.Budget(backlogBytesMax);
    ofStrangers = new Backlog.Budget(backlogBytesMax / 4);
    max = Math.min(afforded, Descriptors.FOR_CLIENTS);
    places = new Semaphore(max);
    int strangers = Math.min(afforded, Descriptors.FOR_LOBBY);
    lobby = new Lobby<>("clients", strangers, ChannelHandlerContext::close);
  }

  int count() {
    return open.size();
  }

  /** A socket to listen on, whose connections are counted here. */
  ServerChannel newListener() {
    var listener = new EpollServerSocketChannel();
    listener.pipeline().addLast(new Acceptor());
    return listener;
  }

  /** That of a call which is being started. */
  Connection of(ServerCall<?, ?> call) {
    Attributes known = call.getAttributes();
    var ends =
        new Ends(
            known.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), known.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return Objects.requireNonNull(open.get(ends));
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      var ends = new Ends(channel.localAddress(), channel.remoteAddress());
      // Below gRPC's handlers, whose close would wait for the client's consent.
      var connection = new Connection(ends);
      channel
          .pipeline()
          .addFirst(
              connection,
              new Backlog(() -> connection.admitted ? ofClients : ofStrangers),
              new FirstRead());
      context.fireChannelRead(accepted);
    }
  }

  /** Only by then has gRPC added TLS, above which the steering belongs. */
  private final class FirstRead extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
      context
          .pipeline()
          .addAfter((tls == null ? context : tls).name(), null, new LaneSteering(loops));
      if (tls != null) {
        context.pipeline().addAfter(tls.name(), null, new EmptyFlushes());
      }
      context.pipeline().remove(this);
      context.fireChannelRead(read);
    }
  }

  /** Thread-safe. */
  final class Connection extends ChannelInboundHandlerAdapter {
    private final Ends ends;
    private @Nullable ChannelHandlerContext waiting;
    private volatile boolean admitted;
    private int sessions;
    private final AtomicLong reads = new AtomicLong();

    private Connection(Ends ends) {
      this.ends = ends;
    }

    /** Returns how many it has begun before. */
    synchronized int countSession() {
      return sessions++;
    }

    /** Changes whenever bytes arrive, also those that gRPC shows to no call. */
    long reads() {
      return reads.get();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      reads.incrementAndGet();
      context.fireChannelRead(read);
    }

    /** Call it when a token has proved good. */
    synchronized void admit() {
      if (waiting == null) {
        return;
      } else if (!places.tryAcquire()) {
        throw UNAVAILABLE.because(
            "this node has its limit of %s connections of clients; use fewer, or another node"
                .formatted(max));
      }
      admitted = true;
      leaveLobby();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      synchronized (this) {
        waiting = context;
      }
      open.put(ends, this);
      lobby.enter(context);
    }

    @Override
    public synchronized void handlerRemoved(ChannelHandlerContext context) {
      open.remove(ends, this);
      leaveLobby();
      if (admitted) {
        places.release();
      }
    }

    private void leaveLobby() {
      if (waiting != null) {
        lobby.leave(waiting);
        waiting = null;
      }
    }
  }
}
