package org.branchgraph.core.shard.route;

import java.util.List;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Fate;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.ShardCalls;

/**
 * Finds out whether a commit took effect, and makes that final: every participant first refuses the
 * commit if it has not seen it, so all who ask get the same answer. Each method returns the
 * commit's stamp, or 0 if it never will commit.
 */
public final class Outcomes {
  /** For so long, or for the retention, shards remember how commits ended. */
  public static final long KEPT_MIN = 2 * 3600 * Stamps.SECOND;

  private static final long ANNOUNCE_MILLIS = 2000;

  /**
   * Each takes a fiber, which no request pays for. Beyond so many, a decision is sent only once.
   */
  private static final int REPEATED_MAX = 2048;

  private final Router router;
  private int announcing;

  public Outcomes(Router router) {
    this.router = router;
  }

  /** Settles one attempt, which cannot have committed below the given stamp. */
  public long settle(Attempt attempt, List<Integer> participants, long since, Deadline deadline) {
    Refusal refusal =
        Refusal.newBuilder()
            .setId(attempt.id())
            .setAttempt(attempt.number())
            .setSince(since)
            .build();
    List<Promise<Fate>> fates =
        participants.stream()
            .map(
                shard ->
                    deadline
                        .lane()
                        .spawn(
                            () -> router.leaderCall(shard, ShardCalls.REFUSE, refusal, deadline)))
            .toList();
    long stamp = verdict(attempt, fates);
    if (participants.size() > 1) {
      announce(attempt.decided(stamp), participants);
    }
    return stamp;
  }

  public long settle(Prepared prepared, Deadline deadline) {
    CommitRequest request = prepared.getRequest();
    Attempt attempt = Attempt.of(request);
    long stamp = settle(attempt, request.getParticipantsList(), prepared.getStamp(), deadline);
    if (request.getParticipantsCount() == 1) {
      // A leader prepared it on its own account, and did not get to log the decision.
      announce(attempt.decided(stamp), request.getParticipantsList());
    }
    return stamp;
  }

  /** Settles all attempts of a commit. Each of them had the holder of the anchor take part. */
  public long resolve(CommitId id, long anchor, Deadline deadline) {
    Refusal refusal =
        Refusal.newBuilder().setId(id).setAttempt(Attempt.ALL).setSince(id.getSent()).build();
    Refusal anchored = refusal.toBuilder().setAnchor(anchor).build();
    Fate fate =
        router.routed(
            deadline,
            map ->
                router.leaderCall(
                    map.shardAt(anchor).getId(), ShardCalls.REFUSE, anchored, deadline));
    if (fate.hasCommitted()) {
      return fate.getCommitted().getStamp();
    }
    for (Prepared prepared : fate.getPreparedList()) {
      long stamp = settle(prepared, deadline);
      if (stamp != 0) {
        return stamp;
      }
    }
    return committedBeforeBirth(fate.getShard(), refusal, deadline);
  }

  /**
   * If the shard was split off since, the commit may be in its parent's journal. No prepare is open
   * across a split.
   */
  public long committedBeforeBirth(Shard shard, Refusal refusal, Deadline deadline) {
    if (shard.getBornAt() < refusal.getSince() || shard.getParent() == 0) {
      return 0;
    } else if (router.map().shard(shard.getParent()) == null) {
      throw forgotten();
    }
    Fate fate = router.leaderCall(shard.getParent(), ShardCalls.REFUSE, refusal, deadline);
    return fate.hasCommitted()
        ? fate.getCommitted().getStamp()
        : committedBeforeBirth(fate.getShard(), refusal, deadline);
  }

  public static Failure forgotten() {
    return Failure.Kind.EXPIRED.because("the commit is too old for its outcome to be known");
  }

  /** Tells the participants, without waiting: one that does not hear will ask. */
  public void announce(Decision decision, List<Integer> participants) {
    Deadline deadline = router.lane().deadline(ANNOUNCE_MILLIS);
    for (int shard : participants) {
      if (announcing < REPEATED_MAX) {
        announcing++;
        router
            .lane()
            .spawn(() -> router.leaderCall(shard, ShardCalls.DECIDE, decision, deadline))
            .onDone(unused -> announcing--);
      } else if (router.lastLeaderOf(shard) instanceof String leader) {
        router.send(leader, shard, ShardCalls.DECIDE, decision, deadline);
      }
    }
  }

  private static long verdict(Attempt attempt, List<Promise<Fate>> fates) {
    long stamp = 0;
    Failure unanswered = null;
    for (Promise<Fate> answer : fates) {
      if (answer.settle() != null) {
        unanswered = answer.failure();
        continue;
      }
      Fate fate = answer.await();
      if (fate.getCommitted().getAttempt() == attempt.number()) {
        return fate.getCommitted().getStamp();
      }
      long prepared = preparedAt(fate, attempt);
      if (prepared == 0) {
        return 0;
      }
      stamp = Math.max(stamp, prepared);
    }
    if (unanswered != null) {
      throw unanswered;
    }
    return stamp;
  }

  private static long preparedAt(Fate fate, Attempt attempt) {
    return fate.getPreparedList().stream()
        .filter(prepared -> prepared.getRequest().getAttempt() == attempt.number())
        .mapToLong(Prepared::getStamp)
        .findFirst()
        .orElse(0);
  }
}
