package org.branchgraph.core.shard;

import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;

/**
 * When one lane's leaders propose their next log entries: at once, or together on a beat.
 *
 * <p>An entry costs far more than a command, so a busy lane spends a part of the latency budget on
 * gathering them. But clients that wait for each commit send less when they have to wait longer. No
 * count tells the two kinds of load apart, so the lane finds out: every few seconds it does the
 * opposite for a moment, and keeps the beat unless that costs commands. The moment is the same on
 * all nodes, since such a client is slowed by every lane that it uses.
 */
final class Linger {
  private static final long BEAT_MILLIS = 4;
  private static final long SLOT = 100 * Stamps.MILLISECOND;
  private static final int SLOTS_PER_TRIAL = 24;

  /** With fewer commands in a slot, a beat would gather hardly more than one. */
  private static final int COMMANDS_MIN = 40;

  /** The share of its commands that the beat may seem to cost, on top of chance. */
  private static final double LOSS_MAX = 0.1;

  private final Lane lane;
  private final Clock clock;
  private long slot;
  private int commands;

  /** Of a slot outside the trials, smoothed. */
  private double usualCommands;

  private boolean usesBeat;

  Linger(Lane lane, Clock clock) {
    this.lane = lane;
    this.clock = clock;
  }

  void noteCommand() {
    advance();
    commands++;
  }

  /** Runs the task when the next entries are due. */
  void onBeat(Runnable task) {
    advance();
    if (usualCommands >= COMMANDS_MIN && usesBeat != isTrial()) {
      lane.onMultipleOf(BEAT_MILLIS, task);
    } else {
      lane.execute(task);
    }
  }

  private boolean isTrial() {
    return slot % SLOTS_PER_TRIAL == 0;
  }

  private void advance() {
    long now = clock.now() / SLOT;
    if (now <= slot) {
      return;
    }
    if (now > slot + 1) {
      usualCommands = 0;
    } else if (!isTrial()) {
      usualCommands += (commands - usualCommands) / 4;
    } else if (usualCommands >= COMMANDS_MIN) {
      double with = usesBeat ? usualCommands : commands;
      double without = usesBeat ? commands : usualCommands;
      usesBeat = without - with <= LOSS_MAX * without + 2 * Math.sqrt(without);
    }
    slot = now;
    commands = 0;
  }
}
