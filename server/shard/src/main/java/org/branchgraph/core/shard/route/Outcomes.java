package org.branchgraph.core.shard.route;

import static org.branchgraph.core.shard.Refusal.Effect.BIND;

import com.google.protobuf.Empty;
import java.util.List;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Fate;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.ShardCalls;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a commit took effect, and makes that final: every participant first refuses the
 * commit if it has not seen it, so all who ask get the same answer. An outcome is the commit's
 * stamp, or 0 if it never will commit.
 */
public final class Outcomes {
  /** For so long, or for the retention, shards remember how commits ended. */
  public static final long KEPT_MIN = 2 * 3600 * Stamps.SECOND;

  private static final long ANNOUNCE_MILLIS = 2000;

  /**
   * Each takes a fiber, which no request pays for. Beyond so many, a decision is sent only once.
   */
  private static final int REPEATED_MAX = 2048;

  /**
   * What some participants have said of an attempt.
   *
   * @param decided one has committed it at the stamp, or with 0 never will. Otherwise all have
   *     prepared it, and the stamp is the highest of theirs.
   */
  public record Finding(boolean decided, long stamp) {}

  private final Router router;
  private final Bundles bundles;
  private int announcing;

  public Outcomes(Router router) {
    this.router = router;
    bundles = new Bundles(router);
  }

  /** Settles one attempt, which cannot have committed below the given stamp. */
  public long settle(
      CommitAttempt attempt, List<Integer> participants, long since, Deadline deadline) {
    long stamp = ask(attempt.refusal(BIND, since), participants, deadline).await().stamp();
    if (participants.size() > 1) {
      announce(attempt.decided(stamp), participants);
    }
    return stamp;
  }

  /** Waits until the participants can be called, if that needs no catalog. */
  public void findParticipants(CommitRequest request, Deadline deadline) {
    router.findUnknown(request.getLayer(), request.getParticipantsList(), deadline);
  }

  /** Settles a prepare that lists all participants. */
  public long settle(Prepared prepared, Deadline deadline) {
    CommitRequest request = prepared.getRequest();
    Invariants.check(!request.getOnlyKeepers(), "only all participants together commit an attempt");
    CommitAttempt attempt = CommitAttempt.of(request);
    long stamp = settle(attempt, request.getParticipantsList(), prepared.getStamp(), deadline);
    if (request.getParticipantsCount() == 1) {
      // A leader prepared it on its own account, and did not get to log the decision.
      announce(attempt.decided(stamp), request.getParticipantsList());
    }
    return stamp;
  }

  /**
   * Sends the refusal to some of an attempt's participants. It ends as soon as one answer decides
   * the matter, however long another shard stays silent. Does not wait.
   */
  public Promise<Finding> ask(Refusal refusal, List<Integer> shards, Deadline deadline) {
    Poll poll = new Poll(refusal.getAttempt(), shards.size());
    bundles
        .callLeaders(shards, ShardCalls.REFUSE, refusal, deadline)
        .forEach(answer -> answer.onDone(poll::count));
    return poll.finding;
  }

  /** Settles all attempts of a commit. Each of them had the holder of the anchor take part. */
  public long resolve(CommitId id, long anchor, Deadline deadline) {
    Refusal refusal =
        Refusal.newBuilder().setId(id).setAttempt(CommitAttempt.ALL).setSince(id.getSent()).build();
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
      long stamp =
          prepared.getRequest().getOnlyKeepers()
              ? settleAtKeeper(prepared.getRequest(), refusal, deadline)
              : settle(prepared, deadline);
      if (stamp != 0) {
        return stamp;
      }
    }
    return committedBeforeBirth(fate.getShard(), refusal, deadline);
  }

  private long settleAtKeeper(CommitRequest request, Refusal ofAll, Deadline deadline) {
    int keeper = request.getParticipants(0);
    Fate fate = router.leaderCall(keeper, ShardCalls.REFUSE, ofAll, deadline);
    if (prepareOf(fate, request.getAttempt()) instanceof Prepared listing) {
      return settle(listing, deadline);
    }
    Refusal ofAttempt = CommitAttempt.of(request).refusal(BIND, ofAll.getSince());
    Finding finding = ask(ofAttempt, List.of(keeper), deadline).await();
    Invariants.check(finding.decided(), "a refused attempt does not prepare");
    return finding.stamp();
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
    bundles.callLeaders(
        participants,
        ShardCalls.DECIDE,
        decision,
        deadline,
        shard -> tell(shard, decision, deadline));
  }

  private Promise<Empty> tell(int shard, Decision decision, Deadline deadline) {
    if (announcing >= REPEATED_MAX) {
      return router.likelyLeaderOf(shard) instanceof String leader
          ? router.send(leader, shard, ShardCalls.DECIDE, decision, deadline)
          : Promise.failed(Failure.Kind.UNAVAILABLE.because("the shard's leader is not known"));
    }
    announcing++;
    Promise<Empty> told =
        router.lane().spawn(() -> router.leaderCall(shard, ShardCalls.DECIDE, decision, deadline));
    told.onDone(unused -> announcing--);
    return told;
  }

  private static @Nullable Prepared prepareOf(Fate fate, int attempt) {
    return fate.getPreparedList().stream()
        .filter(prepared -> prepared.getRequest().getAttempt() == attempt)
        .findFirst()
        .orElse(null);
  }

  /** Counts the answers to one refusal as they come. */
  private static final class Poll {
    final Promise<Finding> finding = new Promise<>();
    private final int attempt;
    private int awaited;
    private long highest;
    private @Nullable Failure unanswered;

    Poll(int attempt, int asked) {
      this.attempt = attempt;
      awaited = asked;
    }

    void count(Promise<Fate> answer) {
      if (answer.failure() != null) {
        unanswered = answer.failure();
      } else if (answer.await().getCommitted().getAttempt() == attempt) {
        finding.complete(new Finding(true, answer.await().getCommitted().getStamp()));
      } else if (prepareOf(answer.await(), attempt) instanceof Prepared prepared) {
        highest = Math.max(highest, prepared.getStamp());
      } else {
        finding.complete(new Finding(true, 0));
      }
      awaited--;
      if (awaited == 0 && unanswered != null) {
        finding.fail(unanswered);
      } else if (awaited == 0) {
        finding.complete(new Finding(false, highest));
      }
    }
  }
}
