package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of the catalog: its copy, and its member of the group if it has one. It lives on the
 * control lane; other lanes use it through {@link #on}.
 */
public final class CatalogService {
  private static final Method<CatalogQuestion, CatalogAnswer> SETTLE =
      new Method<>("catalog.settle", CatalogQuestion.parser(), CatalogAnswer.parser());
  private static final long FIRST_TRY_MILLIS = 1000;
  private static final long REFRESH_MILLIS = 2000;

  private final Rpc rpc;
  private final Lane lane;
  private final Store store;
  private final long heapBytes;
  private final StoredCatalog copy;
  private final LeaderFinder leaders;
  private final Bulletin bulletin;
  private final CatalogPoller feed;
  private final Successions successions;
  private final Batcher<Done, CatalogAnswer> refreshes;
  private final List<Consumer<Delta>> watchers = new ArrayList<>();
  private Consumer<CatalogView> onParting = unused -> {};
  private @Nullable CatalogMachine member;
  private Promise<Done> nextLead = new Promise<>();

  /**
   * Whether the copy has taken in versions that the catalog's disks forgot, and then numbered anew.
   * Changes alone would never mend it.
   */
  private boolean parted;

  public CatalogService(Rpc rpc, Store store, List<String> seeds, long heapBytes) {
    this.heapBytes = heapBytes;
    this.rpc = rpc;
    this.store = store;
    lane = rpc.lane();
    copy = new StoredCatalog(store, KeyRange.NODE_GROUP);
    leaders = new LeaderFinder(rpc, copy, seeds);
    bulletin = new Bulletin(lane, copy);
    feed = new CatalogPoller(rpc, copy, bulletin, this);
    successions = new Successions(rpc, store, copy, this);
    refreshes = new Batcher<>(lane, asked -> followLeader(SETTLE, lane.deadline(REFRESH_MILLIS)));
    rpc.serve(SETTLE, (slot, question) -> requireMember().settle(question));
    rpc.serve(CatalogPoller.POLL_LEADER, (slot, question) -> requireMember().poll(question));
    rpc.serve(LeaderFinder.WHO_LEADS, (slot, request) -> whoLeads());
  }

  public Catalog on(Lane user) {
    return new LaneCatalog(user, lane, this, heapBytes);
  }

  /** Any thread may ask. Its version is 0 until this node has joined. */
  public CatalogView view() {
    return copy.current();
  }

  boolean isFed(long nanos) {
    return feed.isFresh(nanos);
  }

  boolean awaitsVoter(long nanos) {
    return !isFed(nanos) && leaders.isElectionHeldUp(nanos);
  }

  long ageMillis(long nanos) {
    return feed.ageMillis(nanos);
  }

  boolean hasParted() {
    return parted;
  }

  CatalogSnapshot catalogSnapshot() {
    return copy.current();
  }

  /** The watcher runs on the control lane whenever one of the tables changes. It must not wait. */
  public void watch(List<CatalogTable<?>> tables, Runnable watcher) {
    List<String> paths = tables.stream().map(table -> table.path("")).toList();
    watchers.add(
        delta -> {
          if (delta.getBase() == 0 || paths.stream().anyMatch(path -> touches(delta, path))) {
            watcher.run();
          }
        });
  }

  private static boolean touches(Delta delta, String path) {
    return delta.getChangesList().stream().anyMatch(change -> change.getPath().startsWith(path));
  }

  /** The listener gets a copy that the catalog has forgotten, before it goes. It must not wait. */
  public void onParting(Consumer<CatalogView> listener) {
    onParting = listener;
  }

  public Successions successions() {
    return successions;
  }

  public void startFeed() {
    lane.start(feed::run);
  }

  /** Notes a node that belongs to the cluster, and can be asked for the leader. */
  public void introduce(String node) {
    leaders.hear(node);
  }

  public void adopt(Delta delta) {
    if (delta.getVersion() > copy.current().version()) {
      copy.apply(delta, new Batch());
      bulletin.announce();
      watchers.forEach(watcher -> watcher.accept(delta));
    }
  }

  public void openMember(Function<StateMachine, ReplicatedLog> opener) {
    CatalogMachine opened = new CatalogMachine(lane, store, this::tookLead);
    opened.start(opener);
    member = opened;
  }

  public void forgetMember() {
    if (member != null) {
      member.follow(null);
      member = null;
    }
  }

  public @Nullable CatalogMachine member() {
    return member;
  }

  public boolean isLeader() {
    return member != null && member.term() > 0;
  }

  /** Waits until this node leads the catalog, which it may have stopped doing on return. */
  public void awaitLead() {
    if (!isLeader()) {
      nextLead.await();
    }
  }

  private void tookLead() {
    Promise<Done> awaited = nextLead;
    nextLead = new Promise<>();
    awaited.complete(DONE);
  }

  public CatalogMachine requireMember() {
    if (member == null) {
      throw WRONG_REPLICA.because("node " + rpc.self() + " is no member of the catalog's group");
    }
    return member;
  }

  private CatalogLeader whoLeads() {
    String leader = member == null ? leaders.hearsay() : member.leader();
    return CatalogLeader.newBuilder()
        .setNode(leader == null ? "" : leader)
        .setTerm(member == null ? 0 : member.term())
        .setAwaitsVoter(member != null && member.log().awaitsVoter())
        .build();
  }

  void refresh(Deadline deadline) {
    for (int tries = 0; ; tries++) {
      try {
        refreshes.submit(DONE).await(deadline, "the catalog");
        return;
      } catch (Failure failure) {
        deadline.backOff(
            tries, failure.kind() == UNAVAILABLE ? failure : LeaderFinder.unreachable());
      }
    }
  }

  /** Sends the amendment until there is a verdict, and returns whether it was applied. */
  boolean amend(Amendment amendment, Deadline deadline) {
    boolean inDoubt = false;
    for (int tries = 0; ; tries++) {
      try {
        Deadline oneTry = deadline.within(FIRST_TRY_MILLIS << Math.min(tries, 5));
        Verdict verdict = askLeader(SETTLE, amendment, oneTry).getVerdict();
        if (verdict != Verdict.FORGOTTEN || !inDoubt) {
          return verdict == Verdict.APPLIED;
        }
        break;
      } catch (Failure failure) {
        inDoubt |= failure.kind() == NO_REPLY;
        deadline.backOff(tries, inDoubt ? unknown() : LeaderFinder.unreachable());
      }
    }
    throw unknown();
  }

  private static Failure unknown() {
    return OUTCOME_UNKNOWN.because(
        "the catalog did not answer, and may or may not have made the change; look, or try again");
  }

  /**
   * Brings the copy into line with the leader's catalog. A copy's version only rises, since caches
   * go by it. So one that has what the catalog forgot moves the catalog past its own version, by
   * amendments that change nothing, and then gets all rows.
   */
  CatalogAnswer followLeader(Method<CatalogQuestion, CatalogAnswer> method, Deadline deadline) {
    long known = view().version();
    CatalogAnswer answer = askLeader(method, null, deadline);
    while (parted || answer.getDelta().getVersion() < known) {
      Amendment.Builder nothing = Amendment.newBuilder().setId(lane.random().nextLong() | 1);
      answer = askLeader(SETTLE, nothing.setBase(answer.getDelta().getVersion()).build(), deadline);
    }
    return answer;
  }

  private CatalogAnswer askLeader(
      Method<CatalogQuestion, CatalogAnswer> method,
      @Nullable Amendment amendment,
      Deadline deadline) {
    String leader = leaders.find(deadline);
    try {
      CatalogAnswer answer = ask(leader, method, amendment, deadline);
      leaders.note(leader, true);
      return answer;
    } catch (Failure failure) {
      leaders.note(leader, false);
      throw failure;
    }
  }

  CatalogAnswer ask(
      String node,
      Method<CatalogQuestion, CatalogAnswer> method,
      @Nullable Amendment amendment,
      Deadline deadline) {
    CatalogQuestion.Builder question =
        CatalogQuestion.newBuilder()
            .setCluster(CatalogScalar.CLUSTER_ID.in(view()))
            .setVersion(view().version())
            .setWhole(parted);
    if (amendment != null) {
      question.setAmendment(amendment);
    }
    CatalogAnswer answer =
        rpc.relays().call(node, Exchange.CONTROL_SLOT, method, question.build(), deadline).await();
    adopt(answer.getDelta());
    if (answer.getDelta().getVersion() == view().version()) {
      notePartedIs(answer.getDigest() != copy.digest());
    }
    return answer;
  }

  private void notePartedIs(boolean differs) {
    if (differs && !parted) {
      onParting.accept(copy.current());
    }
    parted = differs;
  }
}
