package org.branchgraph.core.transaction.commit;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INTERNAL;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.UNORDERED;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Participants.Share;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.plan.Work;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.Views;

/**
 * Drives one commit to its end. No request is ever sent twice: an attempt with no answer is settled
 * first, and only one that certainly failed is followed by another. So any failure but {@code
 * OUTCOME_UNKNOWN} means that nothing was committed.
 */
public final class Committer {
  /** A commit on more is waited for longer: it is as slow as the slowest, and dear to settle. */
  private static final int FEW_SHARDS = 32;

  private static final long BARRIER_MILLIS = 2000;
  private static final int TRIES_BEFORE_WIDE_BARRIER = 3;
  private static final long PART_BYTES_MAX = Network.FRAME_BYTES_MAX / 2;

  private final Router router;
  private final Clock clock;
  private final Views views;
  private final Outcomes outcomes;
  private final ReplicaRoom room;
  private final ShardWindows shardWindows;
  private final AddWindows addWindows;
  private final Deadline deadline;
  private int attempts;
  private int unanswered;
  private boolean retried;

  /** What all of a lane's commits share. */
  public record Factory(
      Router router,
      Clock clock,
      Views views,
      Outcomes outcomes,
      ReplicaRoom room,
      ShardWindows shardWindows,
      AddWindows addWindows) {
    public Committer until(Deadline deadline) {
      return new Committer(this, deadline);
    }
  }

  private Committer(Factory shared, Deadline deadline) {
    router = shared.router();
    clock = shared.clock();
    views = shared.views();
    outcomes = shared.outcomes();
    room = shared.room();
    shardWindows = shared.shardWindows();
    addWindows = shared.addWindows();
    this.deadline = deadline;
  }

  public long commit(CommitRequest.Builder whole) {
    return commit(whole, Caller.SYSTEM);
  }

  public long commit(CommitRequest.Builder whole, Caller author) {
    whole.setToken(author.token());
    attempts = Math.max(attempts, Attempt.beforeFirstOf(whole.getClaim()));
    for (int tries = 0; ; tries++) {
      if (clock.isAgreed()) {
        whole.setExpires(clock.now() + deadline.millisLeft() * Stamps.MILLISECOND);
      }
      try {
        return router.routed(
            deadline,
            map -> {
              permit(author, map, whole);
              return attempt(map, whole.setAttempt(++attempts).build());
            });
      } catch (Failure failure) {
        if (failure.kind() == UNORDERED) {
          placeAfterAllAcknowledged(whole, tries);
        } else if (failure.kind() != LOCKED && failure.kind() != WRONG_REPLICA) {
          throw failure;
        }
        deadline.backOff(tries, failure);
      }
    }
  }

  /** A shard that knows of a later change to the writers sends the commit back here. */
  private static void permit(Caller author, CatalogView map, CommitRequest.Builder whole) {
    if (author.token() != 0) {
      Branch branch = map.branch(whole.getLayer());
      if (branch == null || BranchReader.mayBeErased(branch, map)) {
        throw NoBranch.anyMore();
      }
      author.requireWriterOf(branch);
      whole.setPermittedIn(map.version());
    }
  }

  /**
   * To wait for the other commit's decision would have prepares wait for each other, and most of
   * them abort.
   */
  private void placeAfterAllAcknowledged(CommitRequest.Builder whole, int tries) {
    CatalogView map = router.map();
    Branch branch = map.branch(whole.getLayer());
    boolean wide = map.firstShardsOf(whole.getLayer(), FEW_SHARDS + 1).size() > FEW_SHARDS;
    if (branch == null || branch.getMirror() || (wide && tries < TRIES_BEFORE_WIDE_BARRIER)) {
      return;
    }
    try {
      long latest = views.latest(branch, deadline.halfWithin(BARRIER_MILLIS)).stamp();
      whole.setAfter(Math.max(whole.getAfter(), latest)).setAfterAllAcknowledged(true);
    } catch (Failure failure) {
      // Some other shard may be down. The next try can still pass once the decision has come.
      if (!failure.isTransient()) {
        throw failure;
      }
    }
  }

  private List<Share> split(CatalogView map, CommitRequest whole) {
    long entries = whole.getRecordCount();
    for (int i = 0; i < whole.getReadsCount(); i++) {
      entries += whole.getReads(i).getSpansCount();
    }
    return new Work(deadline)
        .compute(Weights.ENTRY * entries, () -> requireSmallEnough(Participants.split(map, whole)));
  }

  private long attempt(CatalogView map, CommitRequest whole) {
    List<Share> parts = split(map, whole);
    // One that waits for a leader must keep nobody else waiting.
    leadersOf(parts);
    Window.Applicant applicant = new Window.Applicant(whole.getId().getClient(), retried, deadline);
    retried = true;
    LongSupplier send =
        () -> {
          shardWindows.pass(parts, applicant);
          return room.withRoomFor(parts, deadline, () -> send(parts));
        };
    return whole.getOperationsCount() > 0 && map.onlyShardOf(whole.getLayer()) == null
        ? addWindows.during(whole, applicant, send)
        : send.getAsLong();
  }

  private String[] leadersOf(List<Share> parts) {
    if (parts.size() > 1) {
      parts.forEach(part -> router.lastLeaderOf(part.shard()));
    }
    String[] leaders = new String[parts.size()];
    for (int i = 0; i < leaders.length; i++) {
      leaders[i] = router.liveLeaderOf(parts.get(i).shard(), deadline);
    }
    return leaders;
  }

  private long send(List<Share> parts) {
    // Send nothing until every shard has a leader, so that a minority's refusal is certain.
    String[] leaders = leadersOf(parts);
    if (deadline.passed()) {
      throw UNAVAILABLE.because("the commit could not be sent in time; try again");
    }
    List<Promise<Stamped>> replies = new ArrayList<>(leaders.length);
    int tries = unanswered + (leaders.length > FEW_SHARDS ? 2 : 0);
    for (int i = 0; i < leaders.length; i++) {
      Share part = parts.get(i);
      Deadline patience = router.oneTry(deadline, tries, part.request());
      replies.add(
          router.send(leaders[i], part.shard(), ShardCalls.COMMIT, part.request(), patience));
    }
    return leaders.length == 1 && replies.getFirst().settle() == null
        ? replies.getFirst().await().getStamp()
        : conclude(parts, replies);
  }

  private static List<Share> requireSmallEnough(List<Share> parts) {
    for (int i = 0; i < parts.size(); i++) {
      int bytes = parts.get(i).request().getSerializedSize();
      if (bytes > PART_BYTES_MAX) {
        throw INVALID_ARGUMENT.because(
            "the commit writes %s MiB to one shard, and the limit is %s; split it"
                .formatted(bytes >> 20, PART_BYTES_MAX >> 20));
      }
    }
    return parts;
  }

  private long conclude(List<Share> parts, List<Promise<Stamped>> replies) {
    Attempt attempt = new Attempt(parts.getFirst().request().getId(), attempts);
    List<Integer> shards = parts.stream().map(Share::shard).toList();
    long stamp = 0;
    Failure refusal = null;
    Failure readsUnchecked = null;
    List<Integer> involved = new ArrayList<>(shards.size());
    boolean unknown = false;
    for (int i = 0; i < replies.size(); i++) {
      Failure failure = replies.get(i).settle();
      if (failure != null && !isVerdict(failure) && parts.get(i).request().getReadsCount() > 0) {
        readsUnchecked = failure;
      }
      if (failure == null) {
        stamp = Math.max(stamp, replies.get(i).await().getStamp());
      } else if (isSilence(failure)) {
        unknown = true;
      } else {
        boolean tellsMore = refusal == null || refusal.isTransient() || failure.kind() == CONFLICT;
        refusal = tellsMore ? failure : refusal;
        continue;
      }
      involved.add(shards.get(i));
    }
    if (refusal != null) {
      outcomes.announce(attempt.decided(0), involved);
      if (readsUnchecked == null || refusal.isTransient() || refusal.kind() == CONFLICT) {
        throw refusal;
      }
      // An edit that failed because of a stale read deserves another run, not an error.
      throw isSilence(readsUnchecked) ? lostWithLeader() : readsUnchecked;
    } else if (unknown) {
      return settle(attempt, shards);
    } else if (shards.size() > 1) {
      outcomes.announce(attempt.decided(stamp), shards);
    }
    return stamp;
  }

  private long settle(Attempt attempt, List<Integer> shards) {
    unanswered++;
    long stamp;
    try {
      stamp = outcomes.settle(attempt, shards, attempt.id().getSent(), deadline);
    } catch (Failure failure) {
      throw OUTCOME_UNKNOWN.because(
          "the commit was sent, but its fate is not known yet (%s); resolve it to find out"
              .formatted(failure.getMessage()));
    }
    if (stamp == 0) {
      throw lostWithLeader();
    }
    return stamp;
  }

  private static boolean isSilence(Failure failure) {
    return failure.kind() == NO_REPLY || failure.kind() == INTERNAL;
  }

  /** A shard gives one only once it has checked its part of the reads. */
  private static boolean isVerdict(Failure failure) {
    return !failure.isTransient() && !isSilence(failure);
  }

  private static Failure lostWithLeader() {
    return WRONG_REPLICA.because("the commit was lost with its shard's leader; try again");
  }
}
