package org.branchgraph.core.transaction.commit;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INTERNAL;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.AttemptOutcome.Busy;
import org.branchgraph.core.transaction.commit.AttemptOutcome.Committed;
import org.branchgraph.core.transaction.commit.AttemptOutcome.Failed;
import org.branchgraph.core.transaction.commit.AttemptOutcome.RouteOutdated;
import org.branchgraph.core.transaction.commit.AttemptOutcome.Unfinished;
import org.branchgraph.core.transaction.commit.AttemptOutcome.Unordered;
import org.branchgraph.core.transaction.commit.Participants.Share;
import org.branchgraph.core.transaction.plan.RequestBudget;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Drives one commit to its end. No request is ever sent twice: an attempt with no answer is settled
 * first, and only one that certainly failed is followed by another. So any failure but {@code
 * OUTCOME_UNKNOWN} means that nothing was committed.
 */
public final class Committer {
  /** In place of a stamp: its source could make no request yet. */
  public static final long UNFINISHED = -1;

  /** A commit on more shards gets more time: it waits for the slowest, and is costly to settle. */
  private static final int FEW_SHARDS = 32;

  /** The wait for a shard's next leader. It is short, since the other shards hold their locks. */
  private static final long NEXT_LEADER_MILLIS = 500;

  private static final int NEXT_LEADERS_MAX = 3;

  private static final long BARRIER_MILLIS = 2000;
  private static final long BARRIER_WAIT_MILLIS = 20;

  /** A barrier on healthy shards takes no longer than so many refused attempts. */
  private static final int TRIES_PER_BARRIER = 5;

  private static final int TRIES_BEFORE_WIDE_BARRIER = 3;
  private static final int SMALL_RECORDS_MAX = 64;
  private static final int SMALL_BYTES_MAX = 64 << 10;
  private static final long PART_BYTES_MAX = Network.FRAME_BYTES_MAX / 2;

  private final Router router;
  private final Clock clock;
  private final Views views;
  private final Outcomes outcomes;
  private final PrepareWithdrawals withdrawals;
  private final ReplicaRoom room;
  private final ShardWindows shardWindows;
  private final AddWindows addWindows;
  private final Deadline deadline;
  private CommitRequest.@Nullable Builder request;
  private int attempts;
  private int tries;
  private int unanswered;
  private boolean hasTried;

  /** A stamp at or above all that was acknowledged before the commit began. */
  private @Nullable Promise<Long> barrier;

  /** What all of a lane's commits share. */
  public record Factory(
      Router router,
      Clock clock,
      Views views,
      Outcomes outcomes,
      PrepareWithdrawals withdrawals,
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
    withdrawals = shared.withdrawals();
    room = shared.room();
    shardWindows = shared.shardWindows();
    addWindows = shared.addWindows();
    this.deadline = deadline;
  }

  public long commit(CommitRequest.Builder whole) {
    return commit(() -> whole, Caller.SYSTEM);
  }

  /** Returns the commit's stamp, or {@link #UNFINISHED}. */
  public long commit(CommitSource source, Caller author) {
    int pauses = 0;
    int splits = 0;
    while (true) {
      switch (attempt(source, author)) {
        case Committed(long stamp) -> {
          return stamp;
        }
        case Unfinished() -> {
          return UNFINISHED;
        }
        case Busy(Failure why) -> deadline.backOff(pauses++, why);
        case Unordered(Failure why, long tookMillis) -> {
          placeAfterAllAcknowledged(Invariants.present(request, "a request"), pauses, tookMillis);
          deadline.backOff(pauses++, why);
        }
        case RouteOutdated(Failure why, CatalogView map) -> {
          deadline.backOff(splits++, why);
          router.replaceOutdated(map, deadline);
        }
        case Failed(Failure why) -> {
          source.requireWorthAnother(why);
          request = null;
          pauses = 0;
        }
      }
    }
  }

  /** How many attempts it has begun. */
  public int tries() {
    return tries;
  }

  private AttemptOutcome attempt(CommitSource source, Caller author) {
    tries++;
    try {
      request = request != null ? request : source.nextRequest();
    } catch (Failure failure) {
      return new Failed(failure);
    }
    return request == null ? new Unfinished() : attempt(request, source, author);
  }

  private AttemptOutcome attempt(CommitRequest.Builder whole, CommitSource source, Caller author) {
    attempts = Math.max(attempts, CommitAttempt.beforeFirstOf(whole.getClaim()));
    whole.setToken(author.token());
    if (clock.isAgreed()) {
      whole.setExpires(clock.now() + deadline.millisLeft() * Stamps.MILLISECOND);
    }
    long beganNanos = router.lane().nanos();
    CatalogView map = router.map();
    try {
      source.requireAllowedBy(map);
      permit(author, map, whole);
      return new Committed(dispatch(map, whole.setAttempt(++attempts).build(), author.user()));
    } catch (Failure failure) {
      return switch (failure.kind()) {
        case LOCKED, WRONG_REPLICA -> new Busy(failure);
        case UNORDERED -> new Unordered(failure, (router.lane().nanos() - beganNanos) / 1_000_000);
        case WRONG_SHARD -> new RouteOutdated(failure, map);
        default -> new Failed(failure);
      };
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
   * For a commit that overwrites an undecided prepare, which may have been acknowledged. A barrier
   * gives a stamp above all such. Waiting for the decision instead would have prepares wait for
   * each other, and most of them abort. But the barrier needs every shard, and one may be stuck. So
   * the commit also keeps trying without it, and passes once the decision has come.
   */
  private void placeAfterAllAcknowledged(CommitRequest.Builder whole, int tries, long tryMillis) {
    CatalogView map = router.map();
    Branch branch = map.branch(whole.getLayer());
    boolean wide = map.firstShardsOf(whole.getLayer(), FEW_SHARDS + 1).size() > FEW_SHARDS;
    if (branch == null || branch.getMirror() || (wide && tries < TRIES_BEFORE_WIDE_BARRIER)) {
      return;
    }
    if (barrier == null || barrier.failure() != null) {
      Deadline patience = deadline.halfWithin(BARRIER_MILLIS);
      barrier = router.lane().spawn(() -> views.aboveAcknowledged(branch, patience));
    }
    if (!barrier.endsBy(deadline.halfWithin(BARRIER_WAIT_MILLIS + TRIES_PER_BARRIER * tryMillis))) {
      return;
    }
    Failure failure = barrier.failure();
    if (failure == null) {
      whole.setAfter(Math.max(whole.getAfter(), barrier.await())).setAfterAllAcknowledged(true);
    } else if (!failure.isTransient()) {
      throw failure;
    }
  }

  private List<Share> split(CatalogView map, CommitRequest whole) {
    long entries = whole.getRecordCount();
    for (int i = 0; i < whole.getReadsCount(); i++) {
      entries += whole.getReads(i).getSpansCount();
    }
    return new RequestBudget(deadline)
        .compute(
            Weights.ENTRY * entries,
            () -> requireSmallEnough(Participants.split(map, whole, withdrawals)));
  }

  private long dispatch(CatalogView map, CommitRequest whole, String user) {
    Shard only = map.onlyShardOf(whole.getLayer());
    if (only != null && !hasTried && isSmall(whole) && isLedHere(only.getId())) {
      hasTried = true;
      return sendHere(only.getId(), whole);
    }
    List<Share> parts = split(map, whole);
    // One that waits for a leader must keep nobody else waiting.
    leadersOf(parts);
    Window.Applicant applicant =
        new Window.Applicant(user, whole.getId().getClient(), hasTried, deadline);
    hasTried = true;
    LongSupplier send =
        () -> {
          shardWindows.pass(parts, applicant);
          // Once it holds locks others wait for it, so it no longer waits for its user's turn.
          return room.withRoomFor(
              parts, deadline, () -> Fiber.scheduledBy(router.lane(), () -> send(parts)));
        };
    return whole.getOperationsCount() > 0 && map.onlyShardOf(whole.getLayer()) == null
        ? addWindows.during(whole, applicant, send)
        : send.getAsLong();
  }

  private static boolean isSmall(CommitRequest whole) {
    return whole.getRecordCount() <= SMALL_RECORDS_MAX
        && whole.getReadsCount() + whole.getOperationsCount() == 0
        && whole.getSerializedSize() <= SMALL_BYTES_MAX;
  }

  private boolean isLedHere(int shard) {
    return router.replicaHere(shard) instanceof Replica replica && replica.isLeader();
  }

  /** There is nothing to split, no leader to find, no window to pass and no room to book. */
  private long sendHere(int shard, CommitRequest whole) {
    deadline.account().cover(Weights.onReplica(whole), deadline);
    requireTimeLeft();
    Deadline patience = router.oneTry(deadline, unanswered, whole);
    Promise<Stamped> reply = router.send(router.self(), shard, ShardCalls.COMMIT, whole, patience);
    return reply.settle() == null
        ? reply.await().getStamp()
        : coordinate(List.of(new Share(shard, whole)), List.of(reply));
  }

  private void requireTimeLeft() {
    if (deadline.passed()) {
      throw UNAVAILABLE.because("the commit could not be sent in time; try again");
    }
  }

  private String[] leadersOf(List<Share> parts) {
    if (parts.size() == 1) {
      return new String[] {router.recentLeaderOf(parts.getFirst().shard(), deadline)};
    }
    if (parts.size() > FEW_SHARDS) {
      // In turn, the wait for one would outlast the others' answers, and each would be asked anew.
      return Parallel.map(
              router.lane(),
              parts,
              parts.size(),
              part -> router.liveLeaderOf(part.shard(), deadline))
          .toArray(String[]::new);
    }
    parts.forEach(part -> router.lastLeaderOf(part.shard()));
    String[] leaders = new String[parts.size()];
    for (int i = 0; i < leaders.length; i++) {
      leaders[i] = router.liveLeaderOf(parts.get(i).shard(), deadline);
    }
    return leaders;
  }

  private long send(List<Share> parts) {
    // Send nothing until every shard has a leader, so that a minority's refusal is certain.
    String[] leaders = leadersOf(parts);
    requireTimeLeft();
    List<Bundles.Call<CommitRequest>> calls = new ArrayList<>(leaders.length);
    for (int i = 0; i < leaders.length; i++) {
      calls.add(new Bundles.Call<>(leaders[i], parts.get(i).shard(), parts.get(i).request()));
    }
    int tries = unanswered + (leaders.length > FEW_SHARDS ? 2 : 0);
    List<Promise<Stamped>> replies =
        new Bundles(router).sendOnce(calls, ShardCalls.COMMIT, deadline, tries);
    if (leaders.length == 1 && replies.getFirst().settle() == null) {
      return replies.getFirst().await().getStamp();
    }
    boolean wide = leaders.length > FEW_SHARDS;
    return coordinate(parts, wide ? followingLeaders(parts, replies, tries) : replies);
  }

  /**
   * Among thousands of shards some leader has always just changed, so no attempt would ever pass. A
   * node that does not lead has done nothing, and its part of the same attempt goes to the next.
   */
  private List<Promise<Stamped>> followingLeaders(
      List<Share> parts, List<Promise<Stamped>> firstReplies, int tries) {
    List<Promise<Stamped>> replies = new ArrayList<>(parts.size());
    for (Share part : parts) {
      Promise<Stamped> reply = new Promise<>();
      firstReplies
          .get(replies.size())
          .onDone(
              first ->
                  reply.follow(
                      missedLeader(first)
                          ? router.lane().spawn(() -> sendToNextLeader(part, first, tries))
                          : first));
      replies.add(reply);
    }
    return replies;
  }

  private Stamped sendToNextLeader(Share part, Promise<Stamped> first, int tries) {
    Deadline patience = deadline.halfWithin(NEXT_LEADER_MILLIS);
    Promise<Stamped> reply = first;
    for (int sent = 0; sent < NEXT_LEADERS_MAX && missedLeader(reply); sent++) {
      Promise<String> leader = router.lane().spawn(() -> router.leaderOf(part.shard(), patience));
      if (leader.settle() != null) {
        break;
      }
      Deadline oneTry = router.oneTry(deadline, tries, part.request());
      reply = router.send(leader.await(), part.shard(), ShardCalls.COMMIT, part.request(), oneTry);
      reply.settle();
    }
    return reply.await();
  }

  private static boolean missedLeader(Promise<?> reply) {
    return reply.failure() instanceof Failure failure && failure.kind() == WRONG_REPLICA;
  }

  private long coordinate(List<Share> parts, List<Promise<Stamped>> replies) {
    CommitAttempt attempt = CommitAttempt.of(parts.getFirst().request());
    return withdrawals.during(attempt, () -> conclude(attempt, parts, replies));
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

  private long conclude(CommitAttempt attempt, List<Share> parts, List<Promise<Stamped>> replies) {
    List<Integer> shards = parts.stream().map(Share::shard).toList();
    long stamp = 0;
    Failure refusal = null;
    Failure readsUnchecked = null;
    List<Integer> involved = new ArrayList<>(shards.size());
    List<Integer> silent = new ArrayList<>(0);
    for (int i = 0; i < replies.size(); i++) {
      Failure failure = replies.get(i).settle();
      if (failure != null && !isVerdict(failure) && parts.get(i).request().getReadsCount() > 0) {
        readsUnchecked = failure;
      }
      if (failure == null) {
        stamp = Math.max(stamp, replies.get(i).await().getStamp());
      } else if (isSilence(failure)) {
        silent.add(shards.get(i));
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
    } else if (!silent.isEmpty()) {
      return settle(attempt, shards, silent, stamp);
    } else if (shards.size() > 1) {
      outcomes.announce(attempt.decided(stamp), shards);
    }
    return stamp;
  }

  private long settle(
      CommitAttempt attempt, List<Integer> shards, List<Integer> silent, long prepared) {
    int tries = unanswered++;
    long stamp;
    try {
      stamp =
          shards.size() == 1
              ? outcomes.settle(attempt, shards, attempt.id().getSent(), deadline)
              : withdrawals.settle(attempt, shards, silent, prepared, tries, deadline);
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
