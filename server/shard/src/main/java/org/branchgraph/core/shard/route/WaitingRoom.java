package org.branchgraph.core.shard.route;

import static org.branchgraph.core.runtime.Failure.Kind.OVERLOADED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Holds a lane's calls that cannot be sent yet, in a line for each shard. They cost no packet here.
 *
 * <p>All of them wait out an election. But a shard that stays stuck would gather every request that
 * needs it, until those had taken all of the lane's places and memory. So after a few seconds its
 * line is cut short, and further calls are refused at once. The first few wait for as long as their
 * callers allow, so a program with little under way just sees a pause.
 */
final class WaitingRoom {
  /** Longer than an election. */
  static final long STUCK_AFTER_MILLIS = 3000;

  static final int PLACES_WHEN_STUCK = 64;

  /** Half of the requests that a lane admits. */
  static final int WAITING_MAX = 4096;

  private static final long TICK_MILLIS_MIN = 2;
  private static final long TICK_MILLIS_MAX = 32;
  private static final int WAIT_PER_TICK = 32;

  private record Waiter(
      BooleanSupplier attempt, Deadline deadline, Promise<?> result, long sinceNanos) {}

  private final Lane lane;
  private final IntFunction<Failure> timeout;
  private final Int2ObjectMap<Line> lines = new Int2ObjectOpenHashMap<>();
  private int waiting;

  /** The function says what to tell a call to that shard whose time has run out here. */
  WaitingRoom(Lane lane, IntFunction<Failure> timeout) {
    this.lane = lane;
    this.timeout = timeout;
  }

  /** Waits until the attempt, which itself must not wait, gives something. */
  <T> T await(int shard, Deadline deadline, Supplier<@Nullable T> attempt) {
    Promise<T> result = new Promise<>();
    BooleanSupplier succeeds =
        () -> {
          T found = attempt.get();
          if (found != null) {
            result.complete(found);
          }
          return found != null;
        };
    if (!succeeds.getAsBoolean()) {
      enter(shard, deadline, succeeds, result);
    }
    return result.await();
  }

  /** Repeats an attempt that has just failed until it returns true, or else fails the result. */
  void enter(int shard, Deadline deadline, BooleanSupplier attempt, Promise<?> result) {
    Line line = lines.get(shard);
    if (line == null) {
      line = new Line(shard);
      lines.put(shard, line);
      lane.schedule(TICK_MILLIS_MIN, line::tick);
    }
    line.keepOrRefuse(new Waiter(attempt, deadline, result, lane.nanos()), line.waiters.size());
  }

  /** A call to the shard has succeeded, so it is not stuck, and there may be room for another. */
  void served(int shard) {
    if (!lines.isEmpty() && lines.get(shard) instanceof Line line) {
      line.servedNanos = lane.nanos();
      line.reconsiderSoon();
    }
  }

  /** Spares the shard's calls the wait for their next tick. */
  void reconsider(int shard) {
    if (lines.get(shard) instanceof Line line) {
      line.reconsiderSoon();
    }
  }

  static Failure unreachable(int shard) {
    return UNAVAILABLE.because(
        "no majority of shard " + shard + " can be reached; see `branchgraph status`");
  }

  private final class Line {
    private final int shard;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long servedNanos = lane.nanos();
    private boolean reconsidering;

    Line(int shard) {
      this.shard = shard;
    }

    /** Ticks also notice what the node's other lanes have learned, or have left room for. */
    void tick() {
      reconsider();
      if (waiters.isEmpty()) {
        lines.remove(shard);
      } else {
        long pause = millisSince(servedNanos) / WAIT_PER_TICK;
        lane.schedule(Math.clamp(pause, TICK_MILLIS_MIN, TICK_MILLIS_MAX), this::tick);
      }
    }

    void reconsiderSoon() {
      if (!reconsidering) {
        reconsidering = true;
        lane.execute(this::reconsider);
      }
    }

    private void reconsider() {
      reconsidering = true;
      for (int left = waiters.size(), ahead = 0; left > 0; left--) {
        Waiter waiter = waiters.remove();
        waiting--;
        if (waiter.deadline().passed()) {
          waiter.result().fail(timeout.apply(shard));
        } else if (!waiter.attempt().getAsBoolean()) {
          keepOrRefuse(waiter, ahead++);
        }
      }
      reconsidering = false;
    }

    void keepOrRefuse(Waiter waiter, int ahead) {
      boolean stuck = millisSince(Math.min(waiter.sinceNanos(), servedNanos)) > STUCK_AFTER_MILLIS;
      if (ahead < PLACES_WHEN_STUCK || (!stuck && waiting < WAITING_MAX)) {
        waiters.add(waiter);
        waiting++;
      } else {
        // Clients take any other refusal to another node, whose call would be as stuck.
        waiter
            .result()
            .fail(
                OVERLOADED.because(
                    "too many calls wait for shard "
                        + shard
                        + ", which is overloaded or has no majority; see `branchgraph status`"));
      }
    }

    private long millisSince(long nanos) {
      return (lane.nanos() - nanos) / 1_000_000;
    }
  }
}
