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
 *
 * <p>A node that hears the catalog, and lacks only some shards of a branch, can still serve much.
 * It keeps the driver to itself, and sends it to their replicas once it has had to refuse it.
 */
final class Routing {
  private static final Duration USUAL_TABLE = Duration.ofSeconds(5);

  /** Long enough for a driver to wait in vain for eight nodes. */
  private static final Duration TABLE_OF_OTHERS = Duration.ofMinutes(5);

  /** By then a driver has left the usual table, in which each node is a router too. */
  private static final Duration TABLE_REPLACED = USUAL_TABLE.plusSeconds(1);

  /** A snapshot can be stale for so long before the node knows why. */
  private static final Duration CUT_NOTICED = Duration.ofSeconds(10);

  private final String self;
  private final InetAddress machine;

  private final DriverSearches all;

  /** The databases for which the driver was last sent to the others. */
  private final Map<String, Stopwatch> searches = new HashMap<>();

  /** Runs while the weak snapshots of this connection are stale. */
  private final Stopwatch stale = Stopwatch.createUnstarted();

  private boolean driverRoutes;

  Routing(Address self, InetAddress machine, DriverSearches all) {
    this.self = self.forClients();
    this.machine = machine;
    this.all = all;
  }

  void noteHello(Map<?, ?> extra) {
    driverRoutes = BoltRequest.option(extra, "routing", Map.class).isPresent();
  }

  Map<String, ?> table(Terms terms, Surroundings around, List<String> answering) {
    String database = terms.database();
    searches.values().removeIf(search -> search.elapsed().compareTo(TABLE_OF_OTHERS) >= 0);
    Stopwatch search = searches.remove(database);
    List<String> here = List.of(self);
    List<String> side = joined(here, answering);
    List<String> others = others(around);
    if (others.isEmpty() || (isLeaving(around) && !around.cutOff())) {
      List<String> nodes = isLeaving(around) ? answering : joined(answering, here);
      return table(database, USUAL_TABLE, nodes, nodes, nodes);
    }
    DriverSearches.Seeker seeker = seeker(terms, around);
    if (search != null) {
      all.strand(seeker, search.elapsed());
    }
    DriverSearches.Refusals refusals = all.refusalsOf(seeker);
    if (around.cutOff() && all.isStranded(seeker)) {
      return table(database, USUAL_TABLE, here, here, joined(others, here));
    } else if (around.cutOff()) {
      return startSearch(database, here, others, others);
    } else if (refusals == null) {
      return table(database, USUAL_TABLE, side, here, here);
    }
    return startSearch(
        database, side, refusals.ofReads() ? others : here, refusals.ofWrites() ? others : here);
  }

  private Map<String, ?> startSearch(
      String database, List<String> routers, List<String> readers, List<String> writers) {
    searches.put(database, Stopwatch.createStarted());
    return table(database, TABLE_OF_OTHERS, routers, readers, writers);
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

  /** The error keeps this node in the driver's table, since only it knows of the interruption. */
  BoltFailure interrupt(Terms terms, int firstQueryHash) {
    all.interrupted.add(work(terms, firstQueryHash));
    return new BoltFailure(
        BoltFailure.CUT_OFF, "the snapshot is too new for a shard that is cut off; try again");
  }

  /** True once for each interruption. */
  boolean takeInterruption(Terms terms, int firstQueryHash) {
    return all.interrupted.remove(work(terms, firstQueryHash));
  }

  private DriverSearches.Work work(Terms terms, int firstQueryHash) {
    return new DriverSearches.Work(machine, terms.branch().getId(), firstQueryHash);
  }

  void noteFreshRead() {
    stale.reset();
  }

  /** Only the catalog knows whose name it is. */
  static BoltFailure refuseUnconfirmed(Surroundings around) {
    // No other node could serve it either, and the driver's weak reads need this one.
    boolean holdsBranch = !others(around).isEmpty() && around.cut().beyond().isEmpty();
    return new BoltFailure(
        holdsBranch ? BoltFailure.CUT_OFF : BoltFailure.UNAVAILABLE,
        "this node is cut off, and the name may have passed to another branch");
  }

  /** Whether the driver has nodes to try that this one cannot reach. */
  boolean hasUntriedNodes(Terms terms, Surroundings around) {
    return driverRoutes && !others(around).isEmpty() && !all.isStranded(seeker(terms, around));
  }

  void requireMayReadStale(Terms terms, Surroundings around) {
    if (!stale.isRunning()) {
      stale.start();
    }
    if (hasUntriedNodes(terms, around)) {
      throw sendOn(terms, around);
    } else if (driverRoutes
        && others(around).isEmpty()
        && stale.elapsed().compareTo(CUT_NOTICED) < 0) {
      throw notFresh(BoltFailure.CUT_OFF);
    }
  }

  /** A driver that still comes was sent by another node, and must cross this one off its table. */
  BoltFailure sendOn(Terms terms, Surroundings around) {
    Duration refused = all.noteRefusal(seeker(terms, around), terms.readOnly()).age();
    return notFresh(
        refused.compareTo(TABLE_REPLACED) < 0 ? BoltFailure.CUT_OFF : BoltFailure.UNAVAILABLE);
  }

  private static BoltFailure notFresh(String code) {
    return new BoltFailure(code, "this node is cut off, and others may have a fresher snapshot");
  }

  private static boolean isLeaving(Surroundings around) {
    return around.draining() && !around.reached().isEmpty();
  }

  /** The nodes out of reach that may have a fresher snapshot. */
  private static List<String> others(Surroundings around) {
    return around.cutOff() ? around.unreached() : around.cut().beyond();
  }

  /** The others may have failed a driver just because this side holds some of the branch. */
  private DriverSearches.Seeker seeker(Terms terms, Surroundings around) {
    boolean alike = around.cutOff() && !around.cut().leavesShards();
    return new DriverSearches.Seeker(machine, alike ? 0 : terms.branch().getId());
  }
}
