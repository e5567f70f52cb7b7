package org.branchgraph.transport;

import com.google.common.base.Preconditions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/** The connections that carry one kind of traffic: for each peer, the one that frames leave by. */
final class Links implements Network {
  /** Spares a dead peer's address a dial for every frame. */
  private static final long REDIAL_PAUSE_MILLIS = 25;

  /** Two nodes that dial within this time of each other did so at once, and keep both. */
  private static final long CROSSED_DIALS_MILLIS = 2000;

  private final Transport transport;
  private final Traffic traffic;
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();
  private final Set<String> failed = ConcurrentHashMap.newKeySet();
  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
  private final Set<String> overflowing = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Listener listener;

  Links(Transport transport, Traffic traffic) {
    this.transport = transport;
    this.traffic = traffic;
  }

  @Override
  public String self() {
    return transport.self();
  }

  @Override
  public boolean reaches(String node) {
    return !unreachable.contains(node);
  }

  @Override
  public void listen(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(String node, byte[] frame) {
    Preconditions.checkArgument(
        frame.length <= FRAME_BYTES_MAX, "a frame of %s bytes", frame.length);
    try {
      Connection connection = connections.get(node);
      if (connection == null) {
        connection = connections.computeIfAbsent(node, this::dial);
      }
      // The listener may hold locks while it sends, so it hears of a loss from another thread.
      if (!connection.offer(frame, traffic) && overflowing.add(node)) {
        transport.loop().execute(() -> overflowed(node));
      }
    } catch (RejectedExecutionException closed) {
      connections.remove(node);
    }
  }

  private Connection dial(String node) {
    Connection connection = new Connection(transport::links, new Hello(traffic, node));
    connection.offer(new Hello(traffic, self()).toFrame(), traffic);
    long pauseMillis = failed.remove(node) ? REDIAL_PAUSE_MILLIS : 0;
    transport.dial(node, connection, pauseMillis, made -> dialled(node, connection, made));
    return connection;
  }

  private void dialled(String node, Connection connection, boolean made) {
    if (made) {
      unreachable.remove(node);
    } else {
      unreachable.add(node);
      closed(node, connection);
    }
  }

  /** A peer dials only when it has no connection, so an older one of ours is dead at its end. */
  void accepted(String node, Connection connection) {
    unreachable.remove(node);
    Connection earlier = connections.putIfAbsent(node, connection);
    if (earlier != null
        && earlier.ageMillis() > CROSSED_DIALS_MILLIS
        && connections.replace(node, earlier, connection)) {
      earlier.close();
    }
  }

  void received(String node, Connection connection, byte[] frame) {
    Listener current = listener;
    if (current == null) {
      // This node is still starting. The close tells the peer so, sooner than a timeout would.
      connection.close();
    } else {
      current.received(node, frame);
    }
  }

  void closed(String node, Connection connection) {
    failed.add(node);
    connections.remove(node, connection);
    lost(node);
  }

  private void overflowed(String node) {
    overflowing.remove(node);
    lost(node);
  }

  private void lost(String node) {
    Listener current = listener;
    if (current != null) {
      current.lost(node);
    }
  }
}
