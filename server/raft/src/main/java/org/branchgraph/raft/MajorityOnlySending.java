package org.branchgraph.raft;

import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.consensus.RaftLeader;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader be {@linkplain RaftLeader#setThrifty thrifty} while its entries commit and its
 * rounds are confirmed promptly. One that is late may have a slow member to thank, so for a while
 * all followers get everything at once, and any majority will do.
 */
final class MajorityOnlySending {
  private static final long PROMPT_MILLIS_MIN = 10;
  private static final long PROMPT_MILLIS_MAX = 30;

  /** With a fixed limit, busy machines would give thrift up just when they need it most. */
  private static final int TIMES_USUAL = 3;

  private static final long PAUSE_NANOS = 250_000_000;

  /** Time alone would let a quiet group try again, and wait in vain, with every entry. */
  private static final int PROMPT_STREAK = 4;

  private final RaftLeader leader;
  private final Lane lane;
  private final Lateness lateness;
  private final BooleanSupplier leads;
  private final Runnable wake;
  private @Nullable Watch watch;
  private boolean thrifty;
  private long rankedVersion;

  /** What the fastest majority takes. It rises only while all followers are asked. */
  private long usualNanos;

  private int streak = PROMPT_STREAK;
  private long pausedUntilNanos;

  MajorityOnlySending(
      RaftLeader leader, Lane lane, Lateness lateness, BooleanSupplier leads, Runnable wake) {
    this.lateness = lateness;
    this.leads = leads;
    this.leader = leader;
    this.lane = lane;
    this.wake = wake;
    pausedUntilNanos = lane.nanos() + PAUSE_NANOS;
  }

  /** Call it whenever the leader has sent what it has, which is the entries up to the index. */
  void flushed(long lastIndex) {
    if (watch != null) {
      if (watch.isNeeded()) {
        return;
      }
      long excess = lane.nanos() - watch.beganNanos - usualNanos;
      usualNanos += (thrifty ? Math.min(0, excess) : excess) / PROMPT_STREAK;
      watch = null;
    }
    if (leader.commit() < lastIndex || leader.confirmedRound() < leader.round()) {
      streak = Math.min(streak + 1, PROMPT_STREAK);
      watch = new Watch(lastIndex, leader.round());
      lane.schedule(
          Math.clamp(TIMES_USUAL * usualNanos / 1_000_000, PROMPT_MILLIS_MIN, PROMPT_MILLIS_MAX),
          watch);
    }
    if (!thrifty && streak == PROMPT_STREAK && lane.nanos() - pausedUntilNanos > 0) {
      thrifty = true;
      leader.setThrifty(true);
      rank();
    } else if (thrifty && rankedVersion != lateness.version()) {
      rank();
    }
  }

  private void rank() {
    rankedVersion = lateness.version();
    leader.rankFollowers(lateness.promptFirst());
    wake.run();
  }

  void pause() {
    leader.setThrifty(false);
    turnToAll();
  }

  private void turnToAll() {
    pausedUntilNanos = lane.nanos() + PAUSE_NANOS;
    thrifty = false;
    leader.turnToAll();
    wake.run();
  }

  private final class Watch implements Lane.Timeout {
    private final long index;
    private final long round;
    private final long beganNanos = lane.nanos();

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
        leader.owing(index, leader.confirmedRound() < round ? round : 0).forEach(lateness::note);
        turnToAll();
      }
    }
  }
}
