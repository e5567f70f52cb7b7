package org.branchgraph.core.transaction.snapshot;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;

/**
 * Asks shards themselves whether they have entered the clock's era. One lane does so for those that
 * the {@link Resumptions} lack, since the catalog may be down or out of their reach.
 */
public final class RollCall {
  /** A shard that is missing ends the call, so that a huge branch is not asked again and again. */
  private static final int SHARDS_AT_ONCE = 32;

  enum Result {
    ALL_ENTERED,
    SOME_LATE,
    SOME_CUT_OFF
  }

  private final Fallbacks fallbacks;
  private final Clock clock;
  private final Set<Integer> entered = new HashSet<>();
  private long era;
  private long start;

  public RollCall(Fallbacks fallbacks, Clock clock) {
    this.fallbacks = fallbacks;
    this.clock = clock;
  }

  /** No commit of an earlier era lies above it, on the shards that have answered. */
  long start() {
    return start;
  }

  /** The result holds only if the clock's era is still the one in which the call began. */
  Result ask(List<Shard> shards, Deadline deadline) {
    if (era != clock.era()) {
      era = clock.era();
      start = 0;
      entered.clear();
    }
    List<Shard> unheard = shards.stream().filter(row -> !entered.contains(row.getId())).toList();
    for (List<Shard> batch : Lists.partition(unheard, SHARDS_AT_ONCE)) {
      List<Promise<Fallbacks.Poll>> polls =
          batch.stream().map(row -> fallbacks.poll(row.getId())).toList();
      Result result = Result.ALL_ENTERED;
      for (int i = 0; i < batch.size(); i++) {
        Fallbacks.Poll poll = polls.get(i).await(deadline, "a replica");
        if (!hasEntered(batch.get(i), poll.answers()) && result != Result.SOME_CUT_OFF) {
          result = poll.cutOff() ? Result.SOME_CUT_OFF : Result.SOME_LATE;
        }
      }
      if (result != Result.ALL_ENTERED) {
        return result;
      }
    }
    return Result.ALL_ENTERED;
  }

  private boolean hasEntered(Shard row, List<ReplicaStatus> answers) {
    for (ReplicaStatus status : answers) {
      // After a split that the row does not show, it no longer speaks for the whole range.
      boolean whole =
          status.getShard().getFrom() == row.getFrom() && status.getShard().getTo() == row.getTo();
      if (whole && status.getEra() == era && status.getEraStart() <= clock.now()) {
        start = Math.max(start, status.getEraStart());
        entered.add(row.getId());
      }
    }
    return entered.contains(row.getId());
  }
}
