package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** Takes one lane's calls to the right replicas, through elections, moves and splits. */
public final class Router {
  /** A leader not heard from for this long is looked for again before it is sent anything. */
  private static final long TRUST_NANOS = 500_000_000;

  /** A handover is over in a few milliseconds; an election takes a second. */
  private static final long FIRST_PROBE_PERIOD_MILLIS = 6;

  private static final long PROBE_PERIOD_MILLIS = 50;
  private static final long PROBE_MILLIS = 2000;
  private static final long FIRST_TRY_MILLIS = 700;
  private static final int SLOW_FIRST_TRY = 3;
  private static final int BYTES_PER_MILLI = 4096;

  /** What is known of one shard's leader. */
  private static final class Route {
    @Nullable String leader;
    long term;
    long heardNanos;

    /** Present while the leader is being looked for. */
    @Nullable Promise<Done> found;

    long searchUntilNanos;

    /** A follower's word on who leads, who may be too new a member for the catalog to list. */
    @Nullable String rumour;
  }

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();

  /** Nodes whose last call went unanswered. */
  private final Set<String> silent = new HashSet<>();

  public Router(Rpc rpc, Catalog catalog) {
    this.rpc = rpc;
    this.catalog = catalog;
    lane = rpc.lane();
  }

  public Lane lane() {
    return lane;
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
      String leader = leaderOf(shard, deadline);
      Promise<R> reply = send(leader, shard, method, request, oneTry(deadline, tries, request));
      Failure failure = reply.settle();
      if (failure == null || !isWorthRepeating(failure)) {
        return reply.await();
      }
      deadline.backOff(tries, failure);
    }
  }

  /**
   * Calls one replica after another, this node's first, until one serves the call.
   *
   * @param impatient gives up once all have failed, unless the shard has a leader within reach
   */
  public <Q extends MessageLite, R extends MessageLite> R replicaCall(
      int shard, Method<Q, R> method, Q request, Deadline deadline, boolean impatient) {
    for (int tries = 0; ; tries++) {
      Failure failure = null;
      for (String node : candidates(shard)) {
        Promise<R> reply = send(node, shard, method, request, oneTry(deadline, tries, request));
        failure = reply.settle();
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
      if (leaderless && impatient) {
        throw unreachable(shard);
      }
      deadline.backOff(tries, leaderless || failure == null ? unreachable(shard) : failure);
    }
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

  /** Who led the shard when last heard from. If that was long ago, asks for the next time. */
  public @Nullable String lastLeaderOf(int shard) {
    Route route = route(shard);
    if (!isTrusted(route)) {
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
    Promise<R> reply = rpc.call(node, shard, method, request, deadline);
    reply.onDone(done -> note(node, route(shard), done.failure()));
    return reply;
  }

  /** The replicas that are thought to answer: this node's, then the leader, then the others. */
  private List<String> candidates(int shard) {
    List<String> nodes = members(shard);
    String leader = route(shard).leader;
    if (leader != null) {
      nodes.remove(leader);
      nodes.addFirst(leader);
    }
    nodes.removeIf(node -> silent.contains(node) && !node.equals(rpc.self()));
    if (nodes.remove(rpc.self())) {
      nodes.addFirst(rpc.self());
    }
    return nodes;
  }

  /** The nodes that the catalog lists for the shard. */
  public List<String> members(int shard) {
    List<String> nodes = new ArrayList<>(4);
    Shard known = catalog.view().shard(shard);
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
    if (kind == NO_REPLY) {
      silent.add(node);
    } else if (!silent.isEmpty()) {
      silent.remove(node);
    }
    if (node.equals(route.leader)) {
      if (kind == NO_REPLY || kind == WRONG_REPLICA) {
        route.leader = null;
      } else {
        route.heardNanos = lane.nanos();
      }
    }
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
          long pause = FIRST_PROBE_PERIOD_MILLIS;
          do {
            Deadline period = lane.deadline(PROBE_PERIOD_MILLIS);
            List<Promise<ReplicaStatus>> replies = probe(shard, route, found);
            lane.sleep(pause);
            replies.forEach(reply -> reply.endsBy(period));
            pause = Math.min(PROBE_PERIOD_MILLIS, pause * 3 / 2);
          } while (!found.isDone() && lane.nanos() < route.searchUntilNanos);
          endSearch(route, found);
        });
    return found;
  }

  private static void endSearch(Route route, Promise<Done> found) {
    if (found.equals(route.found)) {
      route.found = null;
    }
    found.complete(Done.DONE);
  }

  private List<Promise<ReplicaStatus>> probe(int shard, Route route, Promise<Done> found) {
    List<String> nodes = members(shard);
    if (route.rumour != null && !nodes.contains(route.rumour)) {
      nodes.add(route.rumour);
    }
    StatusRequest request = StatusRequest.getDefaultInstance();
    List<Promise<ReplicaStatus>> replies = new ArrayList<>();
    for (String node : nodes) {
      Promise<ReplicaStatus> reply =
          rpc.call(node, shard, ShardCalls.STATUS, request, lane.deadline(PROBE_MILLIS));
      reply.onDone(
          done -> {
            if (done.failure() == null && heard(node, route, done.await())) {
              endSearch(route, route.found == null ? found : route.found);
            }
          });
      replies.add(reply);
    }
    return replies;
  }

  /** Whether the status comes from a leader no older than the one already trusted. */
  private boolean heard(String node, Route route, ReplicaStatus status) {
    silent.remove(node);
    if (!status.getLeader().isEmpty()) {
      route.rumour = status.getLeader();
    }
    if (status.getTerm() == 0 || status.getTerm() < route.term) {
      return false;
    }
    route.leader = node;
    route.term = status.getTerm();

    route.heardNanos = lane.nanos();
    return true;
  }

  private boolean isTrusted(Route route) {
    return route.leader != null && lane.nanos() - route.heardNanos < TRUST_NANOS;
  }

  private Route route(int shard) {
    return routes.computeIfAbsent(shard, unused -> new Route());
  }

  private static boolean isWorthRepeating(Failure failure) {
    return failure.isTransient() && failure.kind() != WRONG_SHARD;
  }

  private static Failure unreachable(int shard) {
    return UNAVAILABLE.because(
        "no majority of shard " + shard + " can be reached; see `branchgraph status`");
  }
}
