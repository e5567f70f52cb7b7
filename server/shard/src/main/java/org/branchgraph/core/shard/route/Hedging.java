package org.branchgraph.core.shard.route;

import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Says when one of a lane's calls is so late that another node is worth asking. */
public final class Hedging {
  /** A call is late after two or three of these. Calls made within one share a timer. */
  private static final long TICK_MILLIS = 8;

  private static final int TICKS_MIN = 3;

  /** When all replies are slow none is late, and hedges would only wake the nodes that rest. */
  private static final int TIMES_USUAL = 4;

  private static final int REPLIES_AVERAGED = 256;

  /** If the lane itself is slow, calls to all peers are late, and no peer's budget would bind. */
  private static final int CALLS_PER_HEDGE = 10;

  private static final int CREDIT_MAX = 100 * CALLS_PER_HEDGE;

  private final Lane lane;
  private Timer timer = new Timer();
  private long lateAtMillis = Long.MIN_VALUE;
  private long usualNanos;
  private int credit = CREDIT_MAX;

  public Hedging(Lane lane) {
    this.lane = lane;
  }

  /** Ends with the reply, or once a healthy node would have given it. */
  public Promise<Done> doneOrLate(Promise<?> reply) {
    long now = Math.floorDiv(lane.nanos(), 1_000_000);
    long ticks = Math.max(TICKS_MIN, TIMES_USUAL * usualNanos / 1_000_000 / TICK_MILLIS);
    long due = (Math.floorDiv(now, TICK_MILLIS) + ticks) * TICK_MILLIS;
    if (due != lateAtMillis || !timer.isNeeded()) {
      timer = new Timer();
      lane.schedule(due - now, timer);
      lateAtMillis = due;
    }
    Promise<Done> woken = new Promise<>();
    Timer shared = timer;
    shared.waiting++;
    reply.onDone(
        unused -> {
          shared.waiting--;
          woken.complete(Done.DONE);
        });
    woken.follow(shared.late);
    return woken;
  }

  public void noteReply(long tookNanos) {
    usualNanos += (tookNanos - usualNanos) / REPLIES_AVERAGED;
    credit = Math.min(CREDIT_MAX, credit + 1);
  }

  public boolean mayHedge() {
    return credit >= CALLS_PER_HEDGE;
  }

  public void noteHedge() {
    credit -= CALLS_PER_HEDGE;
  }

  /** It wakes no lane whose calls have all been answered. */
  private static final class Timer implements Lane.Timeout {
    final Promise<Done> late = new Promise<>();
    int waiting;

    @Override
    public boolean isNeeded() {
      return waiting > 0;
    }

    @Override
    public void run() {
      late.complete(Done.DONE);
    }
  }
}
