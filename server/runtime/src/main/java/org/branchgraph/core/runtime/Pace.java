package org.branchgraph.core.runtime;

import java.util.function.LongSupplier;

/**
 * Decides whether a lane gathers its work into batches or does each piece at once. It belongs to
 * the lane.
 *
 * <p>A wake-up, a packet or a sync costs many times what a commit does. So a lane with many
 * requests wakes only on a tick, and proposes log entries only on a beat. That would slow a client
 * whose next request waits for its last, and only the client knows whether it is one. It says so
 * with each batch, and a lane gathers while most of its requests are patient. So one program in a
 * tight loop gets its answers at once on a quiet lane, and cannot raise the cost of a busy one.
 *
 * <p>The beat is short only for callers that block, whose pace depends on it, and only while the
 * lane has time to spare.
 */
public final class Pace {
  /** A commit waits half of it on average. journal/design/short-waits.md has what it costs. */
  public static final long BEAT_MILLIS = 4;

  public static final long BEAT_MILLIS_MAX = 2 * BEAT_MILLIS;

  /** The shares of its time in which a lane has work. The long beat saves less than their gap. */
  private static final double FILLING = 0.7;

  private static final double EASED = 0.45;

  /** For a lane that other lanes wait for: they should have its answer by their own next tick. */
  private static final long SHORT_TICK_NANOS = 1_000_000;

  /** With fewer calls in a window, a short tick would add more wake-ups than it saves. */
  private static final int CALLS_MIN = 200;

  /**
   * A caller on the long beat sees no answer until its entry is acknowledged, which takes longer.
   */
  private static final long PIPELINED_TICK_NANOS = 2_000_000;

  private static final int PIPELINED_CALLS_MIN = 70;

  private static final long WINDOW_NANOS = 100_000_000;

  /** With fewer requests in a window, a tick would gather hardly more than one. */
  private static final int REQUESTS_MIN = 50;

  /** A waiting caller would send so many times its requests if the lane did not gather. */
  private static final int SLOWDOWN = 4;

  /** Long enough for the answer, and for the request that follows it. */
  private static final long HURRY_NANOS = 20_000_000;

  /** From a prepare until the next on a busy entity, whose turn takes five round trips. */
  private static final long ALERT_NANOS = 16_000_000;

  /** What is known of whoever awaits a request. Ordinals are on the wire. */
  public enum Urgency {
    /** The cluster's own work, which neither starts nor ends the gathering. */
    NEUTRAL,
    PATIENT,
    HURRIED,
    /** Patient, and on a lane with the long beat. Releases before 0.6.0 do not know it. */
    PIPELINED
  }

  private final Demand all = new Demand(REQUESTS_MIN);
  private final Demand ofClients = new Demand(REQUESTS_MIN);
  private final Demand ofPeers = new Demand(CALLS_MIN);
  private final Demand ofPipelinedPeers = new Demand(PIPELINED_CALLS_MIN);
  private final LongSupplier clock;
  private final LongSupplier idle;
  private int contended;
  private int leaseWaits;
  private long alertUntilNanos = Long.MIN_VALUE;
  private long sampledNanos;
  private long sampledIdleNanos;
  private double busyShare;
  private boolean filling;

  /** Since the last sample: the pipelined requests, less several for each blocked one. */
  private int pipelinedSurplus;

  private boolean pipelined;

  /**
   * @param idleNanos how long the lane has waited for work, in all
   */
  public Pace(LongSupplier nanos, LongSupplier idleNanos) {
    clock = nanos;
    idle = idleNanos;
    sampledNanos = Long.MIN_VALUE / 2;
  }

  /**
   * @param blocked whether a caller does nothing else until one of them is answered
   */
  public void noteClient(Urgency urgency, boolean blocked, int requests) {
    long now = clock.getAsLong();
    pipelinedSurplus += blocked ? -SLOWDOWN * requests : requests;
    ofClients.note(urgency, requests, now);
    all.note(urgency, requests, now);
    if (now - sampledNanos >= WINDOW_NANOS) {
      sampleLoad(now);
    }
  }

  /** One window counts half, so that a single pause does not change the beat. */
  private void sampleLoad(long now) {
    long idleNanos = idle.getAsLong();
    long elapsed = now - sampledNanos;
    double share = 1 - (double) (idleNanos - sampledIdleNanos) / elapsed;
    busyShare = elapsed > 2 * WINDOW_NANOS ? 0 : (busyShare + share) / 2;
    filling = busyShare > (filling ? EASED : FILLING);
    pipelined = pipelinedSurplus > 0;
    pipelinedSurplus = 0;
    sampledNanos = now;
    sampledIdleNanos = idleNanos;
  }

  /** How far apart its log entries are while it {@linkplain #gathers gathers}. */
  public long beatMillis() {
    return filling || pipelined ? BEAT_MILLIS_MAX : BEAT_MILLIS;
  }

  public void notePeer(Urgency urgency) {
    if (urgency != Urgency.NEUTRAL) {
      long now = clock.getAsLong();
      ofPeers.note(urgency, 1, now);
      ofPipelinedPeers.note(urgency == Urgency.PIPELINED ? urgency : Urgency.HURRIED, 1, now);
      all.note(urgency, 1, now);
    }
  }

  /** To pass on with calls. Only this lane's own clients count, or lanes would hurry each other. */
  public Urgency ofClients() {
    return ofClients.urgency(clock.getAsLong());
  }

  /** Whether most of its own clients' callers go on without waiting for their answers. */
  public boolean isPipelined() {
    return pipelined;
  }

  /** At a busy entity each transaction waits for the one before, so nothing gathers meanwhile. */
  public void beginLockWait() {
    contended++;
  }

  public void endLockWait() {
    contended--;
  }

  public void beginLeaseWait() {
    leaseWaits++;
  }

  public void endLeaseWait() {
    leaseWaits--;
  }

  /** Whoever queues for its entities may do so on another shard, where this lane cannot see it. */
  public void noteStrongPrepare() {
    alertUntilNanos = clock.getAsLong() + ALERT_NANOS;
  }

  /**
   * Whether it takes each packet as it comes, though its entries still wait for the beat. A strong
   * transaction keeps others out for a dozen hops, each of which would otherwise wait for a tick.
   */
  public boolean isAlert() {
    return leaseWaits > 0 || clock.getAsLong() < alertUntilNanos;
  }

  public boolean gathers() {
    return gathers(clock.getAsLong());
  }

  private boolean gathers(long now) {
    return contended == 0 && all.urgency(now) == Urgency.PATIENT;
  }

  /** Whether its own clients have it gather, so that its tick is its beat. */
  public boolean ticksOnBeat() {
    return ticksOnBeat(clock.getAsLong());
  }

  private boolean ticksOnBeat(long now) {
    return gathers(now) && ofClients.urgency(now) == Urgency.PATIENT;
  }

  /**
   * Whether pipelined requests wait for the tick, though the lane is awake for its log. One that is
   * filling could not finish them all before its entry is due.
   */
  public boolean holdsRequests() {
    return pipelined && !filling && ticksOnBeat() && !isAlert();
  }

  /** How far apart its wake-ups are to be; 0 if it wakes for each event. */
  public long tickNanos() {
    long now = clock.getAsLong();
    if (!gathers(now)) {
      return 0;
    } else if (ticksOnBeat(now)) {
      return beatMillis() * 1_000_000;
    } else if (ofPipelinedPeers.urgency(now) == Urgency.PATIENT) {
      return PIPELINED_TICK_NANOS;
    }
    return ofPeers.urgency(now) == Urgency.PATIENT ? SHORT_TICK_NANOS : 0;
  }

  private static final class Demand {
    private final int least;
    private long windowEnd = Long.MIN_VALUE;
    private long patientUntil = Long.MIN_VALUE;
    private long hurriedUntil = Long.MIN_VALUE;
    private int patient;
    private int hurried;

    Demand(int least) {
      this.least = least;
    }

    void note(Urgency urgency, int more, long now) {
      if (now >= windowEnd) {
        int wanted = now < patientUntil ? SLOWDOWN * hurried : hurried;
        patientUntil =
            patient >= Math.max(least, wanted) ? windowEnd + 2 * WINDOW_NANOS : Long.MIN_VALUE;
        windowEnd = now + WINDOW_NANOS;
        patient = 0;
        hurried = 0;
      }
      if (urgency == Urgency.HURRIED) {
        hurried += more;
        hurriedUntil = now + HURRY_NANOS;
      } else {
        patient += more;
      }
    }

    Urgency urgency(long now) {
      if (now < patientUntil) {
        return Urgency.PATIENT;
      }
      return now < hurriedUntil ? Urgency.HURRIED : Urgency.NEUTRAL;
    }
  }
}
