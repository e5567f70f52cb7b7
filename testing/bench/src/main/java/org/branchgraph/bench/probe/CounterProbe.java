package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;
import static org.branchgraph.client.Isolation.STRONG;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;

/** Clients that all increment one prop by reading and writing it. */
final class CounterProbe {
  private static final int CROWD = 64;

  private CounterProbe() {}

  static Map<String, Double> run(Database database, Duration period) {
    Branch branch = database.branch("main").fork("probe-counter");
    increment(branch, CROWD, period);
    LongSummaryStatistics alone = increment(branch, 1, period);
    LongSummaryStatistics crowd = increment(branch, CROWD, period);
    double seconds = (double) period.toMillis() / 1000;
    return ImmutableMap.of(
        "one_client_per_second", (double) alone.getSum() / seconds,
        "64_clients_per_second", (double) crowd.getSum() / seconds,
        "slowest_client_to_mean", (double) crowd.getMin() / crowd.getAverage());
  }

  private static LongSummaryStatistics increment(Branch branch, int clients, Duration period) {
    Patience.commit(branch, tx -> tx.set("root", Map.of("count", 0)));
    long[] done = new long[clients];
    long end = System.nanoTime() + period.toNanos();
    Tasks.forEach(
        clients,
        clients,
        client -> {
          for (; System.nanoTime() < end; done[client]++) {
            branch.run(
                STRONG,
                tx -> {
                  tx.set("root", Map.of("count", count(tx) + 1));
                  return client;
                });
          }
        });
    LongSummaryStatistics counts = Arrays.stream(done).summaryStatistics();
    checkState(branch.run(STRONG, CounterProbe::count) == counts.getSum(), "increments were lost");
    return counts;
  }

  private static long count(Transaction tx) {
    return (Long) Objects.requireNonNull(tx.get("root").orElseThrow().props().get("count"));
  }
}
