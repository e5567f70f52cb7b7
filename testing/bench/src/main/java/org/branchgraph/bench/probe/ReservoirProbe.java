package org.branchgraph.bench.probe;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.branchgraph.client.Isolation.STRONG;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.branchgraph.bench.Patience;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Condition;
import org.branchgraph.client.ConditionFailedException;
import org.branchgraph.client.Database;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;

/** Clients that all take from one reservoir if it has enough, each waiting for its answer. */
final class ReservoirProbe {
  private static final int CROWD = 256;
  private static final long SHARE = 3;
  private static final long PLENTY = 1L << 40;

  /** No multiple of the share, so that a little is left. */
  private static final long SCARCE = 10_000;

  private static final Duration UNTIL_EMPTY = Duration.ofDays(1);

  private final Branch branch;
  private final long endNanos;
  private final LongAdder takes = new LongAdder();

  private ReservoirProbe(Branch branch, Duration period) {
    this.branch = branch;
    endNanos = System.nanoTime() + period.toNanos();
  }

  static Map<String, Double> run(Database database, Duration period) {
    Branch branch = database.branch("main").fork("probe-reservoir");
    drain(branch, PLENTY, period);
    long takes = drain(branch, PLENTY, period);
    checkState(
        drain(branch, SCARCE, UNTIL_EMPTY) == SCARCE / SHARE,
        "the reservoir was overdrawn, or not emptied");
    return ImmutableMap.of("256_takers_per_second", takes * 1000.0 / period.toMillis());
  }

  /** Fills it, and returns how many takes succeeded. */
  private static long drain(Branch branch, long level, Duration period) {
    Patience.commit(branch, tx -> tx.set("root", Map.of("level", level)));
    ReservoirProbe probe = new ReservoirProbe(branch, period);
    Stream.generate(probe::startClient).limit(CROWD).toList().forEach(CompletableFuture::join);
    long takes = probe.takes.sum();
    checkState(level(branch) == level - SHARE * takes, "takes were lost");
    return takes;
  }

  private CompletableFuture<Boolean> startClient() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    take(done);
    return done;
  }

  /** The crowd overloads a slow machine, which should only lower the figure. */
  private void goOnAfter(Throwable overload, CompletableFuture<Boolean> done) {
    try {
      if (overload instanceof OutcomeUnknownException unknown) {
        Patience.resolve(unknown).ifPresent(stamp -> takes.increment());
      }
      level(branch);
      take(done);
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
  }

  /** Waits until the cluster answers. */
  private static long level(Branch branch) {
    return Patience.read(
        branch, tx -> (long) requireNonNull(tx.get("root").orElseThrow().props().get("level")));
  }

  private void take(CompletableFuture<Boolean> done) {
    Transaction tx = branch.transaction(STRONG);
    tx.require("root", "level", Condition.atLeast(SHARE));
    tx.add("root", Map.of("level", -SHARE));
    tx.commitAsync()
        .whenComplete(
            (stamp, error) -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              takes.add(cause == null ? 1 : 0);
              if (cause == null && System.nanoTime() < endNanos) {
                take(done);
              } else if (cause == null || cause instanceof ConditionFailedException) {
                done.complete(true);
              } else if (cause instanceof UnavailableException
                  || cause instanceof OutcomeUnknownException) {
                Thread.startVirtualThread(() -> goOnAfter(cause, done));
              } else {
                done.completeExceptionally(cause);
              }
            });
  }
}
