package org.branchgraph.raft;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * When a member campaigns. The library checks the leader's silence once per random period of its
 * own, which can take two and a half timeouts to notice one; here the check is timed to the end of
 * the timeout itself. Called under the library's timer lock, so it must not call the library.
 */
final class Elections {
  /** Members take turns this far apart, so that votes are seldom split. */
  private static final int TURN_MILLIS = 120;

  private static final int BALLOT_MILLIS = 500;
  private static final int BALLOT_DOUBLINGS_MAX = 3;

  private final AtomicInteger ballots = new AtomicInteger();
  private volatile long leaderSeenNanos = System.nanoTime();
  private volatile int turn;

  void setTurn(int turn) {
    this.turn = turn;
  }

  /** The group has a leader. */
  void settled() {
    leaderSeenNanos = System.nanoTime();
    ballots.set(0);
  }

  long untilCampaign() {
    long silentMillis = (System.nanoTime() - leaderSeenNanos) / 1_000_000;
    long left = Library.ELECTION_TIMEOUT_MILLIS - silentMillis;
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return left >= 0
        ? left + (long) turn * TURN_MILLIS + random.nextInt(10, TURN_MILLIS / 3)
        : random.nextInt(TURN_MILLIS, 3 * TURN_MILLIS);
  }

  /** Longer after each failed ballot, in case the disks or the network are just slow. */
  long untilGivingUp() {
    int doublings = Math.min(ballots.getAndIncrement(), BALLOT_DOUBLINGS_MAX);
    return (long) ThreadLocalRandom.current().nextInt(BALLOT_MILLIS, 2 * BALLOT_MILLIS)
        << doublings;
  }
}
