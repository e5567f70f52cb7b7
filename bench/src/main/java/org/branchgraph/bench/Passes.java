package org.branchgraph.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.client.Database;

/** Runs one collection pass after the other, until it is closed. */
public final class Passes implements AutoCloseable {
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);

  /** A pass that ran to its end, at this reading of {@link System#nanoTime}. */
  public record Finished(Pass pass, long at) {}

  private final Database database;
  private final List<Finished> finished = new CopyOnWriteArrayList<>();
  private final CompletableFuture<?> loop;
  private final Duration period;
  private final CountDownLatch closed = new CountDownLatch(1);

  public Passes(Database database) {
    this(database, Duration.ZERO);
  }

  /** Starts no two passes within the period. */
  Passes(Database database, Duration period) {
    this.database = database;
    this.period = period;
    this.loop = CompletableFuture.runAsync(this::repeat, Thread::startVirtualThread);
  }

  /** Runs a pass that starts after this call, and waits for it. */
  public static Pass runOne(Database database) {
    var request =
        RunPassRequest.newBuilder().setRequestId(ThreadLocalRandom.current().nextLong()).build();
    while (true) {
      Pass pass = Patience.get(() -> database.call(CollectorGrpc.getRunPassMethod(), request));
      if (pass.getPhase() == Pass.Phase.DONE) {
        return pass;
      }
    }
  }

  public List<Finished> finished() {
    return List.copyOf(finished);
  }

  /** Waits for the pass that is running. */
  @Override
  public void close() {
    closed.countDown();
    loop.join();
  }

  private void repeat() {
    Duration pause;
    do {
      long began = System.nanoTime();
      Pass pass = runOne(database);
      pause = AFTER_FAILURE;
      if (pass.getProblem().isEmpty()) {
        finished.add(new Finished(pass, System.nanoTime()));
        pause = period.minusNanos(System.nanoTime() - began);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(closed, pause));
  }
}
