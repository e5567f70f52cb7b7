package org.branchgraph.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.client.Database;

/** Runs one collection pass after the other, until it is closed. */
public final class Passes implements AutoCloseable {
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);
  private static final Duration LAST_PASS_WAIT = Duration.ofSeconds(30);

  /** A pass that ran to its end, at this reading of {@link System#nanoTime}. */
  public record Finished(Pass pass, long at) {}

  private final Database database;
  private final List<Finished> finished = new CopyOnWriteArrayList<>();
  private final CompletableFuture<?> loop;
  private final Duration period;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final boolean dry;
  private final Consumer<String> progress;
  private volatile long giveUpAt;
  private boolean isJoined;

  public Passes(Database database) {
    this(database, Duration.ZERO, line -> {});
  }

  /** Starts no two passes within the period. */
  Passes(Database database, Duration period, Consumer<String> progress) {
    this(database, period, false, progress);
  }

  private Passes(Database database, Duration period, boolean dry, Consumer<String> progress) {
    this.progress = progress;
    this.dry = dry;
    this.database = database;
    this.period = period;
    this.loop = CompletableFuture.runAsync(this::repeat, Thread::startVirtualThread);
  }

  /** Dry runs mark even where a pass would know that there is no garbage. */
  public static Passes dry(Database database) {
    return new Passes(database, Duration.ZERO, true, line -> {});
  }

  /** Runs a pass that starts after this call, and waits for it. */
  public static Pass runOne(Database database) {
    return run(database, false, () -> true);
  }

  private static Pass run(Database database, boolean dry, BooleanSupplier isWanted) {
    var request =
        RunPassRequest.newBuilder()
            .setRequestId(ThreadLocalRandom.current().nextLong())
            .setDryRun(dry)
            .build();
    while (true) {
      Pass pass = Patience.get(() -> database.call(CollectorGrpc.getRunPassMethod(), request));
      if (pass.getPhase() == Pass.Phase.DONE || !isWanted.getAsBoolean()) {
        return pass;
      }
    }
  }

  public List<Finished> finished() {
    return List.copyOf(finished);
  }

  /** Starts no further pass. */
  void stop() {
    if (closed.getCount() > 0) {
      giveUpAt = System.nanoTime() + LAST_PASS_WAIT.toNanos();
      closed.countDown();
    }
  }

  /** Waits for the pass that is running, but not for long. A failure is thrown only once. */
  @Override
  public void close() {
    stop();
    if (!isJoined) {
      isJoined = true;
      try {
        loop.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  private void repeat() {
    Duration pause;
    do {
      long began = System.nanoTime();
      Pass pass = run(database, dry, () -> closed.getCount() > 0 || System.nanoTime() < giveUpAt);
      pause = AFTER_FAILURE;
      progress.accept(
          String.format(
                  Locale.ROOT,
                  "  A pass took %.1f s on %d workers, and collected %,d. %s",
                  pass.getSeconds(),
                  pass.getWorkers(),
                  pass.getCollected(),
                  pass.getProblem())
              .stripTrailing());
      if (pass.getPhase() == Pass.Phase.DONE && pass.getProblem().isEmpty()) {
        finished.add(new Finished(pass, System.nanoTime()));
        pause = period.minusNanos(System.nanoTime() - began);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(closed, pause));
  }
}
