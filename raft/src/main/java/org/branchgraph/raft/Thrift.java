package org.branchgraph.raft;

import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.consensus.Leader;

/**
 * Lets a leader be {@linkplain Leader#setThrifty thrifty} while entries follow one another closely
 * and commit promptly. One that is late may have a slow member to thank, so for a while all
 * followers get everything at once, and any majority will do.
 */
final class Thrift {
  private static final long PROMPT_MILLIS = 10;
  private static final int BUSY_STREAK = 4;
  private static final long CLOSE_NANOS = Driver.TICK_MILLIS * 1_000_000;
  private static final long PAUSE_NANOS = 2 * CLOSE_NANOS;

  private final Leader leader;
  private final Lane lane;
  private final Runnable wake;
  private long appendedNanos;
  private int streak;
  private long pausedUntilNanos;
  private long lastIndex;
  private boolean watching;

  Thrift(Leader leader, Lane lane, Runnable wake) {
    this.leader = leader;
    this.lane = lane;
    this.wake = wake;
    appendedNanos = lane.nanos();
    pausedUntilNanos = appendedNanos + PAUSE_NANOS;
  }

  void appended(long index) {
    long now = lane.nanos();
    streak = now - appendedNanos < CLOSE_NANOS ? Math.min(streak + 1, BUSY_STREAK) : 0;
    boolean thrifty = streak == BUSY_STREAK && now - pausedUntilNanos > 0;
    leader.setThrifty(thrifty);
    appendedNanos = now;
    lastIndex = index;
    if (thrifty && !watching) {
      watch();
    }
  }

  void pause() {
    pausedUntilNanos = lane.nanos() + PAUSE_NANOS;
    leader.setThrifty(false);
    wake.run();
  }

  private void watch() {
    long index = lastIndex;
    watching = true;
    lane.schedule(
        PROMPT_MILLIS,
        () -> {
          watching = false;
          if (leader.commit() < index) {
            pause();
          } else if (leader.commit() < lastIndex) {
            watch();
          }
        });
  }
}
