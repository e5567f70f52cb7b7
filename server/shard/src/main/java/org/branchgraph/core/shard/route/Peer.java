package org.branchgraph.core.shard.route;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.TimeLimits;

/**
 * How another node answers, and so what it may be sent. Thread-safe, and it never waits.
 *
 * <ul>
 *   <li>One that answers promptly is sent every first try at once.
 *   <li>One that has given no prompt answer for a while has a queue. The window of reads that may
 *       be under way to it halves, until it is prompt again.
 *   <li>One that is silent is sent a single call at a time, at growing intervals. Nothing else
 *       makes this node dial it for a shard.
 *   <li>Retries and hedges are paid for from what its answers have earned.
 * </ul>
 *
 * <p>Calls within the node cost no packet, so they have no budget.
 */
final class Peer {
  private static final long MILLISECOND = 1_000_000;

  /** For so long, an answer shows that its node is alive, or still leads. */
  static final long TRUST_NANOS = 500 * MILLISECOND;

  private static final long LATELY_NANOS = 60_000 * MILLISECOND;

  /** For so long, a replica that was overtaken or did not answer is asked last. */
  private static final long AVOIDED_NANOS = 2000 * MILLISECOND;

  private static final long PROMPT_NANOS = TimeLimits.MILLIS.promptAnswer() * MILLISECOND;

  static final int WINDOW_MIN = 8;
  private static final int WINDOW_MAX = 1 << 14;

  private static final int ANSWERS_PER_EXTRA = 10;
  static final int EXTRAS_SAVED_MAX = 100;
  private static final int CREDIT_MAX = ANSWERS_PER_EXTRA * EXTRAS_SAVED_MAX;

  /** Time earns four extras a second, or a peer that has refused all would never be tried again. */
  private static final long NANOS_PER_CREDIT = 25 * MILLISECOND;

  private static final long PROBE_PAUSE_NANOS_MIN = 16 * MILLISECOND;
  private static final long PROBE_PAUSE_NANOS_MAX = 1000 * MILLISECOND;

  /** A node that returns is so noticed after no more than a quarter of its absence. */
  private static final int SILENCE_PER_PAUSE = 4;

  final String node;
  final boolean isSelf;

  private volatile boolean silent;
  private volatile long aliveUntilNanos = Long.MIN_VALUE;
  private volatile long avoidedUntilNanos = Long.MIN_VALUE;
  private long silentSinceNanos;

  private int reads;
  private int window = WINDOW_MAX;

  /** When the window is next halved, unless a prompt answer comes first. */
  private long stalledAtNanos;

  private long credit = CREDIT_MAX;
  private long creditedNanos;

  private final Set<Integer> shardsToAskAbout = new LinkedHashSet<>();
  private long nextProbeNanos = Long.MIN_VALUE;
  private long probedNanos;

  Peer(String node, boolean isSelf) {
    this.node = node;
    this.isSelf = isSelf;
  }

  boolean isSilent() {
    return silent;
  }

  boolean isAlive(long now) {
    return isSelf || now < aliveUntilNanos;
  }

  boolean hasAnsweredLately(long now) {
    return isAlive(now - LATELY_NANOS);
  }

  boolean wasHeardAfter(long nanos) {
    return isAlive(nanos + TRUST_NANOS);
  }

  boolean isAvoided(long now) {
    return now < avoidedUntilNanos;
  }

  void avoid(long now) {
    avoidedUntilNanos = now + AVOIDED_NANOS;
  }

  /** Takes a place in the window if there is one, and pays for the read if it is an extra. */
  synchronized boolean beginRead(boolean extra, long now) {
    if (reads == 0) {
      stalledAtNanos = now + PROMPT_NANOS;
    } else if (now > stalledAtNanos) {
      window = Math.max(WINDOW_MIN, Math.min(window, reads) / 2);
      stalledAtNanos = now + PROMPT_NANOS;
    }
    boolean begins = !isFull() && (!extra || payForExtra(now));
    reads += begins ? 1 : 0;
    return begins;
  }

  synchronized void endRead() {
    reads--;
  }

  synchronized boolean isFull() {
    return reads >= window && !isSelf;
  }

  synchronized boolean payForExtra(long now) {
    long earned = credit == CREDIT_MAX ? 0 : (now - creditedNanos) / NANOS_PER_CREDIT;
    creditedNanos = credit == CREDIT_MAX ? now : creditedNanos + earned * NANOS_PER_CREDIT;
    earn(earned);
    boolean affordable = credit >= ANSWERS_PER_EXTRA;
    credit -= affordable ? ANSWERS_PER_EXTRA : 0;
    return affordable || isSelf;
  }

  /** A retry that succeeded was no waste, so a backlog drains as fast as the peer serves it. */
  synchronized void refundExtra() {
    earn(ANSWERS_PER_EXTRA);
  }

  private void earn(long more) {
    credit = Math.min(CREDIT_MAX, credit + more);
  }

  /** Whether a call may go now that shows if the peer is there. Only one may, of all lanes. */
  synchronized boolean beginProbe(long now) {
    if (now < nextProbeNanos) {
      return false;
    }
    probedNanos = now;
    nextProbeNanos = now + Math.max(PROMPT_NANOS, probePause(now));
    return true;
  }

  /** Of the probe that was begun at that time. */
  synchronized void endProbe(long begunNanos) {
    if (begunNanos == probedNanos) {
      nextProbeNanos = begunNanos + probePause(begunNanos);
    }
  }

  private long probePause(long now) {
    long pause = (now - silentSinceNanos) / SILENCE_PER_PAUSE;
    return silent ? Math.clamp(pause, PROBE_PAUSE_NANOS_MIN, PROBE_PAUSE_NANOS_MAX) : 0;
  }

  synchronized void wantLeaderOf(int shard) {
    shardsToAskAbout.add(shard);
  }

  /** The shards for a question about leaders, which is a probe. None if it may not go now. */
  synchronized List<Integer> beginQuestion(long now) {
    if (shardsToAskAbout.isEmpty() || !beginProbe(now)) {
      return List.of();
    }
    List<Integer> shards = List.copyOf(shardsToAskAbout);
    shardsToAskAbout.clear();
    return shards;
  }

  synchronized void answered(boolean served, long sentNanos, long now) {
    if (silent) {
      silent = false;
      nextProbeNanos = now;
    }
    aliveUntilNanos = now + TRUST_NANOS;
    earn(served ? 1 : 0);
    if (now - sentNanos < PROMPT_NANOS) {
      // It has overtaken the older reads, so those wait for a lock or a disk, and in no queue.
      window = Math.min(WINDOW_MAX, Math.max(window, reads) + 1);
      stalledAtNanos = now + PROMPT_NANOS;
    }
  }

  /** A call that times out beside others that are answered says nothing of the node. */
  synchronized void unanswered(boolean connectionLost, long now) {
    if (!silent && (connectionLost || !isAlive(now))) {
      silent = true;
      silentSinceNanos = now;
      aliveUntilNanos = Long.MIN_VALUE;
    }
  }
}
