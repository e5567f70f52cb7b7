package org.branchgraph.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.LayerStamp;
import org.branchgraph.core.shard.NodePromises;
import org.branchgraph.core.shard.ReplicaPromise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StampPromises;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Router;

/**
 * Closes stamps for a stream of forks of a branch of many shards, with one call to each node and no
 * log entry. The leader of the branch's first shard makes the rounds, so that all gateways share
 * them, but any node could.
 *
 * <p>A round proposes a stamp that is a little ahead. Each node says what its leaders had
 * acknowledged when it was asked, and {@linkplain StampPromises promises} the stamp once that has
 * come. The followers' terms prove that the leaders still led. If a commit lay above the stamp, a
 * second round promises a higher one. A shard with a voter that has not promised is asked by
 * itself, as in {@link Barriers}.
 */
public final class ForkRounds {
  /** It answers with 0 for a fork that is in no stream. */
  public static final Method<LayerStamp, Stamped> JOIN =
      new Method<>("gateway.fork-round", LayerStamp.parser(), Stamped.parser());

  private static final int BARRIER_SHARDS_MAX = 16;
  private static final long STREAM_GAP_NANOS = 2_000_000_000;
  private static final long ROUND_MILLIS = 5000;
  private static final long LEADER_CHECK_MILLIS = 500;

  /** Beyond the lead. A node that is later holds up no further round until it has answered. */
  private static final long NODE_MILLIS = 200;

  private static final long NODE_CALL_MILLIS = 5000;
  private static final int NODES_PER_LEAD_MILLI = 50;
  private static final long LEAD_MILLIS_MIN = 2;

  /** These bound what a stream costs, however many forks it has. */
  private static final int NODES_PER_GAP_MILLI = 10;

  private static final int SHARDS_PER_GAP_MILLI = 100;

  private final Router router;
  private final Clock clock;
  private final Lane lane;
  private final Bundles bundles;
  private final Map<Integer, Stream> streams = new HashMap<>();
  private final Set<String> overdue = new HashSet<>();

  ForkRounds(Router router, Clock clock) {
    this.router = router;
    this.clock = clock;
    lane = router.lane();
    bundles = new Bundles(router);
    router.rpc().serveSteps(JOIN, (slot, request) -> join(request));
  }

  /** As {@link Barriers#pass}. It gives 0 if the fork must pass a barrier after all. */
  long close(Branch branch, Deadline deadline) {
    CatalogView map = router.map();
    int layer = branch.getId();
    if (map.firstShardsOf(layer, BARRIER_SHARDS_MAX + 1).size() <= BARRIER_SHARDS_MAX
        || !ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, map)) {
      return 0;
    }
    int first = map.shardAt(Keys.firstPosition(layer)).getId();
    String leader = router.liveLeaderOf(first, deadline);
    long least = Math.max(clock.now(), branch.getForkedAt());
    LayerStamp request = LayerStamp.newBuilder().setLayer(layer).setStamp(least).build();
    // Not through the router, which would blame that node for a shard that holds the round up.
    Promise<Stamped> reply =
        router.rpc().relays().call(leader, first, JOIN, request, deadline.halfWithin(ROUND_MILLIS));
    while (!reply.endsBy(lane.deadline(LEADER_CHECK_MILLIS))) {
      if (!leader.equals(router.lastLeaderOf(first))) {
        return 0;
      }
    }
    return reply.failure() == null ? reply.await().getStamp() : 0;
  }

  private Promise<Stamped> join(LayerStamp request) {
    streams.values().removeIf(stream -> lane.nanos() - stream.joinedNanos > STREAM_GAP_NANOS);
    Stream stream = streams.get(request.getLayer());
    if (stream == null) {
      // A barrier lets every replica serve a lone fork at once, also one that is then cut off.
      streams.put(request.getLayer(), new Stream(request.getLayer()));
      return Promise.of(Stamped.getDefaultInstance());
    }
    stream.joinedNanos = lane.nanos();
    return stream
        .rounds
        .submit(request.getStamp())
        .map(stamp -> Stamped.newBuilder().setStamp(stamp).build());
  }

  /** The forks of one branch. */
  private final class Stream {
    final Batcher<Long, Long> rounds = new Batcher<>(lane, all -> close(Collections.max(all)));
    long joinedNanos = lane.nanos();
    private final int layer;
    private long leadMillis;
    private Deadline nextRound = lane.deadline(0);

    Stream(int layer) {
      this.layer = layer;
    }

    private long close(long least) {
      if (!nextRound.passed()) {
        lane.sleep(nextRound.millisLeft());
      }
      clock.requireAgreed();
      Deadline deadline = lane.deadline(ROUND_MILLIS);
      return router.routed(deadline, map -> close(map.shardsOf(layer), least, deadline));
    }

    private long close(List<Shard> shards, long least, Deadline deadline) {
      Set<String> nodes = new LinkedHashSet<>();
      shards.forEach(shard -> shard.getMembersList().forEach(each -> nodes.add(each.getNode())));
      nextRound =
          lane.deadline(
              Math.max(nodes.size() / NODES_PER_GAP_MILLI, shards.size() / SHARDS_PER_GAP_MILLI));
      leadMillis =
          Math.min(
              Math.max(leadMillis, LEAD_MILLIS_MIN + nodes.size() / NODES_PER_LEAD_MILLI),
              StampPromises.LEAD_MILLIS_MAX);
      long proposed = Math.max(least, clock.now() + leadMillis * Stamps.MILLISECOND);
      Round round = ask(nodes, shards, proposed);
      long stamp = Math.max(proposed, round.acknowledged());
      leadMillis = stamp > proposed ? 2 * leadMillis : leadMillis * 15 / 16;
      StatusRequest proof = StatusRequest.newBuilder().setConfirm(true).build();
      for (ReplicaStatus status :
          bundles.statusesOf(layer, round.open(), ShardCalls.LEADER_STATUS, proof, deadline)) {
        stamp = Math.max(stamp, status.getAcknowledged());
      }
      List<Shard> open = stamp > proposed ? ask(nodes, shards, stamp).open() : round.open();
      AdminCommand close = AdminCommand.newBuilder().setClose(stamp).setForFork(true).build();
      bundles.statusesOf(layer, open, ShardCalls.ADMIN_COMMAND, close, deadline);
      return stamp;
    }

    private Round ask(Set<String> nodes, List<Shard> shards, long stamp) {
      LayerStamp request = LayerStamp.newBuilder().setLayer(layer).setStamp(stamp).build();
      Map<String, Promise<NodePromises>> calls = new LinkedHashMap<>();
      for (String node : nodes) {
        Fiber.giveWayIfDue();
        if (!overdue.contains(node)) {
          calls.put(node, call(node, shards.getFirst().getId(), request));
        }
      }
      Deadline patience = lane.deadline(leadMillis + NODE_MILLIS);
      Tally tally = new Tally();
      calls.forEach(
          (node, call) -> {
            if (!call.isDone() && (patience.passed() || !call.endsBy(patience))) {
              overdue.add(node);
              call.onDone(unused -> overdue.remove(node));
            } else if (call.failure() == null) {
              tally.add(node, call.await());
            }
          });
      return new Round(
          tally.acknowledged,
          shards.stream().filter(shard -> !tally.covers(shard, layer)).toList());
    }

    private Promise<NodePromises> call(String node, int slot, LayerStamp request) {
      Deadline deadline = lane.deadline(NODE_CALL_MILLIS);
      return router.rpc().relays().call(node, slot, StampPromises.ON_NODE, request, deadline);
    }
  }

  /** What the other shards had acknowledged, and those that have not promised the stamp. */
  private record Round(long acknowledged, List<Shard> open) {}

  /** The promises of one round. */
  private static final class Tally {
    private record Given(String node, ReplicaPromise promise) {
      boolean isOf(Member voter, long term) {
        return promise.getTerm() == term
            && promise.getIncarnation() == voter.getIncarnation()
            && node.equals(voter.getNode());
      }
    }

    long acknowledged;
    private final Int2ObjectMap<List<Given>> byShard = new Int2ObjectOpenHashMap<>();

    void add(String node, NodePromises promises) {
      acknowledged = Math.max(acknowledged, promises.getAcknowledged());
      for (ReplicaPromise promise : promises.getReplicasList()) {
        byShard
            .computeIfAbsent(promise.getShard(), unused -> new ArrayList<>(3))
            .add(new Given(node, promise));
      }
    }

    /** A majority would not do, since one of its disks may go back. */
    boolean covers(Shard shard, int layer) {
      List<Given> all = byShard.getOrDefault(shard.getId(), List.of());
      long end = Math.min(shard.getTo(), Keys.firstPosition(layer + 1));
      for (Given given : all) {
        ReplicaPromise leader = given.promise();
        if (leader.getVotersCount() > 0 && leader.getTo() >= end && isUnanimous(leader, all)) {
          return true;
        }
      }
      return false;
    }

    private static boolean isUnanimous(ReplicaPromise leader, List<Given> all) {
      return leader.getVotersList().stream()
          .allMatch(voter -> all.stream().anyMatch(each -> each.isOf(voter, leader.getTerm())));
    }
  }
}
