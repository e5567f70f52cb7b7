package org.branchgraph.raft;

import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.consensus.Leader;

/**
 * Lets a leader be {@linkplain Leader#setThrifty thrifty} while its entries commit and its rounds
 * are confirmed promptly. One that is late may have a slow member to thank, so for a while all
 * followers get everything at once, and any majority will do.
 */
final class Thrift {
  private static final long PROMPT_MILLIS = 10;
  private static final long PAUSE_NANOS = 250_000_000;

  /** Time alone would let a quiet group try again, and wait in vain, with every entry. */
  private static final int PROMPT_STREAK = 4;

  private final Leader leader;
  private final Lane lane;
  private final BooleanSupplier leads;
  private final Runnable wake;
  private Watch watch = new Watch(0, 0);
  private boolean thrifty;
  private int streak = PROMPT_STREAK;
  private long pausedUntilNanos;

  Thrift(Leader leader, Lane lane, BooleanSupplier leads, Runnable wake) {
    this.leads = leads;
    this.leader = leader;
    this.lane = lane;
    this.wake = wake;
    pausedUntilNanos = lane.nanos() + PAUSE_NANOS;
  }

  /** Call it whenever the leader has sent what it has, which is the entries up to the index. */
  void flushed(long lastIndex) {
    if (watch.isNeeded()) {
      return;
    }
    if (leader.commit() < lastIndex || leader.confirmedRound() < leader.round()) {
      streak = Math.min(streak + 1, PROMPT_STREAK);
      watch = new Watch(lastIndex, leader.round());
      lane.schedule(PROMPT_MILLIS, watch);
    }
    if (!thrifty && streak == PROMPT_STREAK && lane.nanos() - pausedUntilNanos > 0) {
      thrifty = true;
      leader.setThrifty(true);
    }
  }

  void pause() {
    pausedUntilNanos = lane.nanos() + PAUSE_NANOS;
    thrifty = false;
    leader.setThrifty(false);
    wake.run();
  }

  private final class Watch implements Lane.Timeout {
    private final long index;
    private final long round;

    Watch(long index, long round) {
      this.index = index;
      this.round = round;
    }

    @Override
    public boolean isNeeded() {
      return leader.commit() < index || leader.confirmedRound() < round;
    }

    @Override
    public void run() {
      if (!isNeeded()) {
        return;
      }
      streak = 0;
      if (thrifty && leads.getAsBoolean()) {
        leader.passOverLate(index, leader.confirmedRound() < round ? round : 0);
        pause();
      }
    }
  }
}
