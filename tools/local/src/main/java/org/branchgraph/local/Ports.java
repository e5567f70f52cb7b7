package org.branchgraph.local;

import static com.google.common.base.Preconditions.checkArgument;
import static org.branchgraph.local.ClusterSpec.PORT_STEP;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds room for a cluster whose ports do not matter. {@code BRANCHGRAPH_PORTS=FIRST-LAST} says
 * where to look.
 */
public final class Ports {
  /** Below the range from which Linux numbers outgoing connections. */
  private static final String DEFAULT_RANGE = "10000-19999";

  private static final int TRIES = 100;

  /** The last of each node's ports, which it does not use. While that is open, all are taken. */
  private static final Map<Integer, ServerSocket> RESERVATIONS = new HashMap<>();

  private Ports() {}

  /**
   * Returns a first port from which so many nodes find theirs free. Until they are released or this
   * process ends, no other call gets them, in any process, even while the nodes are down.
   */
  public static synchronized int freeFor(int nodes) {
    String range = System.getenv().getOrDefault("BRANCHGRAPH_PORTS", DEFAULT_RANGE);
    checkArgument(range.matches("\\d{1,5}-\\d{1,5}"), "write BRANCHGRAPH_PORTS as FIRST-LAST");
    int lowest = Math.ceilDiv(Integer.parseInt(range.substring(0, range.indexOf('-'))), PORT_STEP);
    int highest = (Integer.parseInt(range.substring(range.indexOf('-') + 1)) + 1) / PORT_STEP;
    return ThreadLocalRandom.current()
        .ints(TRIES, lowest, Math.max(lowest, highest - nodes) + 1)
        .map(step -> step * PORT_STEP)
        .filter(first -> reserve(first, nodes))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("found no free ports; choose some by hand"));
  }

  /** Does nothing if they were not reserved. */
  public static synchronized void release(int first, int nodes) {
    for (int node = 0; node < nodes; node++) {
      ServerSocket reservation = RESERVATIONS.remove(first + node * PORT_STEP);
      try {
        if (reservation != null) {
          reservation.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** As {@link #freeFor}, for these very ports. Returns false if any is taken. */
  public static synchronized boolean reserve(int first, int nodes) {
    int reserved = 0;
    try {
      for (; reserved < nodes; reserved++) {
        int base = first + reserved * PORT_STEP;
        RESERVATIONS.put(base, listen(base + PORT_STEP - 1));
      }
      // Only now, since a probe of another process's port could keep its node from starting.
      for (int port = first; port < first + nodes * PORT_STEP; port++) {
        if (port % PORT_STEP != PORT_STEP - 1) {
          listen(port).close();
        }
      }
      return true;
    } catch (IOException taken) {
      release(first, reserved);
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
