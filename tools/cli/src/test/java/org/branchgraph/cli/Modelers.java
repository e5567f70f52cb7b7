package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;

/** Users who go on counting and linking beside a test. None of their calls may fail. */
final class Modelers {
  private final Map<Branch, CompletableFuture<Long>> counts = new LinkedHashMap<>();
  private volatile boolean stopped;

  /** One for each branch. */
  Modelers(List<Branch> branches) {
    branches.forEach(branch -> counts.put(branch, Background.supply(() -> work(branch))));
  }

  private long work(Branch branch) {
    branch.query("CREATE (:Tally {`~id`: 'tally', n: 0})", Map.of());
    long commits = 0;
    while (!stopped) {
      String id = "sample/" + commits++;
      branch.run(
          Isolation.STRONG,
          tx -> {
            tx.set("tally", Map.of("n", tally(tx) + 1));
            tx.create(id, "Sample", Map.of());
            return tx.link("tally", "has", id);
          });
      assertThat(branch.<Long>run(Isolation.WEAK, Modelers::tally)).isLessThanOrEqualTo(commits);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    return commits;
  }

  private static long tally(Transaction tx) {
    return (Long) tx.get("tally").orElseThrow().props().get("n");
  }

  /** Stops them, and checks that each acknowledged commit is there once. */
  void stopAndCheck() {
    stopped = true;
    counts.forEach(
        (branch, count) -> {
          long commits = count.join();
          assertThat(branch.<Long>run(Isolation.STRONG, Modelers::tally))
              .isPositive()
              .isEqualTo(commits);
          assertThat(branch.<Long>run(Isolation.STRONG, tx -> tx.linksFrom("tally").count()))
              .isEqualTo(commits);
        });
  }
}
