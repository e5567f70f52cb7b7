package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INTERNAL;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Stamped;

/**
 * Drives one commit to its end. No request is ever sent twice: an attempt with no answer is settled
 * first, and only one that certainly failed is followed by another. So any failure but {@code
 * OUTCOME_UNKNOWN} means that nothing was committed.
 */
final class Committer {
  /** A commit on more is waited for longer: it is as slow as the slowest, and dear to settle. */
  private static final int FEW_SHARDS = 32;

  /** A replica holds a commit more than four times over on its way into the store. */
  private static final long PART_BYTES_MAX =
      Math.min(Network.FRAME_BYTES_MAX / 2, Runtime.getRuntime().maxMemory() / 4);

  private final Gateway gateway;
  private final Router router;
  private final Deadline deadline;
  private int attempts;
  private int unanswered;

  Committer(Gateway gateway, Deadline deadline) {
    this.gateway = gateway;
    this.deadline = deadline;
    router = gateway.router();
  }

  long commit(CommitRequest.Builder whole) {
    for (int tries = 0; ; tries++) {
      try {
        return router.routed(
            deadline,
            map -> attempt(Participants.split(map, whole.setAttempt(++attempts).build())));
      } catch (Failure failure) {
        if (failure.kind() != LOCKED && failure.kind() != WRONG_REPLICA) {
          throw failure;
        }
        deadline.backOff(tries, failure);
      }
    }
  }

  private long attempt(Map<Integer, CommitRequest> parts) {
    parts.values().forEach(Committer::requireSmallEnough);
    return gateway.replicaRoom.withRoomFor(parts, deadline, () -> send(parts));
  }

  private long send(Map<Integer, CommitRequest> parts) {
    List<Integer> shards = List.copyOf(parts.keySet());
    // Send nothing until every shard has a leader, so that a minority's refusal is certain.
    List<String> leaders = new ArrayList<>(shards.size());
    if (shards.size() > 1) {
      shards.forEach(router::lastLeaderOf);
    }
    shards.forEach(shard -> leaders.add(router.liveLeaderOf(shard, deadline)));
    if (deadline.passed()) {
      throw UNAVAILABLE.because("the commit could not be sent in time; try again");
    }
    List<Promise<Stamped>> replies = new ArrayList<>(shards.size());
    for (CommitRequest part : parts.values()) {
      int index = replies.size();
      Deadline patience =
          router.oneTry(deadline, unanswered + (shards.size() > FEW_SHARDS ? 2 : 0), part);
      replies.add(
          router.send(leaders.get(index), shards.get(index), ShardCalls.COMMIT, part, patience));
    }
    CommitRequest any = parts.values().iterator().next();
    return conclude(new Attempt(any.getId(), any.getAttempt()), shards, replies);
  }

  private static void requireSmallEnough(CommitRequest part) {
    if (part.getSerializedSize() > PART_BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "the commit writes %d MiB to one shard, and nodes with this heap can take %d; split it"
              .formatted(part.getSerializedSize() >> 20, PART_BYTES_MAX >> 20));
    }
  }

  private long conclude(Attempt attempt, List<Integer> shards, List<Promise<Stamped>> replies) {
    long stamp = 0;
    Failure refusal = null;
    List<Integer> involved = new ArrayList<>(shards.size());
    boolean unknown = false;
    for (int i = 0; i < replies.size(); i++) {
      Failure failure = replies.get(i).settle();
      if (failure == null) {
        stamp = Math.max(stamp, replies.get(i).await().getStamp());
      } else if (failure.kind() == NO_REPLY || failure.kind() == INTERNAL) {
        unknown = true;
      } else {
        boolean tellsMore = refusal == null || refusal.isTransient() || failure.kind() == CONFLICT;
        refusal = tellsMore ? failure : refusal;
        continue;
      }
      involved.add(shards.get(i));
    }
    if (refusal != null) {
      gateway.outcomes.announce(attempt.decided(0), involved);
      throw refusal;
    } else if (unknown) {
      return settle(attempt, shards);
    } else if (shards.size() > 1) {
      gateway.outcomes.announce(attempt.decided(stamp), shards);
    }
    return stamp;
  }

  private long settle(Attempt attempt, List<Integer> shards) {
    unanswered++;
    long stamp;
    try {
      stamp = gateway.outcomes.settle(attempt, shards, attempt.id().getSent(), deadline);
    } catch (Failure failure) {
      throw OUTCOME_UNKNOWN.because(
          "the commit was sent, but its fate is not known yet (%s); resolve it to find out"
              .formatted(failure.getMessage()));
    }
    if (stamp == 0) {
      throw WRONG_REPLICA.because("the commit was lost with its shard's leader; try again");
    }
    return stamp;
  }
}
