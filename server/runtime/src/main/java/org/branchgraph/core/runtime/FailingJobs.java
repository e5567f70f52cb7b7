package org.branchgraph.core.runtime;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The repeated jobs of one lane that fail. Any thread may list them. */
public final class FailingJobs {
  private static final Logger LOG = LoggerFactory.getLogger(FailingJobs.class);

  /** Failures that end sooner come with every election. It is also the pause between log lines. */
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private record Streak(long sinceNanos, long loggedNanos, @Nullable String complaint) {}

  private final Map<Runnable, Streak> streaks = new ConcurrentHashMap<>();

  /** Call it on the lane, after each run. */
  public void ended(Runnable job, @Nullable Failure failure, long nanos) {
    Streak streak = streaks.get(job);
    if (failure == null) {
      streaks.remove(job);
    } else if (streak == null) {
      LOG.info("{} failed, and will try again: {}", nameOf(job), failure.getMessage());
      streaks.put(job, new Streak(nanos, nanos, null));
    } else if (nanos - streak.loggedNanos() >= PATIENCE_NANOS) {
      String complaint =
          "%s (for %s min: %s)"
              .formatted(
                  nameOf(job),
                  (nanos - streak.sinceNanos()) / PATIENCE_NANOS,
                  failure.getMessage());
      LOG.warn("A background job keeps failing: {}", complaint);
      streaks.put(job, new Streak(streak.sinceNanos(), nanos, complaint));
    }
  }

  /** Those that have done nothing but fail for a minute or more, in words. */
  public List<String> complaints() {
    return streaks.values().stream()
        .map(Streak::complaint)
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }

  /** The class that the job is written in. */
  private static String nameOf(Runnable job) {
    return job.getClass().getNestHost().getSimpleName();
  }
}
