package org.branchgraph.core.shard.leader;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Fate;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.state.Prepares;
import org.branchgraph.core.shard.state.ShardState;

/**
 * A leader's answers to those who ask what became of a commit. Finding one may take longer than
 * anybody waits, so a question that is asked again gets the answer of the first time. That is as
 * good as a reply that was long on its way.
 */
final class OutcomeLookups {
  /** An answer that took less is found again in time. */
  private static final long SLOW_NANOS = 50_000_000;

  private static final long KEPT_MILLIS = 600_000;
  private static final int KEPT_MAX = 16_384;

  private final Replica replica;
  private final Lane lane;
  private final ShardState state;
  private final ShardLeader leader;
  private final Map<Refusal, Promise<Fate>> answers = new HashMap<>();

  /** Refusals that are logged but not applied yet. */
  private final Map<CommitId, Integer> refusing = new HashMap<>();

  OutcomeLookups(Replica replica, Lane lane, ShardState state, ShardLeader leader) {
    this.replica = replica;
    this.lane = lane;
    this.state = state;
    this.leader = leader;
  }

  /** The last attempt of the commit that is refused, or 0. */
  int refusedUpTo(CommitId id) {
    int applied = state.refusedUpTo(id);
    return refusing.isEmpty() ? applied : Math.max(applied, refusing.getOrDefault(id, 0));
  }

  /** Closes the door on a commit, and then says how far it had come. */
  Promise<Fate> after(Refusal refusal) {
    Promise<Fate> answer = answers.get(refusal);
    if (answer == null || (answer.isDone() && isOutdated(answer.await()))) {
      long askedNanos = lane.nanos();
      answer = lane.spawn(() -> Invariants.guard(() -> find(refusal)));
      answers.put(refusal, answer);
      answer.onDone(
          done -> {
            boolean slow = lane.nanos() - askedNanos > SLOW_NANOS;
            if (done.failure() == null && slow && answers.size() <= KEPT_MAX) {
              lane.schedule(KEPT_MILLIS, () -> answers.remove(refusal, done));
            } else {
              answers.remove(refusal);
            }
          });
    }
    return answer;
  }

  /** Whoever asks only the keepers is waiting for just that decision. */
  private boolean isOutdated(Fate fate) {
    return fate.getPreparedList().stream()
        .anyMatch(each -> state.prepares.get(CommitAttempt.of(each.getRequest())) == null);
  }

  private Fate find(Refusal refusal) {
    Shard shard = replica.shard();
    CommitId id = refusal.getId();
    CommitAttempt attempt = new CommitAttempt(id, refusal.getAttempt());
    if (refusal.getEffect() == Refusal.Effect.LEAVE && leader.preparedAt(attempt) != 0) {
      if (state.prepares.get(attempt) == null) {
        leader.proposer.nextEntry().await();
      }
      if (state.prepares.get(attempt) instanceof Prepares.Undecided applied) {
        return Fate.newBuilder().addPrepared(brief(applied.prepared(), refusal)).build();
      }
      leader.requireLeading();
    } else if (refusal.getEffect() == Refusal.Effect.WITHDRAW && !mayBeBound(attempt)) {
      leader.proposer.append(Command.newBuilder().setDecision(attempt.decided(0)).build());
    }
    refusing.merge(id, refusal.getAttempt(), Math::max);
    leader.proposer.append(Command.newBuilder().setRefusal(refusal).build()).await();
    refusing.remove(id, refusal.getAttempt());
    leader.requireLeading();

    // In this order, because a decision moves a commit from the one place to the other.
    Fate.Builder fate = Fate.newBuilder().setShard(shard);
    state.prepares.of(id).forEach(each -> fate.addPrepared(brief(each, refusal)));
    Decision committed =
        replica.committedUnder(id, refusal.getSince()).stream()
            .max(Comparator.comparing(each -> each.getAttempt() == refusal.getAttempt()))
            .orElse(null);
    leader.requireLeading();
    if (committed != null) {
      fate.setCommitted(committed);
    } else if (refusal.getSince() < replica.horizon().getJournal()) {
      throw Outcomes.forgotten();
    }
    return fate.build();
  }

  /**
   * Whether anybody but its gateway may have been told that the attempt is prepared here. They have
   * left a refusal, unless that has expired.
   */
  private boolean mayBeBound(CommitAttempt attempt) {
    return refusedUpTo(attempt.id()) >= attempt.number()
        || attempt.id().getSent() + CommitAttempt.ADMISSION_WINDOW < leader.proposer.now();
  }

  /** Whoever asks about one attempt knows its participants already. */
  private static Prepared brief(Prepared prepared, Refusal refusal) {
    CommitRequest.Builder request = Writes.cleared(prepared.getRequest());
    return prepared.toBuilder()
        .setRequest(
            refusal.getAttempt() == CommitAttempt.ALL ? request : request.clearParticipants())
        .build();
  }
}
