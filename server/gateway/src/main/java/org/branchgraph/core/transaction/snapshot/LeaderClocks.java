package org.branchgraph.core.transaction.snapshot;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.witness.MarkReader;

/**
 * Finds a stamp at or above every acknowledged commit of a branch, by asking its witnesses, or else
 * the leaders of all its shards. Unlike a barrier it logs nothing, and does without a shard that is
 * silent, so that one lost shard does not stop the others.
 */
public final class LeaderClocks {
  /** Enough for a second try, if the first went to a deposed leader. */
  private static final long ROUND_MILLIS = 1000;

  /** While a question to it is open, a shard holds up no further round. */
  private static final long QUESTION_MILLIS = 10_000;

  private static final long SLOW_MILLIS = 5000;
  private static final long PAUSE_MILLIS = 200;
  private static final int UNBUNDLED_MAX = 64;
  private static final StatusRequest QUESTION = StatusRequest.newBuilder().setConfirm(true).build();

  /** The highest stamp, and whether all shards have told theirs. */
  record Reading(long stamp, boolean complete) {
    static final Reading NONE = new Reading(0, false);
  }

  private final Router router;
  private final MarkReader witnesses;
  private final Bundles bundles;
  private final Map<Integer, Batcher<Done, Reading>> rounds = new HashMap<>();
  private final Map<Integer, Deadline> troubledUntil = new HashMap<>();
  private final Set<Integer> overdue = new HashSet<>();

  public LeaderClocks(Router router, MarkReader witnesses) {
    this.router = router;
    this.witnesses = witnesses;
    bundles = new Bundles(router);
  }

  /** Asks at once. The result waits for the answers. */
  Supplier<Reading> read(int layer, Deadline deadline) {
    Supplier<Reading> first = join(layer, deadline);
    return () -> {
      Reading reading = first.get();
      return reading.complete() ? noteComplete(layer, reading) : persist(layer, reading, deadline);
    };
  }

  private Reading noteComplete(int layer, Reading reading) {
    troubledUntil.remove(layer);
    return reading;
  }

  /**
   * Among many leaders one is often slow, and the witnesses are some seconds away. So a stamp is
   * withheld at once only after that has lasted.
   */
  private Reading persist(int layer, Reading first, Deadline deadline) {
    if (!witnesses.areDue(layer)) {
      return first;
    }
    Lane lane = router.lane();
    Deadline trouble = troubledUntil.computeIfAbsent(layer, unused -> lane.deadline(SLOW_MILLIS));
    Deadline patience = deadline.halfWithin(trouble.millisLeft());
    Reading best = first;
    while (!trouble.passed() && patience.millisLeft() > PAUSE_MILLIS) {
      lane.sleep(PAUSE_MILLIS);
      Reading next = join(layer, patience).get();
      if (next.complete()) {
        return noteComplete(layer, next);
      }
      best = next.stamp() > best.stamp() ? next : best;
    }
    return best;
  }

  private Supplier<Reading> join(int layer, Deadline deadline) {
    rounds.keySet().removeIf(each -> router.map().branch(each) == null);
    Deadline patience = deadline.halfWithin(2 * ROUND_MILLIS);
    Promise<Reading> round =
        rounds
            .computeIfAbsent(layer, unused -> new Batcher<>(router.lane(), all -> ask(layer)))
            .submit(Done.DONE);
    return () -> round.endsBy(patience) && round.failure() == null ? round.await() : Reading.NONE;
  }

  private Reading ask(int layer) {
    Deadline patience = router.lane().deadline(ROUND_MILLIS);
    OptionalLong witnessed = witnesses.read(layer, patience);
    if (witnessed.isPresent()) {
      return new Reading(witnessed.getAsLong(), true);
    }
    witnesses.request(layer);
    return router.routed(patience, map -> ask(layer, map.shardsOf(layer), patience));
  }

  private Reading ask(int layer, List<Shard> shards, Deadline patience) {
    List<Shard> asked = shards.stream().filter(shard -> !overdue.contains(shard.getId())).toList();
    List<Promise<ReplicaStatus>> answers = send(asked.stream().map(Shard::getId).toList());
    long stamp = 0;
    int told = 0;
    for (int i = 0; i < asked.size(); i++) {
      Shard shard = asked.get(i);
      Promise<ReplicaStatus> answer = answers.get(i);
      if (!answer.endsBy(patience)) {
        overdue.add(shard.getId());
        answer.onDone(unused -> overdue.remove(shard.getId()));
      } else if (answer.failure() == null) {
        ReplicaStatus status = router.requireUnsplit(layer, shard, answer.await());
        stamp = Math.max(stamp, status.getAcknowledged());
        told++;
      }
    }
    return new Reading(stamp, told == shards.size());
  }

  /** A bundle first looks for its leaders, and is as late as the last of its shards. */
  private List<Promise<ReplicaStatus>> send(List<Integer> shards) {
    Lane lane = router.lane();
    Deadline deadline = lane.deadline(QUESTION_MILLIS);
    return shards.size() > UNBUNDLED_MAX
        ? bundles.callLeaders(shards, ShardCalls.LEADER_STATUS, QUESTION, deadline)
        : shards.stream()
            .map(
                shard ->
                    lane.spawn(
                        () ->
                            router.leaderCall(shard, ShardCalls.LEADER_STATUS, QUESTION, deadline)))
            .toList();
  }
}
