package org.branchgraph.pump;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;

/**
 * Takes an import's rows through a {@link BulkLoad}, whether one process has them all or each of
 * several has a part. An attempt that is lost through nobody's fault is followed by another.
 */
public final class LoadAttempts {
  private static final int ATTEMPTS_MAX = 5;
  private static final Duration RENEWAL_PERIOD = Duration.ofSeconds(10);

  /** How a load has ended. */
  public enum Outcome {
    /** All rows are on the branch, at the state's stamp. */
    COMMITTED,
    /** The branch or the cluster takes no load. No row was sent, so they may be committed. */
    DECLINED,
    /** No row is on the branch, and the import has failed for the state's refusal. */
    UNDONE
  }

  /**
   * The last attempt.
   *
   * @param tookPart whether this process saw it open
   */
  public record Ending(Outcome outcome, LoadState state, boolean tookPart) {}

  /** What all senders have together. */
  public record Counts(long entities, long links) {}

  /** This process's share in the present attempt. */
  public interface Sender {
    BulkLoad load();

    /** Returns OPEN, UNSUPPORTED or how it has ended. All senders get the same attempt. */
    LoadState open();

    /** Returns OPEN if its rows are stored, and else how the attempt has ended. */
    LoadState send();

    /** Waits until no sender has more to send. */
    Counts awaitAll();

    /** Whether an earlier attempt has been undone. */
    boolean isRepeat();

    /** Leaves an attempt that has been interrupted, for the next one. */
    void moveOn();

    /**
     * For when this process fails in an open attempt. Returns its ending, or throws the failure.
     */
    LoadState fail(RuntimeException failure);
  }

  /** Runs a task again and again. */
  public interface Timer {
    /** Returns what stops it. */
    Runnable every(Duration period, Runnable task);
  }

  private LoadAttempts() {}

  public static Ending run(Sender sender, Consumer<String> notes) {
    return run(sender, LoadAttempts::onThread, notes);
  }

  public static Ending run(Sender sender, Timer timer, Consumer<String> notes) {
    for (int attempts = 1; ; attempts++) {
      LoadState state = sender.open();
      if (isDeclined(state)) {
        return new Ending(sender.isRepeat() ? Outcome.UNDONE : Outcome.DECLINED, state, false);
      }
      boolean tookPart = state.getPhase() == Phase.OPEN;
      if (tookPart) {
        state = takePart(sender, timer);
      } else {
        // The others may be waiting for this one.
        sender.awaitAll();
      }
      LoadRefusal refusal = state.getRefusal();
      if (state.getPhase() == Phase.COMMITTED) {
        return new Ending(Outcome.COMMITTED, state, tookPart);
      } else if (!refusal.getInterrupted()) {
        return new Ending(Outcome.UNDONE, state, tookPart);
      }
      sender.moveOn();
      boolean needsUser = tookPart && (refusal.getGivenUp() || refusal.getOverQuota());
      if (needsUser || attempts == ATTEMPTS_MAX) {
        return new Ending(Outcome.UNDONE, state, tookPart);
      }
      notes.accept("loading anew, since " + refusal.getMessage());
    }
  }

  /** Whether the answer to {@link Sender#open} says that there can be no load. */
  public static boolean isDeclined(LoadState state) {
    return state.getPhase() == Phase.UNSUPPORTED || state.getRefusal().getBranchInUse();
  }

  private static LoadState takePart(Sender sender, Timer timer) {
    BulkLoad load = sender.load();
    Runnable stopRenewing = timer.every(RENEWAL_PERIOD, () -> renew(load));
    try {
      LoadState state = sender.send();
      Counts all = sender.awaitAll();
      return state.getPhase() == Phase.OPEN ? load.commit(all.entities(), all.links()) : state;
    } catch (RuntimeException failure) {
      return sender.fail(failure);
    } finally {
      stopRenewing.run();
    }
  }

  private static void renew(BulkLoad load) {
    try {
      load.keepOpen();
    } catch (RuntimeException e) {
      // The next may get through, and the end of the load reports a lasting failure.
    }
  }

  private static Runnable onThread(Duration period, Runnable task) {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    long millis = period.toMillis();
    var unused = thread.scheduleWithFixedDelay(task, millis, millis, TimeUnit.MILLISECONDS);
    return thread::shutdownNow;
  }
}
