package org.branchgraph.server.front;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Failure;

/**
 * Ends a stream whose message has stopped arriving for a minute. The kernel of a paused client
 * keeps its connection alive, so nothing else would free that memory. Not thread-safe.
 */
final class StallTimer {
  static final long CHECK_MILLIS = 5000;
  private static final int SILENT_CHECKS_MAX = 12;

  private final Executor afterPause;
  private final BooleanSupplier isClientsTurn;
  private final Consumer<Failure> end;
  private boolean arriving;
  private boolean checking;
  private int silentChecks;

  /**
   * @param afterPause runs a task {@link #CHECK_MILLIS} later
   * @param isClientsTurn false while the node is too busy to read
   */
  StallTimer(Executor afterPause, BooleanSupplier isClientsTurn, Consumer<Failure> end) {
    this.afterPause = afterPause;
    this.isClientsTurn = isClientsTurn;
    this.end = end;
  }

  /** Call it when bytes have come, with whether much of an unfinished message is now held. */
  void heard(boolean unfinished) {
    arriving = unfinished;
    silentChecks = 0;
    if (unfinished && !checking) {
      checking = true;
      afterPause.execute(this::check);
    }
  }

  private void check() {
    silentChecks = isClientsTurn.getAsBoolean() ? silentChecks + 1 : 0;
    checking = arriving && silentChecks <= SILENT_CHECKS_MAX;
    if (checking) {
      afterPause.execute(this::check);
    } else if (arriving) {
      end.accept(UNAVAILABLE.because("a message stopped arriving for a minute; try again"));
    }
  }
}
