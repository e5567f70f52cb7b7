package org.branchgraph.raft;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;

/**
 * When a member campaigns. The library checks the leader's silence once per random period of its
 * own, which can take two and a half timeouts to notice one; here the check is timed to the end of
 * the timeout itself. Called under the library's timer lock, so it must not call the library.
 */
final class Elections {
  /** Members take turns this far apart, so that votes are seldom split. */
  static final int TURN_MILLIS = 120;

  private static final int BALLOT_MILLIS = 500;
  private static final int BALLOT_DOUBLINGS_MAX = 3;

  /** Requests pile up behind a busy group, so its followers give up after two missed beats. */
  private static final int BUSY_TIMEOUT_MILLIS = 600;

  private static final int BUSY_MESSAGES_PER_SECOND = 100;

  private static final ScopedValue<Integer> TIMEOUT_MILLIS = ScopedValue.newInstance();

  private final AtomicInteger ballots = new AtomicInteger();
  private final AtomicBoolean deserted = new AtomicBoolean();
  private volatile long leaderSeenNanos = System.nanoTime();
  private volatile String leader = "";
  private volatile int turn;
  private volatile int timeoutMillis = Library.ELECTION_TIMEOUT_MILLIS;

  /** A race on these only miscounts a little. */
  private long countedSinceNanos = System.nanoTime();

  private int messages;

  /** After how long a silence the library, on this thread, is to give its leader up. */
  static int timeoutInScope() {
    return TIMEOUT_MILLIS.orElse(Library.ELECTION_TIMEOUT_MILLIS);
  }

  /** The leader comes last, and the group is an offset, so that its groups spread over the rest. */
  void takeTurn(int group, Member self, List<Member> others) {
    String leading = leader;
    List<String> heirs =
        Stream.concat(Stream.of(self), others.stream())
            .map(Member::getNode)
            .filter(node -> !node.equals(leading))
            .sorted()
            .toList();
    int place = heirs.indexOf(self.getNode());
    turn = place < 0 ? heirs.size() : Math.floorMod(place + group, heirs.size());
  }

  /** The node leads the group. Empty stands for a leader that is not known. */
  void settled(String node) {
    long now = System.nanoTime();
    leaderSeenNanos = now;
    leader = node;
    deserted.set(false);
    ballots.set(0);
    messages++;
    if (now - countedSinceNanos > TimeUnit.SECONDS.toNanos(1)) {
      boolean busy = messages > BUSY_MESSAGES_PER_SECOND;
      timeoutMillis = busy ? BUSY_TIMEOUT_MILLIS : Library.ELECTION_TIMEOUT_MILLIS;
      countedSinceNanos = now;
      messages = 0;
    }
  }

  /** Returns true if this is the first sign that the leader is gone. */
  boolean lost(String node) {
    return node.equals(leader) && deserted.compareAndSet(false, true);
  }

  /** Whether a connection to the leader has closed, and nothing has come from a leader since. */
  boolean isDeserted() {
    return deserted.get();
  }

  /**
   * The scope in which to ask for or grant a pre-vote. A deserted member does not wait for the
   * timeout; a majority must be deserted too, so one bad connection deposes nobody.
   */
  ScopedValue.Carrier lease() {
    return isDeserted() ? ScopedValue.where(TIMEOUT_MILLIS, 0) : fullLease();
  }

  /** For the regular check, which must leave a candidate that got this member's vote its time. */
  ScopedValue.Carrier fullLease() {
    return ScopedValue.where(TIMEOUT_MILLIS, timeoutMillis);
  }

  boolean isLeaderSilent() {
    return millisUntilSilent() < 0;
  }

  long untilTurn() {
    return (long) turn * TURN_MILLIS + ThreadLocalRandom.current().nextInt(10, TURN_MILLIS / 3);
  }

  long untilCampaign() {
    long left = millisUntilSilent();
    return left >= 0
        ? left + untilTurn()
        : ThreadLocalRandom.current().nextInt(TURN_MILLIS, 3 * TURN_MILLIS);
  }

  private long millisUntilSilent() {
    return timeoutMillis - (System.nanoTime() - leaderSeenNanos) / 1_000_000;
  }

  /** Longer after each failed ballot, in case the disks or the network are just slow. */
  long untilGivingUp() {
    int doublings = Math.min(ballots.getAndIncrement(), BALLOT_DOUBLINGS_MAX);
    return (long) ThreadLocalRandom.current().nextInt(BALLOT_MILLIS, 2 * BALLOT_MILLIS)
        << doublings;
  }
}
