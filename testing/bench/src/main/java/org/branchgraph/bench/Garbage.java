package org.branchgraph.bench;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Transaction;

/** The basin's unreachable entities on {@code main}, which are followed through a sample. */
final class Garbage {
  private static final int SAMPLE_MAX = 1_000;
  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(1);

  private final Branch main;
  private final LongRetention retention;
  private final List<String> sample;

  Garbage(Basin basin, Branch main, LongRetention retention) {
    this.main = main;
    this.retention = retention;
    int all = basin.size() - basin.live();
    int size = Math.min(all, SAMPLE_MAX);
    this.sample =
        LongStream.range(0, size)
            .mapToObj(i -> Basin.id(basin.live() + (int) (i * all / size)))
            .toList();
  }

  /** Reads the past, because what a transaction that can write has read is kept. */
  double shareLeft() {
    long left =
        Patience.get(
            () -> {
              try (Transaction tx = main.transactionAt(main.latestStamp())) {
                return tx.getMany(sample, false).stream().filter(Optional::isPresent).count();
              }
            });
    return Result.ratio(left, sample.size());
  }

  /**
   * Lets it go, and runs passes until it has gone or the time is up. Times are readings of {@link
   * System#nanoTime}. Returns what it saw, by the names that the result has for it.
   */
  Map<String, Object> sweep(long from, long to) {
    double before = shareLeft();
    Tasks.sleepUntil(from);
    retention.end();
    double left;
    while (true) {
      Passes.runOne(main.database());
      if ((left = shareLeft()) == 0 || System.nanoTime() > to) {
        break;
      }
      Tasks.sleep(BETWEEN_PASSES);
    }
    return ImmutableMap.of(
        "garbage_swept_share", before - left, "sweep_ms", (System.nanoTime() - from) / 1_000_000);
  }
}
