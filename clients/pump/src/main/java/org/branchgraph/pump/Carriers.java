package org.branchgraph.pump;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.Carried;
import org.branchgraph.pump.Workers.Outcome;
import org.jspecify.annotations.Nullable;

/** Decides who carries a job's chunks: the nodes if they can, and otherwise this process. */
final class Carriers {
  /** Each takes a thread here. */
  private static final int CALLS_MAX = 1024;

  /** A partner that is recovering from a crash would serve this process no sooner than a node. */
  private static final int TRIES_BY_NODES = 8;

  /** A third of the time that a node allows its call to the partner. */
  private static final int LATE_MILLIS = 5000;

  /** Half of that time. A call that runs out of it has sent its bytes in vain. */
  private static final int LATE_ON_THE_LINE_MILLIS = 7500;

  private final Workers here;
  private final Workers all;
  private final boolean onNodes;
  private final Consumer<String> obstacles;
  private final AtomicBoolean told = new AtomicBoolean();
  private volatile @Nullable RuntimeException failure;

  /**
   * @param trial a node's answer to a request with nothing to carry
   * @param obstacles is told the first
   */
  Carriers(Workers here, Carried trial, Consumer<String> obstacles) {
    this.here = here;
    this.obstacles = obstacles;
    onNodes = !isHindered(trial);
    all = onNodes ? here.growingTo(Math.min(CALLS_MAX, trial.getCallsMax())) : here;
  }

  static Carriers only(Workers here) {
    return new Carriers(here, Carried.newBuilder().setObstacle("not asked").build(), unused -> {});
  }

  Workers workers() {
    return all;
  }

  /** Both ways have the same effect, which may be repeated. */
  <T> T carry(
      Workers turns,
      Supplier<Carried> byNode,
      Function<Carried, T> result,
      Supplier<T> byThisProcess) {
    if (!onNodes) {
      return byThisProcess.get();
    }
    for (int tries = 1; ; tries++) {
      Carried carried = turns.inTurn(() -> unlessFailed(byNode), Carriers::outcomeOf);
      if (!carried.getReached() || tries == TRIES_BY_NODES) {
        return isHindered(carried)
            ? here.inTurn(() -> unlessFailed(byThisProcess))
            : result.apply(carried);
      }
    }
  }

  /** Mainly by the partner's own time, since a distant one is slow without any queue. */
  static Outcome outcomeOf(Carried carried) {
    if (carried.hasObstacle()) {
      return Outcome.FAILED;
    }
    boolean late =
        carried.getApplied().getMillis() > LATE_MILLIS
            || carried.getDeliveringMillis() > LATE_ON_THE_LINE_MILLIS;
    return late ? Outcome.LATE : Outcome.IN_TIME;
  }

  /** Hundreds may be waiting for their turn, and each would take minutes to fail by itself. */
  private <T> T unlessFailed(Supplier<T> call) {
    RuntimeException earlier = failure;
    if (earlier != null) {
      throw earlier;
    }
    try {
      return call.get();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private boolean isHindered(Carried carried) {
    boolean hindered = carried.hasObstacle();
    if (hindered && !told.getAndSet(true)) {
      obstacles.accept(carried.getObstacle());
    }
    return hindered;
  }
}
