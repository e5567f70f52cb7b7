package org.branchgraph.core.shard;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.leader.ShardLeader;
import org.jspecify.annotations.Nullable;

/**
 * Has all of a node's replicas of a layer promise a stamp, for one call. Once every voter of a
 * shard has done so in its leader's term, nothing more is stamped at or below it: the leader's
 * clock is past it, and any successor hears of it with its votes.
 */
public final class StampPromises {
  public static final Method<LayerStamp, NodePromises> ON_NODE =
      new Method<>("shard.promise", LayerStamp.parser(), NodePromises.parser());

  /** The furthest ahead that a stamp is waited for, so that it takes no shard ahead with it. */
  public static final long LEAD_MILLIS_MAX = 100;

  private static final Method<LayerStamp, NodePromises> ON_LANE =
      new Method<>("shard.promise-on-lane", LayerStamp.parser(), NodePromises.parser());

  private static final long OTHER_LANE_MILLIS = 1000;

  /** A replica, and the leader that it was when the request came. */
  private record Asked(Replica replica, @Nullable ShardLeader leader) {}

  private final Rpc rpc;
  private final Clock clock;
  private final Replicas replicas;

  /** One for each lane that holds shards. */
  private final List<Integer> slots = new ArrayList<>();

  StampPromises(Rpc rpc, Clock clock, Replicas replicas) {
    this.rpc = rpc;
    this.clock = clock;
    this.replicas = replicas;
  }

  void serve() {
    Set<Integer> lanes = new HashSet<>();
    for (int slot = 1; lanes.add(rpc.otherLaneFor(slot)); slot++) {
      slots.add(slot);
    }
    rpc.serveSteps(ON_NODE, (slot, request) -> onNode(request));
    rpc.serve(ON_LANE, (slot, request) -> onLane(request));
  }

  private Promise<NodePromises> onNode(LayerStamp request) {
    Deadline deadline = rpc.lane().deadline(OTHER_LANE_MILLIS);
    return Promise.all(
            slots.stream()
                .map(slot -> rpc.call(rpc.self(), slot, ON_LANE, request, deadline))
                .toList())
        .map(
            lanes -> {
              NodePromises.Builder all = NodePromises.newBuilder();
              for (NodePromises lane : lanes) {
                all.addAllReplicas(lane.getReplicasList())
                    .setAcknowledged(Math.max(all.getAcknowledged(), lane.getAcknowledged()));
              }
              return all.build();
            });
  }

  private NodePromises onLane(LayerStamp request) {
    clock.requireAgreed();
    long stamp = request.getStamp();
    long acknowledged = 0;
    List<Asked> asked = new ArrayList<>();
    for (Replica replica : Iterables.filter(replicas.all(), each -> holds(each, request))) {
      ShardLeader leader = replica.leader();
      asked.add(new Asked(replica, leader));
      if (leader != null) {
        acknowledged = Math.max(acknowledged, leader.forkClosings.expectPromise());
      }
    }
    long leadMillis = Math.ceilDiv(stamp - clock.now(), Stamps.MILLISECOND);
    if (!asked.isEmpty() && leadMillis > 0 && leadMillis <= 2 * LEAD_MILLIS_MAX) {
      asked.getFirst().replica().log().prepareToPromise();
      rpc.lane().sleep(leadMillis);
    }
    NodePromises.Builder promises = NodePromises.newBuilder().setAcknowledged(acknowledged);
    for (Asked each : asked) {
      Fiber.giveWayIfDue();
      if (promise(each.replica(), each.leader(), stamp) instanceof ReplicaPromise promise) {
        promises.addReplicas(promise);
      }
    }
    return promises.build();
  }

  private static boolean holds(Replica replica, LayerStamp request) {
    return replica.shard().getTo() > Keys.firstPosition(request.getLayer())
        && replica.shard().getFrom() < Keys.firstPosition(request.getLayer() + 1);
  }

  private static @Nullable ReplicaPromise promise(
      Replica replica, @Nullable ShardLeader leader, long stamp) {
    if (leader != null && !(leader.equals(replica.leader()) && leader.proposer.promise(stamp))) {
      return null;
    }
    ReplicatedLog.Promised promised = replica.log().promise(stamp);
    if (promised == null || (leader != null && promised.term() != leader.proposer.term())) {
      return null;
    }
    ReplicaPromise.Builder promise =
        ReplicaPromise.newBuilder()
            .setShard(replica.id())
            .setTerm(promised.term())
            .setIncarnation(promised.member().getIncarnation());
    if (leader != null) {
      promise.addAllVoters(replica.log().members()).setTo(replica.shard().getTo());
    }
    return promise.build();
  }
}
