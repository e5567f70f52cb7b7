package org.branchgraph.server;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.cluster.WarmUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms this process up on a {@link ScratchCluster}, until the JIT compiler has little left to do.
 * A cold JVM needs several times the processor for the same work, and stalls as it loads classes.
 */
final class Rehearsal implements WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final long HEAP_BYTES_MIN = 700L << 20;
  private static final long FREE_BYTES_MIN = 1L << 30;
  private static final long SECONDS_MAX = 90;
  private static final Duration LOOK_PERIOD = Duration.ofSeconds(1);

  /** The optimizing compiler takes a method up only after thousands of calls. */
  private static final long TRANSACTIONS_MIN = 45_000;

  /** Further calls add little while the compiler has a queue, and would take its processor time. */
  private static final long BUSY_MILLIS_PER_LOOK = 700;

  /** The compiler never quite stops. It is over once the last few looks average less than this. */
  private static final long QUIET_MILLIS_PER_LOOK = 700;

  private static final int QUIET_LOOKS = 4;

  /** A node that is stopping must not wait long. Its next start removes what is left. */
  private static final long END_SECONDS_MAX = 10;

  /** Set on the rehearsal's thread, and so on all threads of its cluster. */
  private static final ThreadLocal<Boolean> STAGED = new InheritableThreadLocal<>();

  private final DataFolder folder;
  private final boolean tls;
  private volatile boolean stopping;
  private volatile CompletableFuture<?> running = CompletableFuture.completedFuture(false);

  /** Removes what a crash has left of an earlier one. */
  Rehearsal(DataFolder folder, boolean tls) throws IOException {
    this.folder = folder;
    this.tls = tls;
    clear();
  }

  @Override
  public CompletableFuture<?> start(BooleanSupplier wanted) {
    if (Runtime.getRuntime().maxMemory() < HEAP_BYTES_MIN || folder.freeBytes() < FREE_BYTES_MIN) {
      return CompletableFuture.failedFuture(new IllegalStateException("there is no room for it"));
    }
    running =
        CompletableFuture.runAsync(
            () -> run(() -> !stopping && wanted.getAsBoolean()),
            Thread.ofPlatform().name("rehearsal").daemon()::start);
    return running;
  }

  /** Has it end soon. */
  void stop() {
    stopping = true;
  }

  /** Returns once its files are gone. */
  void awaitEnd() {
    running.exceptionally(_ -> null).completeOnTimeout(null, END_SECONDS_MAX, SECONDS).join();
  }

  private void run(BooleanSupplier wanted) {
    LOG.info("This node warms up on a scratch cluster, to be ready for a heavy load");
    long began = System.nanoTime();
    PrintStream log = System.err;
    System.setErr(markingStaged(log));
    STAGED.set(true);
    boolean finished = false;
    try {
      try (var cluster = ScratchCluster.start(folder.scratch(), tls);
          var traffic = new ScratchTraffic(cluster)) {
        finished =
            awaitCompiler(
                traffic, () -> wanted.getAsBoolean() && secondsSince(began) < SECONDS_MAX);
        LOG.info("Ran {} transactions; {} failed", traffic.transactions(), traffic.failures());
      } finally {
        clear();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("The warm-up was cut short: {}", e.toString());
    } finally {
      STAGED.remove();
      System.setErr(log);
    }
    LOG.info("Warmed up for {} s{}", secondsSince(began), finished ? "" : ", but not fully");
    checkState(finished, "it was cut short");
  }

  /** Returns whether the compiler has come to rest. */
  private static boolean awaitCompiler(ScratchTraffic traffic, BooleanSupplier wanted) {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    Deque<Long> totals = new ArrayDeque<>();
    while (compiler != null && wanted.getAsBoolean()) {
      long before = compiler.getTotalCompilationTime();
      totals.add(before);
      Uninterruptibles.sleepUninterruptibly(LOOK_PERIOD);
      long total = compiler.getTotalCompilationTime();
      traffic.giveWay(total - before > BUSY_MILLIS_PER_LOOK);
      if (totals.size() == QUIET_LOOKS
          && total - totals.remove() < QUIET_LOOKS * QUIET_MILLIS_PER_LOOK
          && traffic.transactions() >= TRANSACTIONS_MIN) {
        return true;
      }
    }
    return compiler == null;
  }

  /** The scratch cluster's founding and elections must not read as the real one's. */
  private static PrintStream markingStaged(PrintStream log) {
    return new PrintStream(log, true, log.charset()) {
      @Override
      public void println(String line) {
        super.println(STAGED.get() == null ? line : line + " (scratch cluster)");
      }
    };
  }

  private static long secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / SECONDS.toNanos(1);
  }

  private void clear() throws IOException {
    Path scratch = folder.scratch();
    if (Files.exists(scratch)) {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
