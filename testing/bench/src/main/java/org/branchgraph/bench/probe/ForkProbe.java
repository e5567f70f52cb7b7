package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/** Forks of {@code main} with 30,000 branches alive, while clients edit some of them. */
final class ForkProbe {
  private static final int BULK = 3000;
  private static final int BULKS_ALIVE = 10;
  private static final int WRITERS = 32;

  private final Branch main;
  private final AtomicInteger names = new AtomicInteger();

  private ForkProbe(Branch main) {
    this.main = main;
  }

  static Map<String, Double> run(Database database, Duration period) {
    ForkProbe probe = new ForkProbe(database.branch("main"));
    List<Branch> edited = probe.forkMany();
    IntStream.range(1, BULKS_ALIVE).forEach(unused -> probe.forkMany());
    var over = new AtomicBoolean();
    var figures = new AtomicReference<Map<String, Double>>(Map.of());
    Tasks.together(
        List.of(
            () -> Tasks.forEach(WRITERS, WRITERS, unused -> edit(edited, over)),
            () -> {
              try {
                figures.set(probe.time(period));
              } finally {
                over.set(true);
              }
            }));
    checkState(database.branches().size() > probe.names.get(), "forks were lost");
    return Objects.requireNonNull(figures.get());
  }

  private Map<String, Double> time(Duration period) {
    Timing single = Timing.of(period, () -> main.fork(nextName()));
    Timing bulk = Timing.of(Duration.ZERO, this::forkMany);
    return ImmutableMap.of(
        "fork_p50_ms", single.medianMillis(),
        "fork_p99_ms", single.millisAt(99),
        "3000_forks_ms", bulk.medianMillis());
  }

  private static void edit(List<Branch> branches, AtomicBoolean over) {
    while (!over.get()) {
      int chosen = ThreadLocalRandom.current().nextInt(branches.size());
      Patience.commit(branches.get(chosen), tx -> tx.set("root", Map.of("touched", chosen)));
    }
  }

  private List<Branch> forkMany() {
    return main.forkMany(IntStream.range(0, BULK).mapToObj(unused -> nextName()).toList());
  }

  private String nextName() {
    return "probe-fork-" + names.incrementAndGet();
  }
}
