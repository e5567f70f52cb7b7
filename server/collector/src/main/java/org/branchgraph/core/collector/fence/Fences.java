package org.branchgraph.core.collector.fence;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.session.Session;

/** The coordinator's side of the fence: it polls every node, once for any number of branches. */
public final class Fences {
  private static final long CLOCK_MARGIN_MILLIS = 150_000;

  /** No transaction lasts this long, even with room for clocks that differ. */
  private static final long LIFETIME =
      (Session.TRANSACTION_MILLIS_MAX + CLOCK_MARGIN_MILLIS) * Stamps.MILLISECOND;

  private static final long ANSWER_MILLIS = 1000;
  private static final long NOTICE_MILLIS = 2500;
  private static final long REPOLL_MILLIS = 50;

  /**
   * What a poll found.
   *
   * @param answered those that are best given work come first
   * @param servingMany those of them whose pauses many clients would feel
   * @param unheardSince nodes that did not answer have no transaction below this stamp
   */
  public record Poll(
      FenceReport report, List<String> answered, Set<String> servingMany, long unheardSince) {
    public long oldestSnapshot() {
      return Math.min(unheardSince, report.getOldestSnapshot());
    }
  }

  /**
   * @param settled the nodes that need not be asked again
   */
  private record Question(FenceRequest request, Set<String> settled) {}

  /**
   * @param stamp the fence that they set
   * @param awaited all nodes that may have transactions, unless the catalog was not {@code current}
   * @param oldestPossible no node has a transaction below this stamp
   */
  private record Answers(
      long stamp,
      Map<String, FenceReport> reports,
      List<String> awaited,
      boolean current,
      long oldestPossible) {}

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Lane lane;
  private final Batcher<Question, Answers> polls;

  public Fences(Rpc rpc, Catalog catalog, Clock clock) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    lane = rpc.lane();
    polls = new Batcher<>(lane, questions -> ask(together(questions)));
  }

  public Poll poll() {
    Answers answers =
        polls.submit(new Question(FenceRequest.getDefaultInstance(), Set.of())).await();
    Map<String, FenceReport> reports = answers.reports();
    boolean heardAll = answers.current() && reports.keySet().containsAll(answers.awaited());
    return new Poll(
        combine(List.copyOf(reports.values())),
        quietFirst(reports),
        Maps.filterValues(reports, FenceReport::getServesMany).keySet(),
        heardAll ? Long.MAX_VALUE : answers.oldestPossible());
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
    return Math.min(going, await(branch, notice, going, lane.deadline(NOTICE_MILLIS)));
  }

  /**
   * No writable transaction of the branch has a snapshot below the result, or will have. Among
   * hundreds of nodes one is always late, so each counts with its best answer, and only those that
   * fell short are asked again.
   */
  private long await(int branch, FenceRequest request, long wanted, Deadline patience) {
    Map<String, Long> best = new HashMap<>();
    for (long unheardBefore = Long.MAX_VALUE; ; ) {
      Set<String> settled = Set.copyOf(Maps.filterValues(best, stamp -> stamp >= wanted).keySet());
      Answers answers = polls.submit(new Question(request, settled)).await();
      answers
          .reports()
          .forEach(
              (node, report) ->
                  best.merge(node, report.getWritersOrDefault(branch, answers.stamp()), Math::max));
      long fenced = answers.current() ? answers.stamp() : answers.oldestPossible();
      for (String node : answers.awaited()) {
        fenced = Math.min(fenced, best.getOrDefault(node, answers.oldestPossible()));
      }
      // Patience is for transactions. Late nodes are asked for as long as they get fewer.
      long unheard = answers.awaited().stream().filter(node -> !best.containsKey(node)).count();
      if (fenced >= wanted || (patience.passed() && (unheard == 0 || unheard >= unheardBefore))) {
        return fenced;
      }
      unheardBefore = unheard;
      lane.sleep(REPOLL_MILLIS);
    }
  }

  private static Question together(List<Question> questions) {
    Map<Integer, Long> sweeping = new TreeMap<>();
    Set<String> settled = new HashSet<>(questions.getFirst().settled());
    long stamp = 0;
    for (Question question : questions) {
      FenceRequest request = question.request();
      request.getSweepingMap().forEach((branch, going) -> sweeping.merge(branch, going, Math::max));
      stamp = Math.max(stamp, request.getStamp());
      settled.retainAll(question.settled());
    }
    return new Question(
        FenceRequest.newBuilder().setStamp(stamp).putAllSweeping(sweeping).build(), settled);
  }

  private Answers ask(Question question) {
    long oldestPossible = Ages.now(catalog, clock).ago(LIFETIME);
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    // An old copy of the catalog may lack a node that has joined, or come back.
    boolean current = lane.spawn(() -> catalog.refresh(deadline)).settle() == null;
    Set<String> awaited = new TreeSet<>(nodesWithClients());
    Map<String, Promise<FenceReport>> asked = new TreeMap<>();
    for (String node : Sets.difference(awaited, question.settled())) {
      asked.put(node, ask(node, question.request()));
    }
    Map<String, FenceReport> reports = new TreeMap<>();
    asked.forEach(
        (node, reply) -> {
          if (reply.settle() == null) {
            reports.put(node, reply.await());
          }
        });
    long stamp = question.request().getStamp();
    return new Answers(stamp, reports, List.copyOf(awaited), current, oldestPossible);
  }

  private List<String> quietFirst(Map<String, FenceReport> reports) {
    CatalogView view = catalog.view();
    return WorkerOrder.quietFirst(
        reports, view.rows(CatalogTable.NODES, ""), row -> HostNoise.grade(view, row));
  }

  /** A node that joins or comes back says so first, and then begins no transaction in the past. */
  private Collection<String> nodesWithClients() {
    CatalogView view = catalog.view();
    return Maps.filterValues(
            view.rows(CatalogTable.NODES, ""),
            node -> !node.getStopped() && !LeaseStops.isFenced(view, node.getAddress()))
        .keySet();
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
