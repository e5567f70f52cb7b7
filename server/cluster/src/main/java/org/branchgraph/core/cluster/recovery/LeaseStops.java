package org.branchgraph.core.cluster.recovery;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.CommitLease;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.runtime.TimeLimits;
import org.jspecify.annotations.Nullable;

/**
 * Works out how long nodes that were named as lost may still hold a {@link CommitLease}. It lives
 * on the control lane.
 *
 * <p>A row in the catalog stops the renewal. Each absent node gets one, so its lease has usually
 * run out before an operator comes. A node that reaches the catalog again removes its row, and a
 * revival that was waiting for it then begins anew.
 *
 * <p>A node whose row stays is given up, so that collection goes on without it. See
 * journal/design/dead-nodes.md.
 */
public final class LeaseStops {
  /** By peer address. */
  public static final CatalogTable<LeaseStop> TABLE =
      new CatalogTable<>("lease-stop", LeaseStop.parser());

  private static final long WAIT_MILLIS = TimeLimits.MILLIS.leaseWait();

  private static final long GIVE_UP_RETIRING_MILLIS = TimeLimits.MILLIS.giveUpRetiring();

  private static final long GIVE_UP_MILLIS_MIN = TimeLimits.MILLIS.giveUpMin();

  private static final long GIVE_UP_MILLIS_MAX = TimeLimits.MILLIS.giveUpMax();

  /** The nodes' readings of the cluster's clock differ by less. */
  private static final long CLOCK_MARGIN = 5 * Stamps.SECOND;

  private static final long PERIOD_MILLIS = 10_000;
  private static final long PROBE_MILLIS = 1000;

  private final Lane lane;
  private final Network network;
  private final Catalog catalog;
  private final Clock clock;

  /** When this node first planned to revive the catalog, since it last heard that. */
  private @Nullable Long catalogGivenUpNanos;

  public LeaseStops(NodeParts parts) {
    lane = parts.rpc().lane();
    network = parts.rejoinNetwork();
    catalog = parts.catalog().on(lane);
    clock = parts.clock();
  }

  public void register(Duties duties) {
    duties.every(PERIOD_MILLIS, () -> stop(absentNodes(), lane.deadline(PERIOD_MILLIS)));
    duties.every(PERIOD_MILLIS, this::giveUpAbsent);
  }

  /** Whether the collector may pass the node over. The view must be a current one. */
  public static boolean isFenced(CatalogView view, String node) {
    return view.get(TABLE, node) instanceof LeaseStop stop && stop.getFenced();
  }

  public static boolean isGivenUp(CatalogView view, String node) {
    return view.get(TABLE, node) instanceof LeaseStop stop && stop.getGivenUp();
  }

  /** Whether a revival may pass over the node's lease from then. The view may be of any age. */
  public static boolean hasStopped(CatalogView view, String node, long began) {
    return view.get(TABLE, node) instanceof LeaseStop stop
        && (stop.getStamp() == 0 || began < stop.getStamp() + CLOCK_MARGIN);
  }

  /** A node of an earlier release would remove its row, and keep its transactions. */
  private void giveUpAbsent() {
    CatalogView view = catalog.view();
    List<String> due =
        absentNodes().stream()
            .filter(
                node -> !isGivenUp(view, node) && ageMillis(view, node) >= GIVE_UP_RETIRING_MILLIS)
            .toList();
    if (due.isEmpty() || !ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)) {
      return;
    }
    Set<String> silent = without(due, network::probe);
    for (String node : due) {
      if (ageMillis(view, node) >= patienceMillis(NodeRoster.row(view, node), silent.contains(node))
          && view.get(TABLE, node) instanceof LeaseStop stop) {
        catalog.change(
            lane.deadline(PERIOD_MILLIS),
            update -> {
              if (update.get(TABLE, node) instanceof LeaseStop now && now.equals(stop)) {
                update.put(TABLE, node, stop.toBuilder().setGivenUp(true).build());
              }
            });
      }
    }
  }

  /** Only a guess at whether the node's clients will be back. The fence makes any wait safe. */
  private static long patienceMillis(NodeRow node, boolean silent) {
    if (node.getRetiring()) {
      return GIVE_UP_RETIRING_MILLIS;
    }
    return silent ? GIVE_UP_MILLIS_MAX : GIVE_UP_MILLIS_MIN;
  }

  private List<String> absentNodes() {
    return NodeRoster.all(catalog.view()).stream()
        .filter(NodeRow::getAbsent)
        .map(NodeRow::getAddress)
        .toList();
  }

  void stop(Collection<String> nodes, Deadline deadline) {
    if (!areInForce() || nodes.stream().allMatch(node -> isStamped(catalog.view(), node))) {
      return;
    }
    catalog.change(
        deadline,
        update ->
            nodes.stream()
                .filter(node -> update.get(TABLE, node) == null)
                .forEach(node -> update.put(TABLE, node, LeaseStop.getDefaultInstance())));
    // The clock may be waiting for those very nodes, and ones that are not running need no stamp.
    if (clock.isAgreed()) {
      stamp(nodes, deadline);
    }
  }

  /** In a second change, since the first may take effect at any later time. */
  private void stamp(Collection<String> nodes, Deadline deadline) {
    catalog.change(
        deadline,
        update -> {
          LeaseStop.Builder now = LeaseStop.newBuilder().setEra(clock.era()).setStamp(clock.now());
          nodes.stream()
              .filter(node -> update.get(TABLE, node) != null && !isStamped(update, node))
              .forEach(
                  node -> {
                    now.setGivenUp(isGivenUp(update, node)).setFenced(isFenced(update, node));
                    update.put(TABLE, node, now.build());
                  });
        });
  }

  /** Holds only while their rows stay {@linkplain #requireUnchanged as they are} in that view. */
  long millisLeft(CatalogView view, Collection<String> nodes) {
    List<String> leased = nodes.stream().filter(node -> millisLeft(view, node) > 0).toList();
    return mayRun(leased).stream().mapToLong(node -> millisLeft(view, node)).max().orElse(0);
  }

  private long millisLeft(CatalogView view, String node) {
    return Math.max(0, WAIT_MILLIS - ageMillis(view, node));
  }

  private long ageMillis(CatalogView view, String node) {
    return isStamped(view, node) && view.get(TABLE, node) instanceof LeaseStop stop
        ? (clock.now() - stop.getStamp()) / Stamps.MILLISECOND
        : 0;
  }

  void requireUnchanged(Catalog.Update update, CatalogView view, Collection<String> nodes) {
    for (String node : areInForce() ? nodes : List.<String>of()) {
      if (!(view.get(TABLE, node) instanceof LeaseStop stop
          && update.get(TABLE, node) instanceof LeaseStop now
          && now.getEra() == stop.getEra()
          && now.getStamp() == stop.getStamp())) {
        throw UNAVAILABLE.because(node + " has reached the catalog meanwhile; try again");
      }
    }
  }

  /**
   * For a catalog that is lost too, and may have answered those nodes until a moment ago. If its
   * majority may be running, no wait ends the leases of those members: they renew them themselves.
   */
  long millisLeftWithoutCatalog(Collection<String> nodes, List<String> lostMembers, int members) {
    if (catalogGivenUpNanos == null || catalog.ageMillis() < millisSince(catalogGivenUpNanos)) {
      catalogGivenUpNanos = lane.nanos();
    }
    long left = WAIT_MILLIS - millisSince(catalogGivenUpNanos);
    Set<String> running = mayRun(Stream.concat(nodes.stream(), lostMembers.stream()).toList());
    if (2 * lostMembers.stream().filter(running::contains).count() > members) {
      lostMembers.forEach(running::remove);
    }
    return nodes.stream().anyMatch(running::contains) ? Math.max(0, left) : 0;
  }

  private long millisSince(long nanos) {
    return (lane.nanos() - nanos) / 1_000_000;
  }

  /** Those whose leases can end, unless this very machine shows that they have no process. */
  private Set<String> mayRun(List<String> nodes) {
    return without(areInForce() ? nodes : List.of(), network::proveGone);
  }

  /** The nodes for which the test does not run its task in time. */
  private Set<String> without(List<String> nodes, BiConsumer<String, Runnable> test) {
    Deadline deadline = lane.deadline(PROBE_MILLIS);
    Map<String, Promise<Done>> findings = new TreeMap<>();
    nodes.forEach(node -> findings.put(node, new Promise<>()));
    findings.forEach(
        (node, found) -> test.accept(node, () -> lane.execute(() -> found.complete(DONE))));
    Set<String> left = new HashSet<>();
    findings.forEach(
        (node, found) -> {
          if (!found.endsBy(deadline)) {
            left.add(node);
          }
        });
    return left;
  }

  private boolean isStamped(CatalogView view, String node) {
    return clock.isAgreed()
        && view.get(TABLE, node) instanceof LeaseStop stop
        && stop.getEra() == clock.era();
  }

  /** A node of an earlier release commits without a lease. */
  private boolean areInForce() {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, catalog.view());
  }
}
