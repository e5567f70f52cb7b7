package org.branchgraph.core.transaction.session;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;

/**
 * Lets the answers to pipelined reads leave together with those to a lane's commits.
 *
 * <p>Sending an answer costs more than working it out. A lane that gathers answers its commits once
 * in each beat, so a read that waits for that moment shares its packet with whatever else its
 * client has asked for meanwhile.
 */
final class ReplyBursts {
  private static final long FRESH_NANOS = Pace.BEAT_MILLIS * 1_000_000 / 2;

  private final Lane lane;
  private Burst next = new Burst();
  private int commits;

  ReplyBursts(Lane lane) {
    this.lane = lane;
  }

  /** A read that has waited already must not wait again, or the slowest would get slower. */
  static boolean isFresh(long ageNanos) {
    return ageNanos < FRESH_NANOS;
  }

  void commitBegan() {
    commits++;
  }

  void commitAnswered() {
    commits--;
    next.run();
  }

  boolean isOneComing() {
    return commits > 0 && lane.pace().gathers();
  }

  /** Runs the task when a commit is next answered, or after a beat if none is. */
  void join(Runnable send) {
    if (!next.isNeeded()) {
      lane.schedule(Pace.BEAT_MILLIS, next);
    }
    next.sends.add(send);
  }

  private final class Burst implements Lane.Timeout {
    final List<Runnable> sends = new ArrayList<>();

    @Override
    public boolean isNeeded() {
      return !sends.isEmpty();
    }

    @Override
    public void run() {
      if (isNeeded()) {
        next = new Burst();
        sends.forEach(Runnable::run);
        sends.clear();
      }
    }
  }
}
