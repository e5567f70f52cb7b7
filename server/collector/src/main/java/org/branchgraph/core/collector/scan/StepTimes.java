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
    /** The first part of the trace. */
    SHORTCUTS,
    LIST,
    SURVEY,
    CONDEMN,
    FENCE,
    DELETE,
    LIFT,
    /** Those of the coordinator, between the steps of a sweep and within them. */
    BARRIER,
    HORIZON
  }

  /** What explains the times. */
  public enum Count {
    /** Of sightings, between workers. Hundreds for each pair mean that the shortcuts failed. */
    BATCHES,
    MARK_REVISIONS,
    SWEEP_ROUNDS,
    BARRIERS,
    BARRIER_TRIES,
    DELETIONS,
    DELETION_TRIES
  }

  private static final class Timer {
    int fibers;
    long beganNanos;
    long spentNanos;
  }

  private final Lane lane;
  private final Map<Step, Timer> timers = new EnumMap<>(Step.class);

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);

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

  public void add(Count count, long more) {
    counts.merge(count, more, Long::sum);
  }

  /** The times and the counts, for the log. */
  public String describe() {
    List<String> parts = new ArrayList<>();
    for (PassStep step : report()) {
      parts.add(String.format(Locale.ROOT, "%s %.1f s", step.getName(), step.getSeconds()));
    }
    counts.forEach(
        (count, sum) ->
            parts.add(count.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + sum));
    return String.join(", ", parts);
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
