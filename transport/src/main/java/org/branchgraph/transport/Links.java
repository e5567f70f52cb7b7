package org.branchgraph.transport;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The connections that carry one kind of traffic for one lane: for each peer, the one that frames
 * leave by. It belongs to its loop.
 */
final class Links {
  /** Spares a dead peer's address a dial for every frame. */
  private static final long REDIAL_PAUSE_MILLIS = 25;

  /** Two nodes that dial within this time of each other did so at once, and keep both. */
  private static final long CROSSED_DIALS_MILLIS = 2000;

  private final Transport transport;
  private final PeerNetwork network;
  private final Hello hello;
  private final EventLoop loop;
  private final Map<String, Connection> connections = new HashMap<>();
  private final Set<String> failed = new HashSet<>();
  private final Set<String> overflowing = new HashSet<>();

  Links(Transport transport, PeerNetwork network, Hello hello, EventLoop loop) {
    this.transport = transport;
    this.network = network;
    this.hello = hello;
    this.loop = loop;
  }

  EventLoop loop() {
    return loop;
  }

  void send(String node, byte[] frame) {
    Connection connection = connections.get(node);
    if (connection == null) {
      connection = dial(node);
      connections.put(node, connection);
    }
    // Later, so that the sender is not re-entered.
    if (!connection.offer(frame) && overflowing.add(node)) {
      loop.execute(() -> overflowed(node));
    }
  }

  private Connection dial(String node) {
    Connection connection = new Connection(this, node, transport.newOutbox());
    connection.offer(hello.toFrame());
    long pauseMillis = failed.remove(node) ? REDIAL_PAUSE_MILLIS : 0;
    transport.dial(loop, node, connection, pauseMillis, made -> dialled(node, connection, made));
    return connection;
  }

  private void dialled(String node, Connection connection, boolean made) {
    network.noteReach(node, made);
    if (!made) {
      closed(node, connection);
    }
  }

  /** A peer dials only when it has no connection, so an older one of ours is dead at its end. */
  Connection accept(String node) {
    network.noteReach(node, true);
    Connection connection = new Connection(this, node, transport.newOutbox());
    Connection earlier = connections.putIfAbsent(node, connection);
    if (earlier != null && earlier.ageMillis() > CROSSED_DIALS_MILLIS) {
      connections.put(node, connection);
      earlier.close();
    }
    return connection;
  }

  void received(String node, Connection connection, byte[] frame) {
    if (!network.deliver(node, frame)) {
      // This node is still starting. The close tells the peer so, sooner than a timeout would.
      connection.close();
    }
  }

  void closed(String node, Connection connection) {
    failed.add(node);
    connections.remove(node, connection);
    network.lost(node);
  }

  private void overflowed(String node) {
    overflowing.remove(node);
    network.lost(node);
  }
}
