package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.transport.Descriptors;
import org.branchgraph.transport.Lobby;
import org.jspecify.annotations.Nullable;

/**
 * Bounds clients' connections, those of sessions and of gRPC alike. One waits in a {@link Lobby}
 * until it has shown a good token. If the places are taken then, it is the session or the call
 * which is refused, since a closed socket could not say why. Thread-safe.
 */
final class Connections {
  /** All that gRPC tells a call of its connection. */
  private record Ends(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final int max;
  private final Semaphore places;
  private final Lobby<Connection> lobby;
  private final Map<Ends, Connection> open = new ConcurrentHashMap<>();
  private final Map<String, Connection> pingers = new ConcurrentHashMap<>();

  /**
   * @param afforded how many the heap has room for
   */
  Connections(int afforded) {
    max = Math.min(afforded, Descriptors.FOR_CLIENTS);
    places = new Semaphore(max);
    lobby = new Lobby<>("clients", Math.min(afforded, Descriptors.FOR_LOBBY), Connection::close);
  }

  int count() {
    return open.size();
  }

  Connection add(Channel accepted) {
    var connection = new Connection(new Ends(accepted.localAddress(), accepted.remoteAddress()));
    open.put(connection.ends, connection);
    lobby.enter(connection);
    return connection;
  }

  /** That of a call which is being started. */
  Connection of(ServerCall<?, ?> call) {
    Attributes known = call.getAttributes();
    var ends =
        new Ends(
            known.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), known.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return Objects.requireNonNull(open.get(ends));
  }

  void closeAll() {
    open.values().forEach(Connection::close);
  }

  private enum State {
    WAITING,
    ADMITTED,
    CLOSED
  }

  /** One socket, as it passes from loop to loop. */
  final class Connection {
    private final Ends ends;
    private final AtomicLong reads = new AtomicLong();
    private volatile State state = State.WAITING;
    private Runnable closer = () -> {};
    private boolean closing;
    private @Nullable Future<?> timeout;
    private @Nullable String pingerName;

    private Connection(Ends ends) {
      this.ends = ends;
    }

    /**
     * Each new owner of the socket says how to close it. One that comes too late does so at once.
     */
    synchronized void closeWith(Executor loop, Runnable close) {
      closer = () -> loop.execute(close);
      if (closing) {
        close();
      }
    }

    synchronized void close() {
      closing = true;
      try {
        closer.run();
      } catch (RejectedExecutionException stopped) {
        // A loop closes its sockets as it ends.
      }
    }

    /** A timer would keep it in memory, and nothing bounds how many come and go. */
    synchronized void cancelWhenClosed(Future<?> timer) {
      timeout = timer;
    }

    /** Call it when a token has proved good. */
    synchronized void admit() {
      if (state != State.WAITING) {
        return;
      } else if (!places.tryAcquire()) {
        throw UNAVAILABLE.because(
            "this node has its limit of %s connections of clients; use fewer, or another node"
                .formatted(max));
      }
      state = State.ADMITTED;
      lobby.leave(this);
      listAsPinger();
    }

    boolean isAdmitted() {
      return state == State.ADMITTED;
    }

    /** The first name holds, and counts once the connection is admitted. */
    synchronized void nameAsPinger(String name) {
      if (pingerName == null) {
        pingerName = name;
      }
      listAsPinger();
    }

    private void listAsPinger() {
      if (pingerName != null && isAdmitted()) {
        pingers.put(pingerName, this);
      }
    }

    void countRead() {
      reads.incrementAndGet();
    }

    /** Changes whenever bytes arrive for gRPC, also those that it shows to no call. */
    long reads() {
      return reads.get();
    }

    /** The {@link #reads} of the connection that pings under this name, or 0 if none does. */
    long readsOfPinger(String name) {
      Connection pinger = pingers.get(name);
      return pinger == null ? 0 : pinger.reads();
    }

    /** Its owner has closed the socket. */
    synchronized void closed() {
      if (isAdmitted()) {
        places.release();
      }
      state = State.CLOSED;
      if (timeout != null) {
        timeout.cancel(false);
      }
      open.remove(ends, this);
      lobby.leave(this);
      if (pingerName != null) {
        pingers.remove(pingerName, this);
      }
    }
  }
}
