package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.route.Outcomes;

/**
 * Refuses a commit whose id another has. Each id has a position in the layer, and the shard that
 * holds it takes part in the commit, so that it sees all which have that id. One for each lane.
 */
public final class IdChecks {
  private static final long PARENT_MILLIS = 2000;

  private final Lane lane;
  private final Outcomes outcomes;

  /** The transactions whose commits have arrived, and are in neither prepares nor journal yet. */
  private final ListMultimap<CommitId, Long> arrived = ArrayListMultimap.create(0, 1);

  public IdChecks(Lane lane, Outcomes outcomes) {
    this.lane = lane;
    this.outcomes = outcomes;
  }

  static Failure reused() {
    return INVALID_ARGUMENT.because("another commit has the same id; give each its own");
  }

  /** As {@link ShardLeader#commit}, but it waits. */
  public Stamped commit(Replica replica, CommitRequest request) {
    ShardLeader leader = replica.requireLeader();
    CommitId id = request.getId();
    Long owner = request.getClaim().getOwner();
    replica.requireHolds(request.getIdPosition());
    leader.requireWelcome(request);
    if (!arrived.get(id).stream().allMatch(owner::equals)) {
      throw reused();
    }
    arrived.put(id, owner);
    try {
      Shard shard = replica.shard();
      if (!replica.committedUnder(id, id.getSent()).isEmpty() || isInParent(shard, id)) {
        throw reused();
      }
      leader.requireLeading();
      return leader.commit(request).await();
    } finally {
      arrived.remove(id, owner);
    }
  }

  private boolean isInParent(Shard shard, CommitId id) {
    Refusal ofNoAttempt = Refusal.newBuilder().setId(id).setSince(id.getSent()).build();
    try {
      return outcomes.committedBeforeBirth(shard, ofNoAttempt, lane.deadline(PARENT_MILLIS)) != 0;
    } catch (Failure unanswered) {
      throw WRONG_REPLICA.because(
          "the commit's id could not be checked: " + unanswered.getMessage());
    }
  }
}
