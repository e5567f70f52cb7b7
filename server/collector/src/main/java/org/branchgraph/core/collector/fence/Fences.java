package org.branchgraph.core.collector.fence;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.session.Session;

/** The coordinator's side of the fence: it polls every node, once for any number of branches. */
public final class Fences {
  /** A longer pause between polls starts the count of each node's silence anew. */
  public static final long POLL_MILLIS_MAX = 10_000;

  /** A silent node that an operator has retired is given up after this long. */
  private static final long RETIRED_SILENCE_MILLIS = 150_000;

  /** No transaction lasts this long, even with room for clocks that differ. */
  private static final long LIFETIME =
      (Session.TRANSACTION_MILLIS_MAX + RETIRED_SILENCE_MILLIS) * Stamps.MILLISECOND;

  private static final long ANSWER_MILLIS = 1000;
  private static final long NOTICE_MILLIS = 2500;
  private static final long QUIET_COMMITS_PER_SECOND = 500;
  private static final long REPOLL_MILLIS = 50;

  /**
   * What a poll found.
   *
   * @param stamp the fence that it set
   * @param answered those that are best given work come first
   * @param unheardSince nodes that did not answer have no transaction below this stamp
   */
  public record Poll(long stamp, FenceReport report, List<String> answered, long unheardSince) {
    /** No writable transaction of the branch has a snapshot below this, or will have. */
    public long fenced(int branch) {
      return Math.min(unheardSince, report.getWritersOrDefault(branch, stamp));
    }

    public long oldestSnapshot() {
      return Math.min(unheardSince, report.getOldestSnapshot());
    }
  }

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Lane lane;
  private final Batcher<FenceRequest, Poll> polls;
  private final Map<String, Long> heardNanos = new HashMap<>();
  private Deadline unbroken;

  public Fences(Rpc rpc, Catalog catalog, Clock clock) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    lane = rpc.lane();
    polls = new Batcher<>(lane, requests -> poll(together(requests)));
    unbroken = lane.deadline(0);
  }

  public Poll poll() {
    return polls.submit(FenceRequest.getDefaultInstance()).await();
  }

  /**
   * Returns the stamp up to which the branch's flagged entities may go: the given one if no older
   * transaction is open by the deadline, and otherwise no more than {@code overdue}. The nodes have
   * been told so, since one that is cut off later cannot ask for a pardon.
   */
  public long fence(int branch, long stamp, long overdue, Deadline patience) {
    FenceRequest request = FenceRequest.newBuilder().setStamp(stamp).build();
    long fenced = await(branch, request, stamp, patience);
    long going = fenced >= stamp ? fenced : Math.min(fenced, overdue);
    FenceRequest notice = request.toBuilder().putSweeping(branch, going).build();
    // Among hundreds of nodes, one is often late for a single poll.
    return Math.min(going, await(branch, notice, going, lane.deadline(NOTICE_MILLIS)));
  }

  private long await(int branch, FenceRequest request, long wanted, Deadline patience) {
    while (true) {
      long fenced = polls.submit(request).await().fenced(branch);
      if (fenced >= wanted || patience.passed()) {
        return fenced;
      }
      lane.sleep(REPOLL_MILLIS);
    }
  }

  private static FenceRequest together(List<FenceRequest> requests) {
    Map<Integer, Long> sweeping = new TreeMap<>();
    long stamp = 0;
    for (FenceRequest request : requests) {
      request.getSweepingMap().forEach((branch, going) -> sweeping.merge(branch, going, Math::max));
      stamp = Math.max(stamp, request.getStamp());
    }
    return FenceRequest.newBuilder().setStamp(stamp).putAllSweeping(sweeping).build();
  }

  private Poll poll(FenceRequest request) {
    if (unbroken.passed()) {
      // Another coordinator may have heard them meanwhile.
      heardNanos.clear();
    }
    unbroken = lane.deadline(2 * POLL_MILLIS_MAX);
    long began = lane.nanos();
    long oldestPossible = Ages.now(catalog, clock).ago(LIFETIME);
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    boolean current = lane.spawn(() -> catalog.refresh(deadline)).settle() == null;
    Map<String, Promise<FenceReport>> asked = new TreeMap<>();
    for (String node : nodesWithClients()) {
      asked.put(node, ask(node, request));
    }
    Map<String, Long> commitRates = new HashMap<>();
    List<FenceReport> reports = new ArrayList<>();
    // An old copy of the catalog may lack a node that has joined, or come back.
    long unheardSince = current ? Long.MAX_VALUE : oldestPossible;
    for (Map.Entry<String, Promise<FenceReport>> each : asked.entrySet()) {
      if (each.getValue().settle() == null) {
        heardNanos.put(each.getKey(), began);
        commitRates.put(each.getKey(), each.getValue().await().getCommitsPerSecond());
        reports.add(each.getValue().await());
      } else {
        // A node that is cut off cannot be told from a dead one, and its clients may still read.
        NodeRow row = catalog.view().get(CatalogTable.NODES, each.getKey());
        boolean givenUp =
            silentMillis(each.getKey(), began) > RETIRED_SILENCE_MILLIS
                && (row == null || row.getRetiring());
        unheardSince = givenUp ? unheardSince : oldestPossible;
      }
    }
    heardNanos.keySet().retainAll(asked.keySet());
    long mean = (long) commitRates.values().stream().mapToLong(Long::longValue).average().orElse(0);
    return new Poll(
        request.getStamp(), combine(reports), quietFirst(commitRates, mean), unheardSince);
  }

  /**
   * The order is otherwise the same in every pass, since a node that is given work connects to most
   * others. Those that serve their copysets' pooled reads come late.
   */
  private static List<String> quietFirst(Map<String, Long> commitRates, long mean) {
    long busy = Math.max(mean, QUIET_COMMITS_PER_SECOND);
    return commitRates.entrySet().stream()
        .sorted(
            Comparator.comparing((Map.Entry<String, Long> node) -> node.getValue() > busy)
                .thenComparing(Map.Entry::getKey, Router.POOLING_ORDER.reversed()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A node that joins or comes back says so first, and then begins no transaction in the past. */
  private Collection<String> nodesWithClients() {
    CatalogView view = catalog.view();
    return Maps.filterValues(
            view.rows(CatalogTable.NODES, ""),
            node -> !node.getStopped() && !LeaseStops.isGivenUp(view, node.getAddress()))
        .keySet();
  }

  private long silentMillis(String node, long nanos) {
    return (nanos - heardNanos.computeIfAbsent(node, unused -> nanos)) / 1_000_000;
  }

  private Promise<FenceReport> ask(String node, FenceRequest request) {
    return rpc.call(node, CONTROL_SLOT, Gatekeeper.FENCE, request, lane.deadline(ANSWER_MILLIS));
  }

  static FenceReport combine(List<FenceReport> reports) {
    Map<Integer, Long> writers = new TreeMap<>();
    Map<Integer, Long> decided = new TreeMap<>();
    long oldest = Long.MAX_VALUE;
    for (FenceReport report : reports) {
      report.getWritersMap().forEach((branch, stamp) -> writers.merge(branch, stamp, Math::min));
      // What any one replica has seen decided is decided.
      report.getDecidedMap().forEach((shard, stamp) -> decided.merge(shard, stamp, Math::max));
      oldest = Math.min(oldest, report.getOldestSnapshot());
    }
    return FenceReport.newBuilder()
        .putAllWriters(writers)
        .putAllDecided(decided)
        .setOldestSnapshot(oldest)
        .build();
  }
}
