package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.CONTENDED;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.jspecify.annotations.Nullable;

/** Takes one lane's calls to the right replicas, through elections, moves and splits. */
public final class Router {
  /** The first node of a copyset takes its {@link Patience#POOLED} calls, whatever its host. */
  public static final Comparator<String> POOLING_ORDER =
      Comparator.comparingInt(node -> HashCommon.murmurHash3(node.hashCode()));

  private static final long FIRST_TRY_MILLIS = TimeLimits.MILLIS.firstTry();
  private static final int SLOW_FIRST_TRY = 3;

  /** A healthy leader lets a decision wait up to 200 ms for an entry to ride with. */
  private static final long DECISION_MILLIS = 300;

  private static final int BYTES_PER_MILLI = 4096;

  /** How a call that any replica can serve deals with trouble. */
  public enum Patience {
    PATIENT,
    /** Gives up once all have failed, unless the shard has a leader with a lease within reach. */
    IMPATIENT,
    /** Patient, and asks a second replica if the first is late and the request is small. */
    HEDGED,
    /**
     * Hedged, for what is cheap to serve and every replica has. All ask the same node of a copyset,
     * which so answers many for each wake-up while the others rest.
     */
    POOLED
  }

  /** Puts one request on the wire, for {@link #read}. It neither waits nor throws. */
  @FunctionalInterface
  public interface Sender<R> {
    /** The answer fails with {@code NO_REPLY} at the deadline, or when its connection is lost. */
    Promise<R> send(String node, Deadline oneTry);
  }

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Peers peers;
  private final UnlistedShards unlisted;
  private final Members members;
  private final WaitingRoom waiting;
  private final Feedback feedback;
  private final LeaderSearch search;
  private final Hedging hedging;
  private final OverdueCalls overdue;
  private final ReplicaCalls replicaCalls;
  private final OfferedLoad offered;
  private final AtomicLong remoteReads = new AtomicLong();
  private IntFunction<@Nullable Replica> replicas = shard -> null;

  /**
   * @param plannedShards gives the children of the splits that are under way
   */
  public Router(
      Rpc rpc, Catalog catalog, Peers peers, Function<CatalogView, List<Shard>> plannedShards) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.peers = peers;
    lane = rpc.lane();
    unlisted = new UnlistedShards(rpc, catalog, plannedShards, this::askAnyReplica);
    members = new Members(unlisted, peers);
    waiting = new WaitingRoom(lane, this::whyStillWaiting);
    feedback = new Feedback(lane, peers, members, waiting, unlisted);
    search = new LeaderSearch(rpc, catalog, peers, members, feedback, waiting);
    hedging = new Hedging(lane);
    offered = new OfferedLoad(lane.nanos());
    overdue = new OverdueCalls(lane, feedback, search);
    replicaCalls = new ReplicaCalls(rpc, members, feedback, search, hedging, waiting, overdue);
    LeaderReports.serve(rpc, this::replicaHere);
  }

  /** How many reads this lane has sent to other nodes. Any thread may ask. */
  public long remoteReads() {
    return remoteReads.getOpaque();
  }

  public OfferedLoad offered() {
    return offered;
  }

  public String self() {
    return rpc.self();
  }

  /** Whether it has left the last calls unanswered, as a frozen node does. */
  public boolean isSilent(String node) {
    return peers.peer(node).isSilent();
  }

  /** For calls to nodes, as opposed to shards. */
  public Rpc rpc() {
    return rpc;
  }

  public Lane lane() {
    return lane;
  }

  /** Runs a job's computing on a worker, at the pace that the node's clients allow. */
  public <T> T inBackground(Supplier<T> work) {
    return rpc.pacer().run(lane, work);
  }

  /** This lane's own replica of the shard, if it has one. */
  public @Nullable Replica replicaHere(int shard) {
    return replicas.apply(shard);
  }

  public void findReplicasWith(
      IntFunction<@Nullable Replica> onLane, Supplier<List<Shard>> onNode) {
    replicas = onLane;
    unlisted.findAmong(onNode);
  }

  /** This node's copy of the catalog. While that is not fed, it has the later splits too. */
  public CatalogView map() {
    return unlisted.map();
  }

  /** Runs the work with the shard map, and again with a newer one if it meets a split. */
  public <T> T routed(Deadline deadline, Function<CatalogView, T> work) {
    for (int tries = 0; ; tries++) {
      CatalogView map = map();
      try {
        return work.apply(map);
      } catch (Failure failure) {
        if (failure.kind() != WRONG_SHARD) {
          throw failure;
        }
        deadline.backOff(tries, failure);
        replaceOutdated(map, deadline);
      }
    }
  }

  /** Looks for a newer shard map than one that has met a split. Waits. */
  public void replaceOutdated(CatalogView map, Deadline deadline) {
    unlisted.search(deadline);
    if (catalog.isInReach() || map().shards().size() == map.shards().size()) {
      catalog.refreshIfReachable(deadline.within(FIRST_TRY_MILLIS));
    }
  }

  /** For shards of the layer that a prepare names, of whose split this node may not have heard. */
  void findUnknown(int layer, List<Integer> shards, Deadline deadline) {
    if (shards.stream().anyMatch(shard -> unlisted.withId(shard) == null)) {
      map().shardsOf(layer).forEach(parent -> unlisted.suspectSplitOf(parent.getId()));
      unlisted.search(deadline);
    }
  }

  private Promise<ReplicaStatus> askAnyReplica(int shard) {
    StatusRequest request = StatusRequest.getDefaultInstance();
    Deadline deadline = lane.deadline(FIRST_TRY_MILLIS);
    return startReplicaCall(shard, ShardCalls.STATUS, request, deadline, Patience.HEDGED);
  }

  /** For {@link #routed}: the shard that answered holds all of the layer that it was taken to. */
  public ReplicaStatus requireUnsplit(int layer, Shard expected, ReplicaStatus status) {
    if (status.getShard().getTo() < Math.min(expected.getTo(), Keys.firstPosition(layer + 1))) {
      unlisted.suspectSplitOf(expected.getId());
      throw WRONG_SHARD.because("shard " + expected.getId() + " has been split");
    }
    return status;
  }

  /** Calls the leader, as often as it takes. The call must be safe to repeat. */
  public <Q extends MessageLite, R extends MessageLite> R leaderCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline) {
    return leaderCall(shard, method, request, deadline, 0);
  }

  /** As {@link #leaderCall}, for background work that may be kept waiting some seconds. */
  public <Q extends MessageLite, R extends MessageLite> R slowLeaderCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline) {
    return leaderCall(shard, method, request, deadline, SLOW_FIRST_TRY);
  }

  private <Q extends MessageLite, R extends MessageLite> R leaderCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline, int firstTry) {
    Peer troubled = null;
    for (int tries = firstTry; ; tries++) {
      // Asking who leads would cost as much as being told that this node does not.
      Peer likely = tries == 0 ? feedback.leadership(shard).likely() : null;
      Peer leader = likely == null ? confirmedLeader(shard, deadline) : likely;
      boolean extra = leader.equals(troubled);
      if (extra) {
        waiting.await(shard, deadline, () -> leader.payForExtra(lane.nanos()) ? leader : null);
      }
      boolean alive = leader.isAlive(lane.nanos());
      Promise<R> reply = send(leader, shard, method, request, oneTry(deadline, tries, request));
      if (!alive && isLate(reply) && !confirmedLeader(shard, deadline).equals(leader)) {
        continue;
      }
      Failure failure = reply.settle();
      if (failure == null || !Feedback.isWorthRepeating(failure)) {
        if (extra) {
          leader.refundExtra();
        }
        return reply.await();
      }
      troubled = failure.kind() == LOCKED || failure.kind() == CONTENDED ? null : leader;
      deadline.backOff(tries, failure);
    }
  }

  /** Waits for the reply no longer than a healthy node takes, and says whether it is missing. */
  private boolean isLate(Promise<?> reply) {
    hedging.doneOrLate(reply).await();
    return !reply.isDone();
  }

  /** Calls one replica after another, this node's first, until one serves the call. */
  public <Q extends MessageLite, R extends MessageLite> R replicaCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline, Patience patience) {
    return startReplicaCall(shard, method, request, deadline, patience).await();
  }

  /** As {@link #replicaCall}, without a wait or a fiber. */
  public <Q extends MessageLite, R extends MessageLite> Promise<R> startReplicaCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline, Patience patience) {
    Sender<R> sender = (node, oneTry) -> transmit(node, shard, method, request, oneTry);
    return replicaCalls.start(shard, request.getSerializedSize(), deadline, patience, sender);
  }

  /** As {@link #startReplicaCall}, for a small read that its caller puts on the wire itself. */
  public <R> Promise<R> read(int shard, Deadline deadline, Patience patience, Sender<R> sender) {
    Sender<R> counted =
        (node, oneTry) -> {
          countRead(node);
          return sender.send(node, oneTry);
        };
    return replicaCalls.start(shard, 0, deadline, patience, counted);
  }

  /**
   * For a call that cannot be repeated if it goes unanswered: a node that answered a moment ago,
   * and so will either serve it or say that it does not lead.
   */
  public String liveLeaderOf(int shard, Deadline deadline) {
    Peer likely = feedback.leadership(shard).likely();
    return likely != null && likely.isAlive(lane.nanos()) ? likely.node : leaderOf(shard, deadline);
  }

  /**
   * As {@link #liveLeaderOf}, for a call whose loss would hold up nobody else. In a large cluster
   * even a busy lane calls each node seldom, and would ask before nearly every call. So it goes by
   * the last minute.
   */
  public String recentLeaderOf(int shard, Deadline deadline) {
    return lane.pace().gathers()
            && feedback.leadership(shard).likely() instanceof Peer likely
            && likely.hasAnsweredLately(lane.nanos())
        ? likely.node
        : liveLeaderOf(shard, deadline);
  }

  /** As {@link #lastLeaderOf}, for a caller whose own call is about to show whether it is right. */
  public @Nullable String likelyLeaderOf(int shard) {
    return feedback.leadership(shard).likely() instanceof Peer likely
        ? likely.node
        : lastLeaderOf(shard);
  }

  /** The node that leads the shard, as it said a moment ago. */
  public String leaderOf(int shard, Deadline deadline) {
    return confirmedLeader(shard, deadline).node;
  }

  private Peer confirmedLeader(int shard, Deadline deadline) {
    Leadership leadership = feedback.leadership(shard);
    return waiting.await(
        shard,
        deadline,
        () -> {
          if (leadership.confirmed(lane.nanos()) == null) {
            search.pursue(shard);
          }
          return leadership.confirmed(lane.nanos());
        });
  }

  /** Who probably leads. If that node has not answered lately, asks for the next time. */
  public @Nullable String lastLeaderOf(int shard) {
    Leadership leadership = feedback.leadership(shard);
    if (!(leadership.likely() instanceof Peer last && last.isAlive(lane.nanos()))) {
      search.pursue(shard);
    }
    return leadership.likely() instanceof Peer likely ? likely.node : null;
  }

  /** How long to wait for one try: longer for later tries and for large requests. */
  public Deadline oneTry(Deadline deadline, int tries, MessageLite request) {
    return oneTry(deadline, tries, request.getSerializedSize());
  }

  static Deadline oneTry(Deadline deadline, int tries, int requestBytes) {
    long millis = FIRST_TRY_MILLIS + requestBytes / BYTES_PER_MILLI;
    return deadline.within(millis << Math.min(tries, 6));
  }

  /**
   * Sends a request once, and learns from what comes back. To a silent node it goes only as that
   * node's probe, and otherwise fails at once with {@code WRONG_REPLICA}: nothing was done.
   */
  public <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      String node, int shard, Method<Q, R> method, Q request, Deadline deadline) {
    return send(peers.peer(node), shard, method, request, deadline);
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      Peer peer, int shard, Method<Q, R> method, Q request, Deadline deadline) {
    long sentNanos = lane.nanos();
    if (peer.isSilent() && !peer.beginProbe(sentNanos)) {
      return Promise.failed(WRONG_REPLICA.because("node " + peer.node + " does not answer"));
    }
    Promise<R> reply = transmit(peer.node, shard, method, request, deadline);
    reply.onDone(done -> feedback.note(peer, shard, done.failure(), sentNanos, deadline));
    if (method.equals(ShardCalls.DECIDE)) {
      overdue.watchAfter(DECISION_MILLIS, peer, shard, reply);
    } else if (!method.equals(ShardCalls.STATUS)) {
      overdue.watch(peer, shard, reply, true);
    }
    return reply;
  }

  /** This node's replica has a new leader, which may be itself, or has lost the one it had. */
  public void noteLeader(int shard, @Nullable String node) {
    Peer peer = node == null ? null : peers.peer(node);
    feedback.leadership(shard).followed(peer, lane.nanos());
    if (peer != null && peer.isSelf) {
      search.ask(peer, shard);
    }
  }

  /** For an answer about several shards: how one of them fared on that node. */
  public void noteReply(String node, int shard, @Nullable Failure failure) {
    feedback.noteForShard(peers.peer(node), shard, failure);
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> transmit(
      String node, int shard, Method<Q, R> method, Q request, Deadline deadline) {
    if (method.equals(ShardCalls.GET) || method.equals(ShardCalls.SCAN)) {
      countRead(node);
    }
    return rpc.relays().call(node, shard, method, request, deadline);
  }

  /** For {@link #remoteReads}. */
  public void countRead(String node) {
    if (!node.equals(rpc.self())) {
      remoteReads.setOpaque(remoteReads.getPlain() + 1);
    }
  }

  /** The nodes that the catalog lists for the shard, or else those that founded it. */
  public List<String> members(int shard) {
    return members.of(shard).stream().map(peer -> peer.node).toList();
  }

  private Failure whyStillWaiting(int shard) {
    return feedback.leadership(shard).confirmed(lane.nanos()) == null
        ? WaitingRoom.unreachable(shard)
        : UNAVAILABLE.because("shard " + shard + " is behind with its work; try again later");
  }
}
