package org.branchgraph.client;

import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * One client's share of the process's I/O threads. Each further thread makes all of them wake more
 * often for less work, so all clients have the same few, which end with the last client.
 */
final class Loops {
  private static final List<Loop> SHARED = new ArrayList<>();
  private static int users;
  private static int taken;

  private final int wanted;
  private final List<Loop> own = new ArrayList<>();
  private int connections;
  private boolean closed;

  /** For a client that has use for at most so many. */
  Loops(int wanted) {
    this.wanted = wanted;
  }

  /** The loop for a new connection. */
  Loop next() {
    int cores = Runtime.getRuntime().availableProcessors();
    int most = (cores + 1) / 2;
    synchronized (SHARED) {
      if (closed) {
        throw Nodes.closedError();
      }
      int index = connections++ % Math.min(most, wanted);
      if (index >= own.size()) {
        users += own.isEmpty() ? 1 : 0;
        own.add(take(most, cores));
      }
      return own.get(Math.min(index, own.size() - 1));
    }
  }

  /** In turn, so that clients with one connection spread out, but none that it has already. */
  private Loop take(int most, int cores) {
    while (true) {
      int index = Math.floorMod(taken++, most);
      if (index >= SHARED.size()) {
        SHARED.add(new Loop(new DefaultThreadFactory(Nodes.THREADS, true), cores));
        return SHARED.get(SHARED.size() - 1);
      } else if (!own.contains(SHARED.get(index))) {
        return SHARED.get(index);
      }
    }
  }

  void close() {
    synchronized (SHARED) {
      if (!closed && !own.isEmpty() && --users == 0) {
        SHARED.forEach(Loop::close);
        SHARED.clear();
      }
      closed = true;
    }
  }
}
