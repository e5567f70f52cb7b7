package org.branchgraph.server.bolt;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.transaction.session.Referrals;
import org.branchgraph.core.transaction.session.Surroundings;
import org.branchgraph.server.Address;

/**
 * Steers the driver of one connection to the nodes that can serve it.
 *
 * <p>A node that lacks shards of a branch cannot tell whether a driver reaches them. So it hands
 * out a <i>search</i>: a table with only nodes beyond the cut. A driver asks for another before it
 * expires only if it has lost them all, and its machine may then read stale snapshots here for a
 * while. That holds only if nothing else takes a node out of a table. So just this class gives the
 * error that does, and only if the node is stopping or the work needs another side of a cut.
 *
 * <p>A node that hears the catalog, and lacks only some shards of a branch, can still serve much.
 * It keeps the driver to itself until it has had to refuse it.
 */
final class Routing {
  private static final Duration USUAL_TABLE = Duration.ofSeconds(5);

  /** It may soon have to make way for a search, and a driver retries for only 30 s. */
  private static final Duration TABLE_IN_A_CUT = Duration.ofSeconds(1);

  private static final Duration SEARCH_MIN = Duration.ofMinutes(5);

  /** Twice the time for which a driver waits for a connection. */
  private static final Duration SEARCH_PER_NODE = Duration.ofMinutes(1);

  /** By then a driver has left the usual table, in which each node is a router too. */
  private static final Duration TABLE_REPLACED = USUAL_TABLE.plusSeconds(1);

  /** A snapshot can be stale for so long before the node knows why. */
  private static final Duration CUT_NOTICED = Duration.ofSeconds(10);

  private static final String NOT_FRESH =
      "this node is cut off, and others may have a fresher snapshot";

  /** It sends reads to these nodes, and perhaps writes. */
  private record Search(List<String> nodes, boolean ofWrites, Stopwatch age) {
    Duration life() {
      return Comparators.max(SEARCH_MIN, SEARCH_PER_NODE.multipliedBy(nodes.size()));
    }
  }

  private final String self;
  private final InetAddress machine;

  private final DriverSearches all;

  /** For each database, the search that was the last sign of the driver on this connection. */
  private final Map<String, Search> searches = new HashMap<>();

  private final Stopwatch connected;

  /** Runs while the weak snapshots of this connection are stale. */
  private final Stopwatch stale;

  private boolean driverRoutes;
  private boolean readsWeakly;

  Routing(Address self, InetAddress machine, DriverSearches all) {
    this.self = self.forClients();
    this.machine = machine;
    this.all = all;
    connected = Stopwatch.createStarted(all.ticker);
    stale = Stopwatch.createUnstarted(all.ticker);
  }

  void noteHello(Map<?, ?> extra) {
    driverRoutes = BoltRequest.option(extra, "routing", Map.class).isPresent();
  }

  Map<String, ?> table(Terms terms, Surroundings around, List<String> answering) {
    // The Python driver picks its router by chance, and would drift round a large cluster.
    boolean wholeSide = around.reached().size() < Referrals.NODES_NAMED;
    return table(terms, around, answering, wholeSide ? answering : List.of());
  }

  /** For a database that is no branch, so that one node is as good as another. */
  Map<String, ?> tableOfAll(String database, List<String> answering) {
    List<String> nodes = joined(answering, List.of(self));
    return table(database, USUAL_TABLE, nodes, nodes, nodes);
  }

  /** A driver asks for this one for each session, whatever table it has. */
  Map<String, ?> tableOfDefault(Terms terms, Surroundings around, List<String> answering) {
    searches.remove(terms.database());
    return table(terms, around, answering, List.of());
  }

  private Map<String, ?> table(
      Terms terms, Surroundings around, List<String> answering, List<String> spareRouters) {
    String database = terms.database();
    searches.values().removeIf(search -> search.age().elapsed().compareTo(search.life()) >= 0);
    Search usedUp = searches.remove(database);
    List<String> here = List.of(self);
    if (!around.unreached().isEmpty() && all.handedOver.contains(seeker(terms, around))) {
      List<String> anywhere = joined(around.unreached(), here);
      return table(database, TABLE_IN_A_CUT, anywhere, anywhere, anywhere);
    }
    List<String> others = others(around);
    if (others.isEmpty() || (isLeaving(around) && !around.cutOff())) {
      List<String> nodes = isLeaving(around) ? answering : joined(answering, here);
      return table(database, USUAL_TABLE, nodes, nodes, nodes);
    }
    DriverSearches.Seeker seeker = seeker(terms, around);
    DriverSearches.Refusals refusals = all.refusalsOf(seeker);
    boolean sendsAll = isBetterServedBeyond(terms, around);
    boolean sendsWrites = sendsAll || (refusals != null && refusals.ofWrites());
    // A search that left the writes here may have ended because this node refused them.
    if (usedUp != null && (usedUp.ofWrites() || !sendsWrites)) {
      all.noteLost(seeker, usedUp.nodes(), usedUp.age().elapsed());
    }
    List<String> routers = joined(here, spareRouters);
    List<String> untried = all.untried(seeker, others);
    if (untried.isEmpty()) {
      // The others may have refused a read that needs this side, and still take most writes.
      boolean split = sendsAll && around.cut().leavesShards();
      return table(database, USUAL_TABLE, routers, here, split ? joined(others, here) : here);
    } else if (!sendsAll && (refusals == null || !readsWeakly)) {
      return table(database, TABLE_IN_A_CUT, routers, here, here);
    }
    Search search = new Search(untried, sendsWrites, Stopwatch.createStarted(all.ticker));
    searches.put(database, search);
    // The driver's clock may be the faster one.
    Duration life = search.life().plus(USUAL_TABLE);
    return table(database, life, routers, untried, sendsWrites ? untried : here);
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

  void requireMayBegin(Surroundings around) {
    if (driverRoutes && isLeaving(around)) {
      throw new BoltFailure(BoltFailure.USE_ANOTHER_NODE, "this node is stopping; use another");
    }
  }

  /** A driver that brings work which its search sends elsewhere has got another table since. */
  void noteBegin(Terms terms) {
    readsWeakly |= terms.isWeak();
    searches.computeIfPresent(
        terms.database(), (_, search) -> terms.readOnly() || search.ofWrites() ? null : search);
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
  BoltFailure refuseUnconfirmed(Terms terms, Surroundings around) {
    String message = "this node is cut off, and the name may have passed to another branch";
    return isBetterServedBeyond(terms, around)
        ? refuse(terms, around, message)
        : new BoltFailure(BoltFailure.CUT_OFF, message);
  }

  /** Ends the wait of a strong transaction that would most likely use up its time here. */
  void requireWorthWaiting(Terms terms, Surroundings around) {
    if (isBetterServedBeyond(terms, around)) {
      throw refuse(terms, around, "this node is cut off; use another");
    }
  }

  /** Whether the driver has nodes to try that this one cannot reach. */
  boolean hasUntriedNodes(Terms terms, Surroundings around) {
    return driverRoutes && !all.untried(seeker(terms, around), others(around)).isEmpty();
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
      throw new BoltFailure(BoltFailure.CUT_OFF, NOT_FRESH);
    }
  }

  boolean driverRoutes() {
    return driverRoutes;
  }

  /**
   * For a read of which this side has no replica. Only a node of the other side can count the
   * driver as having lost this one, and then serve it an old snapshot. So those become its routers.
   */
  BoltFailure handOver(Terms terms, Surroundings around) {
    all.handedOver.add(seeker(terms, around));
    return new BoltFailure(
        BoltFailure.USE_ANOTHER_NODE, "this node is cut off from all copies of that; use another");
  }

  BoltFailure sendOn(Terms terms, Surroundings around) {
    return refuse(terms, around, NOT_FRESH);
  }

  /** A driver that still comes was sent by another node, and must cross this one off its table. */
  private BoltFailure refuse(Terms terms, Surroundings around, String message) {
    if (!hasUntriedNodes(terms, around)) {
      return new BoltFailure(BoltFailure.CUT_OFF, message);
    }
    Duration refused = all.noteRefusal(seeker(terms, around), !terms.readOnly());
    boolean stillComes =
        Comparators.min(refused, connected.elapsed()).compareTo(TABLE_REPLACED) >= 0;
    return new BoltFailure(
        stillComes ? BoltFailure.USE_ANOTHER_NODE : BoltFailure.CUT_OFF, message);
  }

  /** This side has none of the branch's shards, or lacks both some of them and the catalog. */
  private static boolean isBetterServedBeyond(Terms terms, Surroundings around) {
    boolean lacksShards = !around.cut().beyond().isEmpty();
    boolean ofThePast = terms.begin().getAt() != 0;
    return around.cutOff()
        ? lacksShards || ofThePast || (terms.branch().getMirror() && !around.unreached().isEmpty())
        : lacksShards && !around.cut().leavesShards() && !ofThePast;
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
