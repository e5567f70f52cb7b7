package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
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

  /** For so long, an answer shows that its node is alive, or still leads. */
  private static final long TRUST_NANOS = 500_000_000;

  /** A handover is over in a few milliseconds; an election takes a second. */
  private static final long FIRST_PROBE_PERIOD_MILLIS = 6;

  private static final long PROBE_PERIOD_MILLIS = 50;
  private static final long PROBE_MILLIS = 2000;
  private static final long FIRST_TRY_MILLIS = 700;
  private static final int SLOW_FIRST_TRY = 3;
  private static final int BYTES_PER_MILLI = 4096;

  /** A call is late after two or three of these. Calls made within one share a timer. */
  private static final long LATE_TICK_MILLIS = 8;

  /** For so long, a replica that another has overtaken is asked last. */
  private static final long SLOW_NANOS = 2_000_000_000;

  /** Hedging adds no more than one call to so many, or it would deepen an overload. */
  private static final int CALLS_PER_HEDGE = 10;

  private static final int HEDGES_SAVED_MAX = 100;

  /** When all replies are slow none is late, and hedges would only wake the nodes that rest. */
  private static final int TIMES_USUAL = 4;

  private static final int REPLIES_AVERAGED = 256;

  /** A larger read may be late because it is large, and is dear to make twice. */
  private static final int HEDGED_BYTES_MAX = 1024;

  /** How a call that any replica can serve deals with trouble. */
  public enum Patience {
    PATIENT,
    /** Gives up once all have failed, unless the shard has a leader within reach. */
    IMPATIENT,
    /** Patient, and asks a second replica if the first is late and the request is small. */
    HEDGED,
    /**
     * Hedged, for what is cheap to serve and every replica has. All ask the same node of a copyset,
     * which so answers many for each wake-up while the others rest.
     */
    POOLED
  }

  /** What is known of another node, from calls to any of its shards. */
  private static final class Peer {
    /** Its last call went unanswered. */
    boolean silent;

    long aliveUntilNanos = Long.MIN_VALUE;
    long slowUntilNanos = Long.MIN_VALUE;
  }

  /** What is known of one shard's leader. */
  private static final class Route {
    /** While the term is zero, only a guess: the member that the catalog prefers. */
    @Nullable String leader;

    long term;

    /** The revival that the term is of. A rival one's terms may be lower. */
    long revival;

    long heardNanos;

    /** Present while the leader is being looked for. */
    @Nullable Promise<Done> found;

    long searchUntilNanos;

    /** A follower's word on who leads, who may be too new a member for the catalog to list. */
    @Nullable String rumour;

    /** The last other node that gave that word. */
    @Nullable String informant;
  }

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final UnlistedShards unlisted;
  private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();

  private final Map<String, Peer> peers = new HashMap<>();
  private final AtomicLong remoteReads = new AtomicLong();
  private IntFunction<@Nullable Replica> replicas = shard -> null;
  private Promise<Done> late = new Promise<>();
  private long lateAtMillis = Long.MIN_VALUE;
  private long usualNanos;
  private int hedgeCredit = CALLS_PER_HEDGE * HEDGES_SAVED_MAX;

  public Router(Rpc rpc, Catalog catalog) {
    this.rpc = rpc;
    this.catalog = catalog;
    lane = rpc.lane();
    unlisted = new UnlistedShards(lane, catalog);
  }

  /** How many reads this lane has sent to other nodes. Any thread may ask. */
  public long remoteReads() {
    return remoteReads.getOpaque();
  }

  public Lane lane() {
    return lane;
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

  public CatalogView map() {
    return catalog.view();
  }

  /** As the map says, unless the catalog is out of reach and this node knows of a later split. */
  public int shardToRead(CatalogView map, long position) {
    return unlisted.holderOf(position, map.shardAt(position)).getId();
  }

  /** Runs the work with the shard map, and again with a newer one if it meets a split. */
  public <T> T routed(Deadline deadline, Function<CatalogView, T> work) {
    for (int tries = 0; ; tries++) {
      try {
        return work.apply(catalog.view());
      } catch (Failure failure) {
        if (failure.kind() != WRONG_SHARD) {
          throw failure;
        }
        deadline.backOff(tries, failure);
        unlisted.search(deadline);
        catalog.refreshIfReachable(deadline.within(FIRST_TRY_MILLIS));
      }
    }
  }

  /** For {@link #routed}: the shard that answered holds all of the layer that it was taken to. */
  public static ReplicaStatus requireUnsplit(int layer, Shard expected, ReplicaStatus status) {
    if (status.getShard().getTo() < Math.min(expected.getTo(), Keys.firstPosition(layer + 1))) {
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
    for (int tries = firstTry; ; tries++) {
      // Asking who leads would cost as much as being told that this node does not.
      String likely = tries == 0 ? route(shard).leader : null;
      String leader = likely == null || peer(likely).silent ? leaderOf(shard, deadline) : likely;
      boolean alive = isAlive(leader);
      Promise<R> reply = send(leader, shard, method, request, oneTry(deadline, tries, request));
      if (!alive && isLate(reply) && !leaderOf(shard, deadline).equals(leader)) {
        continue;
      }
      Failure failure = reply.settle();
      if (failure == null || !isWorthRepeating(failure)) {
        return reply.await();
      }
      deadline.backOff(tries, failure);
    }
  }

  /** Calls one replica after another, this node's first, until one serves the call. */
  public <Q extends MessageLite, R extends MessageLite> R replicaCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline, Patience patience) {
    hedgeCredit = Math.min(hedgeCredit + 1, CALLS_PER_HEDGE * HEDGES_SAVED_MAX);
    boolean hedges =
        (patience == Patience.HEDGED || patience == Patience.POOLED)
            && request.getSerializedSize() <= HEDGED_BYTES_MAX;
    for (int tries = 0; ; tries++) {
      Failure failure = null;
      for (Iterator<String> nodes = candidates(shard, patience).iterator(); nodes.hasNext(); ) {
        String node = nodes.next();
        long sentNanos = lane.nanos();
        Promise<R> reply = send(node, shard, method, request, oneTry(deadline, tries, request));
        boolean timed = hedges && !reply.isDone();
        if (timed && nodes.hasNext() && isLate(reply, TIMES_USUAL * usualNanos) && mayHedge()) {
          Deadline second = oneTry(deadline, tries, request);
          reply = race(node, reply, send(nodes.next(), shard, method, request, second));
        }
        failure = reply.settle();
        if (timed && failure == null) {
          usualNanos += (lane.nanos() - sentNanos - usualNanos) / REPLIES_AVERAGED;
        }
        if (failure == null || !isWorthRepeating(failure)) {
          return reply.await();
        } else if (deadline.passed()) {
          break;
        }
      }
      Route route = route(shard);
      boolean leaderless = !isTrusted(route);
      if (leaderless) {
        search(shard, route, lane.deadline(PROBE_MILLIS));
      }
      if (leaderless && patience == Patience.IMPATIENT) {
        throw unreachable(shard);
      }
      deadline.backOff(tries, leaderless || failure == null ? unreachable(shard) : failure);
    }
  }

  /** Waits for the reply no longer than a healthy node takes, and says whether it is missing. */
  private boolean isLate(Promise<?> reply) {
    return isLate(reply, 0);
  }

  private boolean isLate(Promise<?> reply, long leastNanos) {
    if (reply.isDone()) {
      return false;
    }
    long now = lane.nanos() / 1_000_000;
    long ticks = Math.max(3, leastNanos / 1_000_000 / LATE_TICK_MILLIS);
    long due = (Math.floorDiv(now, LATE_TICK_MILLIS) + ticks) * LATE_TICK_MILLIS;
    if (due != lateAtMillis) {
      Promise<Done> next = new Promise<>();
      lane.schedule(due - now, () -> next.complete(Done.DONE));
      late = next;
      lateAtMillis = due;
    }
    Promise<Done> woken = new Promise<>();
    reply.onDone(unused -> woken.complete(Done.DONE));
    woken.follow(late);
    woken.await();
    return !reply.isDone();
  }

  private boolean mayHedge() {
    boolean may = hedgeCredit >= CALLS_PER_HEDGE;
    hedgeCredit -= may ? CALLS_PER_HEDGE : 0;
    return may;
  }

  /** The earlier answer. If that is a failure, the other. */
  private <R> Promise<R> race(String firstNode, Promise<R> first, Promise<R> second) {
    Promise<R> winner = new Promise<>();
    first.onDone(done -> winner.follow(done.failure() == null ? first : second));
    second.onDone(
        done -> {
          if (done.failure() == null && !first.isDone()) {
            peer(firstNode).slowUntilNanos = lane.nanos() + SLOW_NANOS;
          }
          winner.follow(done.failure() == null ? second : first);
        });
    return winner;
  }

  /**
   * For a call that cannot be repeated if it goes unanswered: a node that answered a moment ago,
   * and so will either serve it or say that it does not lead.
   */
  public String liveLeaderOf(int shard, Deadline deadline) {
    String likely = route(shard).leader;
    return likely != null && isAlive(likely) ? likely : leaderOf(shard, deadline);
  }

  /** The node that leads the shard, as it said a moment ago. */
  public String leaderOf(int shard, Deadline deadline) {
    Route route = route(shard);
    while (route.leader == null || !isTrusted(route)) {
      try {
        search(shard, route, deadline).await(deadline, "a leader");
      } catch (Failure timedOut) {
        throw unreachable(shard);
      }
    }
    return route.leader;
  }

  /** Who probably leads. If that node has not answered lately, asks for the next time. */
  public @Nullable String lastLeaderOf(int shard) {
    Route route = route(shard);
    if (route.leader == null || !isAlive(route.leader)) {
      search(shard, route, lane.deadline(0));
    }
    return route.leader;
  }

  /** How long to wait for one try: longer for later tries and for large requests. */
  public Deadline oneTry(Deadline deadline, int tries, MessageLite request) {
    long millis = FIRST_TRY_MILLIS + request.getSerializedSize() / BYTES_PER_MILLI;
    return deadline.within(millis << Math.min(tries, 6));
  }

  /** Sends a request once, and learns from what comes back. */
  public <Q extends MessageLite, R extends MessageLite> Promise<R> send(
      String node, int shard, Method<Q, R> method, Q request, Deadline deadline) {
    if (!node.equals(rpc.self())
        && (method.equals(ShardCalls.GET) || method.equals(ShardCalls.SCAN))) {
      remoteReads.setOpaque(remoteReads.getPlain() + 1);
    }
    Promise<R> reply = rpc.detours().call(node, shard, method, request, deadline);
    reply.onDone(done -> note(node, route(shard), done.failure()));
    return reply;
  }

  /** Learns from an answer that came in a bundle. */
  public void noteReply(String node, int shard, @Nullable Failure failure) {
    note(node, route(shard), failure);
  }

  /** The replicas that are thought to answer: this node's, the best, others, slow ones. */
  private List<String> candidates(int shard, Patience patience) {
    List<String> nodes = members(shard);
    String leader = route(shard).leader;
    if (patience == Patience.POOLED) {
      nodes.sort(POOLING_ORDER);
    } else if (leader != null) {
      nodes.remove(leader);
      nodes.addFirst(leader);
    }
    nodes.removeIf(node -> peer(node).silent && !node.equals(rpc.self()));
    long now = lane.nanos();
    nodes.sort(Comparator.comparing(node -> peer(node).slowUntilNanos > now));
    if (nodes.remove(rpc.self())) {
      nodes.addFirst(rpc.self());
    }
    return nodes;
  }

  /** The nodes that the catalog lists for the shard, or else those that founded it. */
  public List<String> members(int shard) {
    List<String> nodes = new ArrayList<>(4);
    Shard listed = catalog.view().shard(shard);
    Shard known = listed == null ? unlisted.withId(shard) : listed;
    if (known != null) {
      for (Member member : known.getMembersList()) {
        if (!nodes.contains(member.getNode())) {
          nodes.add(member.getNode());
        }
      }
    }
    return nodes;
  }

  private void note(String node, Route route, @Nullable Failure failure) {
    Failure.Kind kind = failure == null ? null : failure.kind();
    noteAnswer(node, kind != NO_REPLY);
    if (node.equals(route.leader)) {
      if (kind == NO_REPLY || kind == WRONG_REPLICA) {
        route.leader = null;
      } else {
        route.heardNanos = lane.nanos();
      }
    }
  }

  private void noteAnswer(String node, boolean answered) {
    Peer peer = peer(node);
    peer.silent = !answered;
    peer.aliveUntilNanos = answered ? lane.nanos() + TRUST_NANOS : Long.MIN_VALUE;
  }

  /** Keeps asking the members who leads until one does, or nobody wants to know any more. */
  private Promise<Done> search(int shard, Route route, Deadline wantedUntil) {
    if (route.found != null) {
      route.searchUntilNanos = Math.max(route.searchUntilNanos, wantedUntil.nanos());
      return route.found;
    }
    Promise<Done> found = new Promise<>();
    route.found = found;

    route.searchUntilNanos = wantedUntil.nanos();
    lane.start(
        () -> {
          if (route.leader != null) {
            isLate(probe(route.leader, shard, route, found));
          }
          long pause = FIRST_PROBE_PERIOD_MILLIS;
          for (boolean first = true;
              !found.isDone() && (first || lane.nanos() < route.searchUntilNanos);
              first = false) {
            Deadline period = lane.deadline(PROBE_PERIOD_MILLIS);
            List<Promise<ReplicaStatus>> replies = probeAll(shard, route, found);
            lane.sleep(pause);
            replies.forEach(reply -> reply.endsBy(period));
            if (!found.isDone()) {
              considerDetour(shard, route);
            }
            pause = Math.min(PROBE_PERIOD_MILLIS, pause * 3 / 2);
          }
          endSearch(route, found);
        });
    return found;
  }

  /** A shard's only replica has no other to speak for it, so any node is tried as the way. */
  private void considerDetour(int shard, Route route) {
    List<String> members = members(shard);
    if (members.size() == 1) {
      Set<String> nodes = catalog.view().rows(Table.NODES, "").keySet();
      String via = Iterables.get(nodes, lane.random().nextInt(nodes.size()));
      rpc.detours().consider(members.getFirst(), via);
    } else if (route.rumour != null && route.informant != null) {
      rpc.detours().consider(route.rumour, route.informant);
    }
  }

  private static void endSearch(Route route, Promise<Done> found) {
    if (found.equals(route.found)) {
      route.found = null;
    }
    found.complete(Done.DONE);
  }

  private List<Promise<ReplicaStatus>> probeAll(int shard, Route route, Promise<Done> found) {
    if (route.revival != listedRevival(shard)) {
      route.term = 0;
    }
    List<String> nodes = members(shard);
    if (route.rumour != null && !nodes.contains(route.rumour)) {
      nodes.add(route.rumour);
    }
    return nodes.stream().map(node -> probe(node, shard, route, found)).toList();
  }

  private Promise<ReplicaStatus> probe(String node, int shard, Route route, Promise<Done> found) {
    StatusRequest request = StatusRequest.getDefaultInstance();
    Promise<ReplicaStatus> reply =
        rpc.detours().call(node, shard, ShardCalls.STATUS, request, lane.deadline(PROBE_MILLIS));
    reply.onDone(
        done -> {
          if (done.failure() == null && heard(node, route, done.await())) {
            endSearch(route, route.found == null ? found : route.found);
          }
        });
    return reply;
  }

  /** Whether the status comes from a leader no older than the one already trusted. */
  private boolean heard(String node, Route route, ReplicaStatus status) {
    noteAnswer(node, true);
    if (!status.getLeader().isEmpty()) {
      route.rumour = status.getLeader();
      route.informant = node.equals(rpc.self()) ? route.informant : node;
    }
    if (status.getTerm() == 0 || status.getTerm() < route.term) {
      return false;
    }
    route.leader = node;
    route.term = status.getTerm();
    // Releases up to 0.3.1 left no number in the shard's state.
    long revival = status.getShard().getRevival();
    route.revival = revival != 0 ? revival : listedRevival(status.getShard().getId());

    route.heardNanos = lane.nanos();
    return true;
  }

  private long listedRevival(int shard) {
    return catalog.view().shard(shard) instanceof Shard row ? row.getRevival() : 0;
  }

  private boolean isTrusted(Route route) {
    return route.leader != null && route.term != 0 && lane.nanos() - route.heardNanos < TRUST_NANOS;
  }

  private boolean isAlive(String node) {
    return lane.nanos() < peer(node).aliveUntilNanos;
  }

  private Peer peer(String node) {
    return peers.computeIfAbsent(node, unused -> new Peer());
  }

  private Route route(int shard) {
    Route route = routes.get(shard);
    if (route == null) {
      route = new Route();
      route.leader = Iterables.getFirst(members(shard), null);
      routes.put(shard, route);
    }
    return route;
  }

  private static boolean isWorthRepeating(Failure failure) {
    return failure.isTransient() && failure.kind() != WRONG_SHARD;
  }

  private static Failure unreachable(int shard) {
    return UNAVAILABLE.because(
        "no majority of shard " + shard + " can be reached; see `branchgraph status`");
  }
}
