package org.branchgraph.torture.work;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.torture.check.Event.Surprise;
import org.branchgraph.torture.check.History;

/** The history of one run, and what its clients have in common. */
public final class Recorder {
  /** Short, so that faults produce refusals and unknown outcomes. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A call gets its timeout, and some slack for a busy machine. */
  public static final Duration CALL_MAX = TIMEOUT.plusSeconds(2);

  private final History history = new History();
  private final String run = "t" + Integer.toHexString(ThreadLocalRandom.current().nextInt());
  private final AtomicLong ids = new AtomicLong();
  private volatile boolean stopped;
  private volatile long stoppedAt;
  private volatile boolean allowsWithheldStamps;

  /** Faults from outside may take both a shard and its branch's witnesses away. */
  public void allowWithheldStamps() {
    allowsWithheldStamps = true;
  }

  boolean allowsWithheldStamps() {
    return allowsWithheldStamps;
  }

  public History history() {
    return history;
  }

  /** A name that no other run on the same cluster has. */
  public String name(String part) {
    return run + "-" + part;
  }

  public long nextId() {
    return ids.incrementAndGet();
  }

  public void stop() {
    stoppedAt = System.nanoTime();
    stopped = true;
  }

  public boolean hasBeenStoppedFor(Duration time) {
    return stopped && System.nanoTime() - stoppedAt > time.toNanos();
  }

  public boolean isStopped() {
    return stopped;
  }

  public void surprise(String description) {
    history.add(new Surprise(description));
  }

  /** Repeats a step until the run stops. */
  public Runnable loop(String work, Duration pause, Runnable step) {
    return () -> {
      while (!stopped) {
        attempt(work, step);
        Tasks.sleep(pause);
      }
    };
  }

  /** Under faults a step may be refused. Any other error is recorded as a surprise. */
  public void attempt(String work, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      if (!isRefusal(e)) {
        surprise(work + " failed: " + e);
      }
    }
  }

  /** At a stamp, or with 0 now. One that may have been made is left unused, like a refused one. */
  static Branch fork(Branch parent, String name, long at) {
    try {
      return at == 0 ? parent.fork(name) : parent.fork(name, at);
    } catch (OutcomeUnknownException e) {
      throw new UnavailableException(e.toString());
    }
  }

  static boolean isRefusal(RuntimeException e) {
    return e instanceof UnavailableException
        || e instanceof ConflictException
        || e instanceof ExpiredException;
  }
}
