package org.branchgraph.core.runtime;

import java.util.function.BooleanSupplier;

/**
 * The time by which a caller wants an answer.
 *
 * @param abandoned whether the caller is known to have left before then. Work goes on unless it
 *     asks.
 * @param account pays for the memory that work for this caller takes
 * @param endsAtCut the caller can ask another node, so a read does not wait for a shard that has no
 *     replica within reach
 */
public record Deadline(
    Lane lane, long nanos, BooleanSupplier abandoned, Account account, boolean endsAtCut) {
  public static final long LONGEST_PAUSE_MILLIS = 100;

  /** About as much as work can allocate in the millisecond before it gives way. */
  private static final long BYTES_PER_TURN = 1 << 20;

  public Deadline(Lane lane, long nanos) {
    this(lane, nanos, () -> false, Account.UNMETERED, false);
  }

  public Deadline abandonedWhen(BooleanSupplier callerHasLeft) {
    return new Deadline(lane, nanos, callerHasLeft, account, endsAtCut);
  }

  public Deadline chargedTo(Account payer) {
    return new Deadline(lane, nanos, abandoned, payer, endsAtCut);
  }

  public Deadline endingAtCut() {
    return new Deadline(lane, nanos, abandoned, account, true);
  }

  public long millisLeft() {
    return Math.max(0, (nanos - lane.nanos()) / 1_000_000);
  }

  public boolean passed() {
    return millisLeft() == 0;
  }

  /** This deadline, or the given time from now if that comes sooner. */
  public Deadline within(long millis) {
    return within(millis, lane.nanos());
  }

  /** As {@link #within}, and with no more than half of the time that is left. */
  public Deadline halfWithin(long millis) {
    long now = lane.nanos();
    return within(Math.min(millis, Math.max(0, nanos - now) / 2_000_000), now);
  }

  private Deadline within(long millis, long now) {
    return millis < (nanos - now) / 1_000_000
        ? new Deadline(lane, now + millis * 1_000_000, abandoned, account, endsAtCut)
        : this;
  }

  /** Lets the lane's other work run, and ends work whose caller no longer waits for it. */
  public void giveWay(String doing) {
    lane.sleep(0);
    account.handle(BYTES_PER_TURN);
    if (passed() || abandoned.getAsBoolean()) {
      throw Failure.Kind.UNAVAILABLE.because("timed out " + doing + "; allow a longer timeout");
    }
  }

  /** Pauses before another try, longer for later ones; throws the cause if time has run out. */
  public void backOff(int tries, Failure cause) {
    long pause = pauseMillis(tries);
    if (pause >= millisLeft()) {
      throw cause;
    }
    lane.sleep(pause);
  }

  /** The pause of {@link #backOff}, for a caller that has no fiber. */
  public long pauseMillis(int tries) {
    return 1 + lane.random().nextLong(Math.min(LONGEST_PAUSE_MILLIS, 1L << Math.min(tries, 10)));
  }
}
