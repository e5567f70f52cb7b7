package org.branchgraph.raft;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out within some round trips that one peer has fallen silent, for all members of a lane that
 * follow it. It probes the peer when a steady stream of messages breaks off, or when a caller has
 * waited in vain. So a quiet group costs nothing. A wrong verdict costs an election at most.
 */
final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final long MILLISECOND = 1_000_000;

  /** Of a stream that is watched. The gaps of a slower one would cost too many probes. */
  private static final long USUAL_GAP_NANOS_MAX = 12 * MILLISECOND;

  private static final long GAP_NANOS_MAX = 3 * USUAL_GAP_NANOS_MAX;
  private static final long SILENCE_MILLIS_MIN = 14;

  /** A shorter stall costs less than a change of leader. */
  private static final long PATIENCE_NANOS_MIN = 24 * MILLISECOND;

  private static final int TIMES_ROUND_TRIP = 3;
  private static final int ROUND_TRIPS_KEPT = 16;

  /** How often a stream's peer is probed anyway, which measures the round trip. */
  private static final long MEASURE_NANOS = 1000 * MILLISECOND;

  /** Each silence that is acted on doubles the patience, and this much time halves it again. */
  private static final long BACK_OFF_NANOS = 4000 * MILLISECOND;

  /** With more, the election timeout would come first. */
  private static final int DOUBLINGS_MAX = 6;

  private static final long STEP_MILLIS = 4;

  /** A quiet group's successor has a longer ceiling to wait out, so haste would gain nothing. */
  private static final long QUIET_WAIT_NANOS = 100 * MILLISECOND;

  /** A member that follows the peer. */
  interface Follower {
    /** Sends the peer a probe, which it answers with the same number. */
    void probe(long number);

    /** Has the group's other followers probe the peer too, since an election needs their word. */
    void shareDoubt();

    void leaderSilent();

    /** The peer has answered after the verdict. */
    void leaderBack();
  }

  private final Lane lane;
  private final String peer;

  /** Those that have had messages since the stream was last looked at. */
  private final Set<Follower> busy = new LinkedHashSet<>();

  private final Set<Follower> doubting = new LinkedHashSet<>();
  private final long[] roundTripNanos = new long[ROUND_TRIPS_KEPT];
  private int echoes;
  private long messageNanos;
  private long gapNanos = GAP_NANOS_MAX;
  private long jitterNanos;
  private long measuredNanos;
  private long calmNanos;
  private @Nullable Gap gap;
  private @Nullable Wait wait;
  private boolean silent;
  private long silentSinceNanos;

  FailureDetector(Lane lane, String peer) {
    this.peer = peer;
    this.lane = lane;
    messageNanos = lane.nanos();
    measuredNanos = messageNanos;
    calmNanos = messageNanos;
  }

  /** The follower has had a message from its leader, and the one before so long ago. */
  void heard(Follower follower, long sinceLastNanos) {
    alive();
    if (sinceLastNanos > GAP_NANOS_MAX) {
      return;
    }
    long now = lane.nanos();
    busy.add(follower);
    if (now - messageNanos < MILLISECOND) {
      return;
    }
    long excess = Math.min(now - messageNanos, GAP_NANOS_MAX) - gapNanos;
    gapNanos += excess / 8;
    jitterNanos += (Math.abs(excess) - jitterNanos) / 8;
    messageNanos = now;
    gap = gapNanos <= USUAL_GAP_NANOS_MAX ? new Gap() : null;
    if (gap != null) {
      lane.schedule(Math.max(SILENCE_MILLIS_MIN, (gapNanos + 4 * jitterNanos) / MILLISECOND), gap);
    }
    if (now - measuredNanos > MEASURE_NANOS) {
      measuredNanos = now;
      busy.retainAll(List.of(follower));
      if (gap != null) {
        follower.probe(now);
        follower.shareDoubt();
      }
    }
  }

  void echoed(long number) {
    roundTripNanos[Math.floorMod(echoes++, ROUND_TRIPS_KEPT)] = lane.nanos() - number;
    if (silent) {
      List.copyOf(doubting).forEach(Follower::leaderBack);
    }
    alive();
  }

  /** Tells the follower if the peer does not answer now. */
  void doubt(Follower follower) {
    if (silent) {
      tell(List.of(follower), doubting.isEmpty());
    } else {
      probe(follower);
    }
    doubting.add(follower);
  }

  /** For a caller, who asks again and again. The follower is told once the silence has lasted. */
  void suspect(Follower follower) {
    if (!silent) {
      probe(follower);
    } else if (lane.nanos() - silentSinceNanos >= QUIET_WAIT_NANOS) {
      doubt(follower);
    }
  }

  boolean awaitsAnswer() {
    return silent || wait != null;
  }

  private void probe(Follower follower) {
    if (wait == null) {
      wait = new Wait();
      lane.schedule(STEP_MILLIS, wait);
      follower.probe(lane.nanos());
    }
  }

  private void tell(List<Follower> followers, boolean first) {
    if (first && !followers.isEmpty()) {
      long now = lane.nanos();
      long strain = Math.clamp(calmNanos - now, 0, DOUBLINGS_MAX * BACK_OFF_NANOS);
      calmNanos = now + strain + BACK_OFF_NANOS;
    }
    followers.forEach(Follower::leaderSilent);
  }

  /** The peer has been heard. */
  void alive() {
    if (silent && !doubting.isEmpty()) {
      LOG.info("{} answers again, {} ms after it was missed", peer, millisSilent());
    }
    wait = null;
    silent = false;
    doubting.clear();
  }

  private long millisSilent() {
    return (lane.nanos() - silentSinceNanos) / MILLISECOND;
  }

  /** By the upper quartile, so that it grows with the jitter and not with a few stalls. */
  private long patienceNanos() {
    long[] sorted = roundTripNanos.clone();
    Arrays.sort(sorted);
    long usual = TIMES_ROUND_TRIP * sorted[ROUND_TRIPS_KEPT * 3 / 4];
    int doublings = Math.clamp((calmNanos - lane.nanos()) / BACK_OFF_NANOS, 0, DOUBLINGS_MAX);
    return Math.max(PATIENCE_NANOS_MIN, usual) << doublings;
  }

  /** Runs if the stream's next message is overdue. */
  private final class Gap implements Lane.Timeout {
    @Override
    public boolean isNeeded() {
      return equals(gap);
    }

    @Override
    public void run() {
      if (isNeeded()) {
        for (Follower follower : List.copyOf(busy)) {
          doubt(follower);
          follower.shareDoubt();
        }
        busy.clear();
      }
    }
  }

  /** Waits for an answer in short steps, so that this lane's own stall counts for little. */
  private final class Wait implements Lane.Timeout {
    private long leftNanos = patienceNanos();
    private long steppedNanos = lane.nanos();

    @Override
    public boolean isNeeded() {
      return equals(wait);
    }

    @Override
    public void run() {
      if (!isNeeded()) {
        return;
      }
      long now = lane.nanos();
      leftNanos -= Math.min(now - steppedNanos, 2 * STEP_MILLIS * MILLISECOND);
      steppedNanos = now;
      if (leftNanos > 0) {
        lane.schedule(STEP_MILLIS, this);
        return;
      }
      wait = null;
      silent = true;
      silentSinceNanos = now;
      tell(List.copyOf(doubting), true);
    }
  }
}
