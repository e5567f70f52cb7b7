package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Queues strong transactions that fight over an entity, so that each reads it and commits in turn
 * instead of all but one failing. It is only advice: a turn runs out after a moment, which also
 * ends any deadlock, and the commit's own checks decide.
 */
final class Reservations {
  /** Several round trips on a busy network: a turn that runs out early costs a retry. */
  private static final long FIRST_TURN_MILLIS = 100;

  private static final long HURRIED_TURN_MILLIS = 10;
  private static final int DOUBLINGS_MAX = 1;
  private static final int QUEUE_MAX = 1024;

  private static final long ABSENCE_NANOS_MAX = 2_000_000_000;

  /** However often its owner reads again, a turn lasts at most so many of its lengths. */
  private static final int LENGTHS_MAX = 3;

  private static final Comparator<Claim> QUEUE_ORDER =
      Comparator.comparing((Claim claim) -> !claim.getHolding()).thenComparing(Claims.OLDEST_FIRST);

  private static final class Turn {
    final Claim claim;
    final long beganNanos;
    final Promise<Done> ended = new Promise<>();
    long renewedNanos;

    Turn(Claim claim, long beganNanos) {
      this.claim = claim;
      this.beganNanos = beganNanos;
      renewedNanos = beganNanos;
    }

    long millisLeft(long nowNanos) {
      long length = FIRST_TURN_MILLIS << Math.min(claim.getRetries(), DOUBLINGS_MAX);
      return Math.min(
          length - (nowNanos - renewedNanos) / 1_000_000,
          LENGTHS_MAX * length - (nowNanos - beganNanos) / 1_000_000);
    }
  }

  /**
   * A place in a queue. Its owner keeps it by asking again, and is passed over while it is not
   * asking, so one that has died or given up delays nobody.
   *
   * @param called true once the turn has come, and false once the wait is over
   */
  private record Place(Claim claim, long askedNanos, Promise<Boolean> called) {}

  private static final class Queue {
    final Map<Long, Place> byOwner = new LinkedHashMap<>();
    @Nullable Turn current;
  }

  private final Lane lane;
  private final Long2ObjectMap<Queue> queues = new Long2ObjectOpenHashMap<>();

  Reservations(Lane lane) {
    this.lane = lane;
  }

  /** Whose turn it is at the entity, if anyone's. */
  @Nullable Claim holder(long position) {
    Turn turn = current(position);
    return turn == null ? null : turn.claim;
  }

  /** Begins a turn, unless there is one. */
  void take(long position, Claim claim) {
    if (!queues.containsKey(position)) {
      queues.put(position, new Queue());
      begin(position, claim);
    }
  }

  /** If it is the claim's turn, its time counts from now. */
  void renew(long position, Claim claim) {
    Turn turn = current(position);
    if (turn != null && turn.claim.getOwner() == claim.getOwner()) {
      turn.renewedNanos = lane.nanos();
    }
  }

  /** Waits for a turn, if the queue has room. Returns false if the time runs out first. */
  boolean await(long position, Claim claim, long millis) {
    take(position, claim);
    Turn turn = Invariants.present(current(position), "a turn");
    Map<Long, Place> places = queues.get(position).byOwner;
    if (turn.claim.getOwner() == claim.getOwner()
        || (places.size() >= QUEUE_MAX && !places.containsKey(claim.getOwner()))) {
      return true;
    }
    Promise<Boolean> called = new Promise<>();
    places.put(claim.getOwner(), new Place(claim, lane.nanos(), called));

    if (claim.getHolding()) {
      hurry(position, turn, claim);
    }
    lane.schedule(
        millis,
        () -> {
          if (!called.isDone()) {
            called.complete(false);
          }
        });
    return called.await();
  }

  /** The two may be waiting for each other, so the older one does not wait long. */
  private void hurry(long position, Turn turn, Claim waiter) {
    if (Claims.OLDEST_FIRST.compare(waiter, turn.claim) < 0) {
      long usedMillis = (lane.nanos() - turn.beganNanos) / 1_000_000;
      lane.schedule(Math.max(0, HURRIED_TURN_MILLIS - usedMillis), () -> end(position, turn));
    }
  }

  /** The end of someone else's turn at an entity that the footprint writes, if there is one. */
  @Nullable Promise<Done> obstacle(Footprint footprint, Claim claim) {
    if (queues.isEmpty()) {
      return null;
    }
    for (long position : footprint.positions().toLongArray()) {
      Turn turn = current(position);
      if (turn != null
          && turn.claim.getOwner() != claim.getOwner()
          && footprint.writesOwnedAt(position)) {
        return turn.ended;
      }
    }
    return null;
  }

  void release(Footprint footprint, Claim claim) {
    if (queues.isEmpty()) {
      return;
    }
    for (long position : footprint.positions().toLongArray()) {
      Turn turn = current(position);
      if (turn != null && turn.claim.getOwner() == claim.getOwner()) {
        end(position, turn);
      }
    }
  }

  private @Nullable Turn current(long position) {
    Queue queue = queues.get(position);
    return queue == null ? null : queue.current;
  }

  private void begin(long position, Claim claim) {
    Turn turn = new Turn(claim, lane.nanos());
    queues.get(position).current = turn;
    endInTime(position, turn);
  }

  private void endInTime(long position, Turn turn) {
    long left = turn.millisLeft(lane.nanos());
    if (left > 0 && !turn.ended.isDone()) {
      lane.schedule(left, () -> endInTime(position, turn));
    } else {
      end(position, turn);
    }
  }

  private void end(long position, Turn turn) {
    if (turn.ended.isDone()) {
      return;
    }
    // Waiting writers wake first, so they go before the next turn and do not spoil it.
    turn.ended.complete(Done.DONE);
    Map<Long, Place> places = queues.get(position).byOwner;
    Place next = next(places);
    if (next == null) {
      queues.remove(position);
      return;
    }
    places.remove(next.claim().getOwner());
    begin(position, next.claim());
    next.called().complete(true);
  }

  /** The oldest of those that hold up others elsewhere, or else the oldest. */
  private @Nullable Place next(Map<Long, Place> places) {
    long now = lane.nanos();
    places
        .values()
        .removeIf(place -> place.called().isDone() && now - place.askedNanos() > ABSENCE_NANOS_MAX);
    return places.values().stream()
        .filter(each -> !each.called().isDone())
        .min(Comparator.comparing(Place::claim, QUEUE_ORDER))
        .orElse(null);
  }
}
