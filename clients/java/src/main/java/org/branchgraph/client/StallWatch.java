package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Notices within some usual answer times that a session's node has stalled, about when its
 * followers do. It pings a node that is overdue, and calls it stalled if the ping is overdue too.
 * It runs on the session's loop, and only while the session has calls.
 */
final class StallWatch {
  /** More show a backlog, and resolving them all would take longer than most stalls. */
  static final int CALLS_MAX = 512;

  private static final long STEP = MILLISECONDS.toNanos(8);
  private static final long SILENCE_MIN = MILLISECONDS.toNanos(16);

  /** A shorter stall costs less than moving its calls. */
  private static final long PATIENCE_MIN = MILLISECONDS.toNanos(24);

  /** To connect, shake hands and greet. */
  private static final int ROUND_TRIPS_TO_OPEN = 3;

  /** Each stall doubles the patience, and this much time halves it again. */
  private static final long BACK_OFF = MILLISECONDS.toNanos(4000);

  private static final int DOUBLINGS_MAX = 4;
  private static final int IDLE_STEPS_MAX = 16;

  /** What it needs of the session. */
  interface Watched {
    /** Takes in what has arrived, and says whether calls wait for answers. */
    boolean isWaiting();

    /** Whether silence now would mean a stall, and some call could then go elsewhere. */
    boolean couldLeave();

    void ping();

    void leave();
  }

  private final Loop loop;
  private final Watched session;
  private final long openedAt = System.nanoTime();
  private volatile long usualNanos;
  private volatile boolean heard;
  private volatile boolean answered;
  private volatile boolean stalled;
  private @Nullable Future<?> steps;
  private long steppedAt;
  private long calmAt = openedAt;
  private long silence = -1;
  private long pingedAfter = -1;
  private int idleSteps;

  StallWatch(Loop loop, Watched session) {
    this.loop = loop;
    this.session = session;
  }

  boolean isStalled() {
    return stalled;
  }

  /** For each message, with how long its youngest call has waited, or 0. On any thread. */
  void heard(long now, long waitedNanos) {
    long usual = usualNanos;
    if (usual == 0) {
      usualNanos = (now - openedAt) / ROUND_TRIPS_TO_OPEN;
    } else if (waitedNanos > 0) {
      // One long call must not leave it slow for long.
      usualNanos = usual + Math.min(waitedNanos - usual, usual + PATIENCE_MIN) / 8;
      answered = true;
    }
    heard = true;
    stalled = false;
  }

  /** Call it now and then. It starts watching if the session is in use. */
  void resume(boolean waiting) {
    if (steps == null && (waiting || answered)) {
      steppedAt = System.nanoTime();
      idleSteps = 0;
      // On multiples of the step, so that a loop wakes once for all its sessions.
      long delay = STEP - Math.floorMod(steppedAt, STEP);
      steps = loop.thread().schedule(this::step, delay, NANOSECONDS);
    }
  }

  private void step() {
    long now = System.nanoTime();
    boolean waiting = session.isWaiting();
    if (heard || !waiting) {
      heard = false;
      silence = waiting ? 0 : -1;
      pingedAfter = -1;
    } else {
      // A pause of this process counts for little.
      silence = silence < 0 ? 0 : silence + Math.min(now - steppedAt, 2 * STEP);
      judge();
    }
    steppedAt = now;
    idleSteps = waiting || answered ? 0 : idleSteps + 1;
    answered = false;
    steps =
        idleSteps > IDLE_STEPS_MAX
            ? null
            : loop.thread().schedule(this::step, STEP - Math.floorMod(now, STEP), NANOSECONDS);
  }

  private void judge() {
    long usual = usualNanos;
    long strain = Math.min(Math.max(0, calmAt - steppedAt), DOUBLINGS_MAX * BACK_OFF);
    long due =
        pingedAfter < 0
            ? Math.max(SILENCE_MIN, 2 * usual)
            : pingedAfter + (Math.max(PATIENCE_MIN, 2 * usual) << (strain / BACK_OFF));
    if ((!stalled && silence + STEP / 4 < due) || !session.couldLeave()) {
      return;
    } else if (pingedAfter < 0) {
      pingedAfter = silence;
      session.ping();
      return;
    }
    if (!stalled) {
      calmAt = steppedAt + strain + BACK_OFF;
    }
    stalled = true;
    if (heard) {
      stalled = false; // A thread that reads for itself has just had an answer.
    } else {
      session.leave();
    }
  }
}
