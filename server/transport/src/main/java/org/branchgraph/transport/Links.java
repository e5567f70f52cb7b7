package org.branchgraph.transport;

import io.netty.channel.IoEventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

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
  private final Supplier<Hello> hello;
  private final IoEventLoop loop;
  private final Map<String, PeerConnection> connections = new HashMap<>();
  private final Set<String> failed = new HashSet<>();
  private final Set<String> overflowing = new HashSet<>();

  /** Those that were given frames in this turn, which then share a write. */
  private final List<PeerConnection> unflushed = new ArrayList<>();

  private final Runnable flush = this::flush;

  Links(Transport transport, PeerNetwork network, Supplier<Hello> hello, IoEventLoop loop) {
    this.transport = transport;
    this.network = network;
    this.hello = hello;
    this.loop = loop;
  }

  IoEventLoop loop() {
    return loop;
  }

  Hello hello() {
    return hello.get();
  }

  /** Entries and their acknowledgements come in batches, so waiting would gather nothing more. */
  void attached(TlsSocket socket) {
    if (network.isForLog() && loop instanceof RestingLoop resting) {
      resting.wakeFor(socket.fd());
    }
  }

  void send(String node, byte[] frame) {
    PeerConnection connection = connections.get(node);
    if (connection == null) {
      connection =
          new PeerConnection(this, node, transport.newOutbox(), transport.identity().revival());
      connections.put(node, connection);
      transport.dial(this, connection, failed.remove(node) ? REDIAL_PAUSE_MILLIS : 0);
    }
    if (isOutdated(connection)) {
      loop.execute(connection::close);
      return;
    } else if (closeIfShutOut(connection)) {
      return;
    }
    if (!connection.hasBytes()) {
      if (unflushed.isEmpty()) {
        loop.execute(flush);
      }
      unflushed.add(connection);
    }
    // Later, so that the sender is not re-entered.
    if (!connection.offer(frame) && overflowing.add(node)) {
      loop.execute(() -> overflowed(node));
    }
  }

  private void flush() {
    // A connection that fails here tells the listener, who may send again.
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }

  /** Any thread may call. */
  void noteReach(String node, boolean reached) {
    network.noteReach(node, reached);
  }

  /**
   * A peer dials only when it has no connection, so an older one of ours may be dead at its end. It
   * is left open all the same: after slow handshakes, the peer may be sending on it.
   */
  PeerConnection accept(String node, long revival) {
    network.noteReach(node, true);
    PeerConnection connection = new PeerConnection(this, node, transport.newOutbox(), revival);
    PeerConnection earlier = connections.get(node);
    if (earlier == null || earlier.ageMillis() > CROSSED_DIALS_MILLIS) {
      connections.put(node, connection);
    }
    return connection;
  }

  /** Returns false if nobody listens yet, or the connection is outdated. */
  boolean deliver(PeerConnection connection, byte[] frame) {
    return !isOutdated(connection)
        && !transport.shutsOut(connection.certificate())
        && network.deliver(connection.node(), frame);
  }

  /**
   * A peer that is shut out is still told so. Any other connection to it ends, since nothing would
   * send the frames that it has held back if the key became good again.
   */
  boolean closeIfShutOut(PeerConnection connection) {
    boolean shutOut = !network.isForRejoining() && transport.shutsOut(connection.certificate());
    if (shutOut) {
      loop.execute(connection::close);
    }
    return shutOut;
  }

  private boolean isOutdated(PeerConnection connection) {
    return network.hasLeft(connection.revival()) || !transport.trusts(connection);
  }

  /** The end of one that has been replaced says nothing about the peer. */
  void closed(PeerConnection connection) {
    String node = connection.node();
    if (connections.remove(node, connection)) {
      failed.add(node);
      network.lost(node);
    }
  }

  private void overflowed(String node) {
    overflowing.remove(node);
    network.lost(node);
  }
}
