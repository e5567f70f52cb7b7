package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Queues strong transactions that fight over an entity, so that each reads it and commits in turn
 * instead of all but one failing. It is only advice: a turn runs out after a moment, which also
 * ends any deadlock, and the commit's own checks decide.
 */
final class Reservations {
  private static final long FIRST_TURN_MILLIS = 15;
  private static final int DOUBLINGS_MAX = 4;
  private static final int QUEUE_MAX = 1024;

  private record Turn(Claim claim, Promise<Done> begun, Promise<Done> ended) {}

  private final Lane lane;

  /** The head of each queue has the turn. */
  private final Long2ObjectMap<Queue<Turn>> queues = new Long2ObjectOpenHashMap<>();

  Reservations(Lane lane) {
    this.lane = lane;
  }

  /** Waits for a turn if this is a retry or others are queuing; false if it took none. */
  boolean reserve(long position, Claim claim) {
    Queue<Turn> queue = queues.get(position);
    if (queue == null) {
      if (claim.getRetries() == 0) {
        return false;
      }
      queue = new ArrayDeque<>();
      queues.put(position, queue);
    } else if (queue.size() >= QUEUE_MAX
        || queue.element().claim().getOwner() == claim.getOwner()) {
      return false;
    }
    Turn turn = new Turn(claim, new Promise<>(), new Promise<>());
    queue.add(turn);
    if (queue.size() == 1) {
      begin(position, turn);
    }
    turn.begun().await();
    return true;
  }

  /** The end of someone else's turn at an entity that the footprint writes, if there is one. */
  @Nullable Promise<Done> obstacle(Footprint footprint, Claim claim) {
    if (queues.isEmpty()) {
      return null;
    }
    for (long position : footprint.positions().toLongArray()) {
      Turn turn = current(position);
      if (turn != null
          && turn.claim().getOwner() != claim.getOwner()
          && footprint.writesAt(position)) {
        return turn.ended();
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
      if (turn != null && turn.claim().getOwner() == claim.getOwner()) {
        end(position, turn);
      }
    }
  }

  private @Nullable Turn current(long position) {
    Queue<Turn> queue = queues.get(position);
    return queue == null ? null : queue.element();
  }

  private void begin(long position, Turn turn) {
    turn.begun().complete(Done.DONE);
    long millis = FIRST_TURN_MILLIS << Math.min(turn.claim().getRetries(), DOUBLINGS_MAX);
    lane.schedule(millis, () -> end(position, turn));
  }

  private void end(long position, Turn turn) {
    if (turn.ended().isDone()) {
      return;
    }
    // Waiting writers wake first, so they go before the next turn and do not spoil it.
    turn.ended().complete(Done.DONE);
    Queue<Turn> queue = queues.get(position);
    queue.remove();
    if (queue.isEmpty()) {
      queues.remove(position);
    } else {
      begin(position, queue.element());
    }
  }
}
