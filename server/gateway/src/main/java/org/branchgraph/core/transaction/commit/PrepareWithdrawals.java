package org.branchgraph.core.transaction.commit;

import static org.branchgraph.core.shard.Refusal.Effect.LEAVE;
import static org.branchgraph.core.shard.Refusal.Effect.WITHDRAW;

import com.google.protobuf.BoolValue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.route.Outcomes.Finding;

/**
 * What only the gateway can do for a commit on several shards. One for each lane.
 *
 * <p>Say shard A has prepared, and B has fallen silent. A cannot abort by itself: if B has prepared
 * too, the client may have been answered. The gateway knows that it has not answered, so it may
 * <em>withdraw</em> A's prepare, which frees A's locks and aborts the commit.
 *
 * <p>Anybody else concludes that an attempt has committed only from the word of every participant,
 * and a shard that gives its word is <em>bound</em>: it ignores a withdrawal. Each shard's log puts
 * the two in one order, so either all are bound, or nobody ever sees all prepared.
 */
public final class PrepareWithdrawals {
  /** Together with the wait for the prepare's own answer, this outlasts a failover. */
  private static final long SILENCE_MILLIS = 1500;

  private static final int DOUBLINGS_MAX = 4;

  /** Other transactions wait for the withdrawal, so it goes on when the client's time is up. */
  private static final long WITHDRAW_MILLIS_MIN = 2000;

  private final Rpc rpc;
  private final Lane lane;
  private final Outcomes outcomes;
  private final Set<CommitAttempt> underWay = new HashSet<>();

  public PrepareWithdrawals(Rpc rpc, Outcomes outcomes) {
    this.rpc = rpc;
    this.outcomes = outcomes;
    lane = rpc.lane();
    rpc.serveSteps(
        ShardCalls.COORDINATES,
        (slot, asked) ->
            Promise.of(
                BoolValue.of(
                    underWay.contains(new CommitAttempt(asked.getId(), asked.getAttempt())))));
  }

  /** Tells the shard whom to ask before it recovers the prepare. */
  void sign(CommitRequest.Builder prepare) {
    prepare.setGateway(rpc.self()).setGatewaySlot(rpc.ownSlot());
  }

  /** The shards leave the attempt to this gateway while the work runs. */
  long during(CommitAttempt attempt, LongSupplier work) {
    underWay.add(attempt);
    try {
      return work.getAsLong();
    } finally {
      underWay.remove(attempt);
    }
  }

  /**
   * Ends an attempt that no shard has refused, and some have not answered. Returns its stamp, or 0
   * if it never will commit.
   *
   * @param prepared the highest stamp among the answers
   * @param tries how many of the commit's attempts have gone unanswered before
   */
  long settle(
      CommitAttempt attempt,
      List<Integer> shards,
      List<Integer> silent,
      long prepared,
      int tries,
      Deadline deadline) {
    // If none has answered, they are more likely all slow than one stuck.
    int doublings = Math.min(DOUBLINGS_MAX, silent.size() == shards.size() ? tries + 2 : tries);
    Deadline patience = deadline.halfWithin(SILENCE_MILLIS << doublings);
    Promise<Finding> asked =
        outcomes.ask(attempt.refusal(LEAVE, attempt.id().getSent()), silent, patience);
    if (asked.settle() != null) {
      Deadline longer = lane.deadline(Math.max(WITHDRAW_MILLIS_MIN, deadline.millisLeft()));
      return lane.spawn(() -> withdraw(attempt, shards, longer)).await(deadline, "its shards");
    }
    Finding finding = asked.await();
    long stamp = finding.decided() ? finding.stamp() : Math.max(prepared, finding.stamp());
    outcomes.announce(attempt.decided(stamp), shards);
    return stamp;
  }

  /** Earlier answers bound nobody, so from here on only the answers to the withdrawal count. */
  private long withdraw(CommitAttempt attempt, List<Integer> shards, Deadline deadline) {
    Refusal withdrawal = attempt.refusal(WITHDRAW, attempt.id().getSent());
    long stamp = outcomes.ask(withdrawal, shards, deadline).await().stamp();
    outcomes.announce(attempt.decided(stamp), shards);
    return stamp;
  }
}
