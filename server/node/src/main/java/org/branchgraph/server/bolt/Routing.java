package org.branchgraph.server.bolt;

import com.google.common.base.Stopwatch;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.transaction.session.Surroundings;
import org.branchgraph.server.Address;

/**
 * Steers the driver of one connection to the nodes that can serve it.
 *
 * <p>A node that is cut off cannot tell whether a driver reaches the others. So it lists only them,
 * and itself as the last place to ask. A driver that comes back early has tried them all, and its
 * machine is then <i>stranded</i>: for a while it may read stale snapshots here.
 */
final class Routing {
  private static final Duration USUAL_TABLE = Duration.ofSeconds(5);

  /** Long enough for a driver to wait in vain for eight nodes. */
  private static final Duration TABLE_OF_OTHERS = Duration.ofMinutes(5);

  private static final Duration STRANDED_MIN = Duration.ofMinutes(1);

  /** A driver spends at most one part in so many of its time on trying the others. */
  private static final int STRANDED_PER_SEARCH = 10;

  /** A snapshot can be stale for so long before the node knows why. */
  private static final Duration CUT_NOTICED = Duration.ofSeconds(10);

  private final String self;
  private final InetAddress machine;

  /** Shared by all connections: until which {@link System#nanoTime} each machine is stranded. */
  private final Map<InetAddress, Long> stranded;

  /** The databases for which the driver was last sent to the others. */
  private final Map<String, Stopwatch> searches = new HashMap<>();

  /** Runs while the weak snapshots of this connection are stale. */
  private final Stopwatch stale = Stopwatch.createUnstarted();

  private boolean driverRoutes;

  Routing(Address self, InetAddress machine, Map<InetAddress, Long> stranded) {
    this.self = self.forClients();
    this.machine = machine;
    this.stranded = stranded;
  }

  void noteHello(Map<?, ?> extra) {
    driverRoutes = BoltRequest.option(extra, "routing", Map.class).isPresent();
  }

  Map<String, ?> table(String database, Surroundings around) {
    searches.values().removeIf(search -> search.elapsed().compareTo(TABLE_OF_OTHERS) >= 0);
    stranded.values().removeIf(until -> until - System.nanoTime() < 0);
    Stopwatch search = searches.remove(database);
    List<String> here = List.of(self);
    if (!isParted(around)) {
      List<String> all = isLeaving(around) ? around.reached() : joined(around.reached(), here);
      return table(database, USUAL_TABLE, all, all, all);
    } else if (search != null) {
      long nanos =
          Math.max(STRANDED_MIN.toNanos(), STRANDED_PER_SEARCH * search.elapsed().toNanos());
      stranded.put(machine, System.nanoTime() + nanos);
    }
    if (isStranded()) {
      return table(database, USUAL_TABLE, here, here, joined(around.unreached(), here));
    }
    searches.put(database, Stopwatch.createStarted());
    return table(database, TABLE_OF_OTHERS, here, around.unreached(), around.unreached());
  }

  private static Map<String, ?> table(
      String database,
      Duration life,
      List<String> routers,
      List<String> readers,
      List<String> writers) {
    List<Map<String, ?>> servers =
        List.of(role("ROUTE", routers), role("READ", readers), role("WRITE", writers));
    return Map.of("ttl", life.toSeconds(), "db", database, "servers", servers);
  }

  private static Map<String, ?> role(String role, List<String> nodes) {
    return Map.of(
        "role",
        role,
        "addresses",
        nodes.stream().map(node -> Address.parse(node).forBolt()).toList());
  }

  private static List<String> joined(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }

  /** Drivers take a node out of their tables for this error. */
  void requireMayBegin(Surroundings around) {
    if (driverRoutes && isLeaving(around)) {
      throw new BoltFailure(BoltFailure.UNAVAILABLE, "this node is stopping; use another");
    }
  }

  void noteFreshRead() {
    stale.reset();
  }

  void requireMayReadStale(Surroundings around) {
    if (!stale.isRunning()) {
      stale.start();
    }
    boolean mayBeParted = isParted(around) || stale.elapsed().compareTo(CUT_NOTICED) < 0;
    if (driverRoutes && mayBeParted && !isStranded()) {
      throw new BoltFailure(
          BoltFailure.CUT_OFF, "this node is cut off, and others may have a fresher snapshot");
    }
  }

  private static boolean isLeaving(Surroundings around) {
    return around.draining() && !around.reached().isEmpty();
  }

  private static boolean isParted(Surroundings around) {
    return around.cutOff() && !around.unreached().isEmpty();
  }

  private boolean isStranded() {
    return stranded.get(machine) instanceof Long until && until - System.nanoTime() > 0;
  }
}
