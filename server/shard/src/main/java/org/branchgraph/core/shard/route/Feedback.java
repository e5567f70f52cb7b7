package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** Learns from how each of a lane's calls ends: of its peer, and of its shard's leader. */
final class Feedback {
  private final Lane lane;
  private final Peers peers;
  private final Members members;
  private final WaitingRoom waiting;
  private final UnlistedShards unlisted;
  private final Int2ObjectMap<Leadership> leaderships = new Int2ObjectOpenHashMap<>();

  Feedback(Lane lane, Peers peers, Members members, WaitingRoom waiting, UnlistedShards unlisted) {
    this.unlisted = unlisted;
    this.lane = lane;
    this.peers = peers;
    this.members = members;
    this.waiting = waiting;
  }

  Leadership leadership(int shard) {
    Leadership leadership = leaderships.get(shard);
    if (leadership == null) {
      leadership = peers.leadership(shard, members);
      leaderships.put(shard, leadership);
    }
    return leadership;
  }

  void note(Peer peer, int shard, @Nullable Failure failure, long sentNanos, Deadline deadline) {
    judge(peer, failure, failure == null, sentNanos, deadline);
    noteForShard(peer, shard, failure);
  }

  void judge(
      Peer peer, @Nullable Failure failure, boolean served, long sentNanos, Deadline deadline) {
    if (peer.isSelf) {
      return;
    }
    if (failure != null && failure.kind() == NO_REPLY) {
      peer.unanswered(!deadline.passed(), lane.nanos());
    } else {
      peer.answered(served, sentNanos, lane.nanos());
    }
  }

  void noteForShard(Peer peer, int shard, @Nullable Failure failure) {
    if (failure != null && (failure.kind() == NO_REPLY || failure.kind() == WRONG_REPLICA)) {
      leadership(shard).refuted(peer);
    } else {
      leadership(shard).served(peer, lane.nanos());
    }
    if (failure == null) {
      waiting.served(shard);
    } else if (failure.kind() == WRONG_SHARD) {
      unlisted.suspectSplitOf(shard);
    }
  }

  static boolean isWorthRepeating(Failure failure) {
    return failure.isTransient() && failure.kind() != WRONG_SHARD;
  }
}
