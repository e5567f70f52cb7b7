package org.branchgraph.core.collector.scan;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.PassStep;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;

/**
 * Where a pass's time goes. A step counts for as long as any fiber is in it, so the steps of
 * branches that are swept side by side may add up to more than the pass. For one lane.
 */
public final class StepTimes {
  /** In the order in which a pass takes them. */
  public enum Step {
    PREPARE,
    SCAN,
    TRACE,
    LIST,
    SURVEY,
    CONDEMN,
    FENCE,
    DELETE,
    LIFT,
    HORIZON
  }

  private static final class Timer {
    int fibers;
    long beganNanos;
    long spentNanos;
  }

  private final Lane lane;
  private final Map<Step, Timer> timers = new EnumMap<>(Step.class);

  public StepTimes(Lane lane) {
    this.lane = lane;
  }

  public <T> T get(Step step, Supplier<T> work) {
    Timer timer = timers.computeIfAbsent(step, unused -> new Timer());
    if (timer.fibers++ == 0) {
      timer.beganNanos = lane.nanos();
    }
    try {
      return work.get();
    } finally {
      if (--timer.fibers == 0) {
        timer.spentNanos += lane.nanos() - timer.beganNanos;
      }
    }
  }

  public void run(Step step, Runnable work) {
    get(
        step,
        () -> {
          work.run();
          return Done.DONE;
        });
  }

  /** The steps that have begun, with their times so far. */
  public List<PassStep> report() {
    List<PassStep> steps = new ArrayList<>();
    timers.forEach(
        (step, timer) -> {
          long nanos = timer.spentNanos + (timer.fibers > 0 ? lane.nanos() - timer.beganNanos : 0);
          String name = step.name().toLowerCase(Locale.ROOT);
          steps.add(PassStep.newBuilder().setName(name).setSeconds(nanos / 1e9).build());
        });
    return steps;
  }
}
