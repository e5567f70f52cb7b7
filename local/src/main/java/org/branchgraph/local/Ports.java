package org.branchgraph.local;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds room for a cluster whose ports do not matter. {@code BRANCHGRAPH_PORTS=FIRST-LAST} says
 * where to look.
 */
public final class Ports {
  /** Below the range from which Linux numbers outgoing connections. */
  private static final String DEFAULT_RANGE = "10000-19999";

  private static final int TRIES = 100;

  private Ports() {}

  /** Returns a first port from which so many nodes would find theirs free just now. */
  public static int freeFor(int nodes) {
    String range = System.getenv().getOrDefault("BRANCHGRAPH_PORTS", DEFAULT_RANGE);
    checkArgument(range.matches("\\d{1,5}-\\d{1,5}"), "write BRANCHGRAPH_PORTS as FIRST-LAST");
    int lowest = Integer.parseInt(range.substring(0, range.indexOf('-')));
    int highest = Integer.parseInt(range.substring(range.indexOf('-') + 1));
    int span = nodes * ClusterSpec.PORT_STEP;
    return ThreadLocalRandom.current()
        .ints(TRIES, lowest, Math.max(lowest + 1, highest - span))
        .filter(first -> IntStream.range(first, first + span).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("found no free ports; choose some by hand"));
  }

  private static boolean isFree(int port) {
    try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
