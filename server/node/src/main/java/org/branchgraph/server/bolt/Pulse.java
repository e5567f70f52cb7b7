package org.branchgraph.server.bolt;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives a connection's signs of life, whatever its other threads wait for: to the driver while a
 * request is being answered, and to the lane while a transaction is open.
 */
final class Pulse {
  /** A driver leaves a node from which it has heard nothing for so long. */
  static final Duration DRIVERS_PATIENCE = Duration.ofSeconds(20);

  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** Drivers send no sign of life, and an open transaction holds up the collector. */
  private static final Duration SILENCE_MAX = Duration.ofMinutes(10);

  /** A message that has begun holds memory. */
  private static final Duration STALL_MAX = Duration.ofMinutes(1);

  private final Wire wire;
  private final Dialogue dialogue;
  private final Runnable hangUp;
  private final AtomicBoolean signalling = new AtomicBoolean();
  private volatile boolean answering;
  private volatile long answeredNanos = System.nanoTime();

  Pulse(Wire wire, Dialogue dialogue, Runnable hangUp) {
    this.wire = wire;
    this.dialogue = dialogue;
    this.hangUp = hangUp;
  }

  void setAnswering(boolean now) {
    answeredNanos = System.nanoTime();
    answering = now;
  }

  /** Until its thread is interrupted. */
  void beat() {
    try {
      while (!isDriverStuck()) {
        Thread.sleep(PERIOD);
        dialogue.renew();
        if (answering && signalling.compareAndSet(false, true)) {
          Thread.startVirtualThread(this::signalDriver);
        }
      }
      hangUp.run();
    } catch (InterruptedException over) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isDriverStuck() {
    return wire.nanosInRead() > STALL_MAX.toNanos()
        || (dialogue.isInTransaction() && nanosAwaitingDriver() > SILENCE_MAX.toNanos());
  }

  private long nanosAwaitingDriver() {
    return answering ? wire.nanosInWrite() : System.nanoTime() - answeredNanos;
  }

  /** It blocks if the driver does not read. */
  private void signalDriver() {
    try {
      wire.keepAlive();
      signalling.set(false);
    } catch (IOException gone) {
      hangUp.run();
    }
  }
}
