package org.branchgraph.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Database;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * Follows a sample of commits: how soon another client sees each, and whether it shows on its own
 * branch and on no other. May be shared between threads.
 */
final class Audit {
  private static final long SAMPLE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final Duration LAG_POLL = Duration.ofMillis(25);
  private static final long LAG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long LISTING_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int LONG_LIST_LINKS = 64;
  private static final int SAMPLES_AT_ONCE = 256;
  private static final int RESOLVED_AT_ONCE = 32;
  private static final int KEPT_MAX = 5_000;

  private record Sample(Scenario scenario, long stamp, WeakEdits.Trace trace) {}

  private final Database observer;
  private final Scenarios scenarios;
  private final Findings findings;
  private final AtomicLong nextSampleAt = new AtomicLong(System.nanoTime());
  private final AtomicLong nextListingAt = new AtomicLong(System.nanoTime());
  private final Semaphore room = new Semaphore(SAMPLES_AT_ONCE);
  private final List<Sample> lasting = new ArrayList<>();
  private final ExecutorService resolvers =
      Executors.newFixedThreadPool(RESOLVED_AT_ONCE, Thread.ofVirtual().factory());
  private final LongAdder readBack = new LongAdder();

  /**
   * @param observer a client that commits nothing, so that its snapshots are owed nothing
   */
  Audit(Database observer, Scenarios scenarios, Findings findings) {
    this.observer = observer;
    this.scenarios = scenarios;
    this.findings = findings;
  }

  /** Follows this commit if it is time for a sample. Never blocks. */
  boolean sample(Scenario scenario, long stamp, WeakEdits.@Nullable Trace trace, Tally tally) {
    long now = System.nanoTime();
    return sampleIfDue(
        nextSampleAt,
        SAMPLE_GAP_NANOS,
        "reading an edit back",
        () -> {
          if (trace != null) {
            keep(new Sample(scenario, stamp, trace));
          }
          timeLag(scenario, stamp, now, tally);
          if (trace != null) {
            readBackAtStamp(new Sample(scenario, stamp, trace));
          }
        });
  }

  /**
   * If it is time for a sample, compares an entity's links as the client keeps them with a fresh
   * listing in the same snapshot. Never blocks.
   */
  void sampleLinks(Branch branch, String id, int links) {
    if (links >= LONG_LIST_LINKS) {
      sampleIfDue(
          nextListingAt, LISTING_GAP_NANOS, "listing links", () -> compareLinks(branch, id));
    }
  }

  private void compareLinks(Branch branch, String id) {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      List<Link> kept = tx.getLinked(List.of(id), false).getFirst().orElseThrow().links();
      if (!kept.equals(tx.linksFrom(id).toList())) {
        findings.add(
            "the links of %s on %s differ from their listing at %s"
                .formatted(id, branch, tx.snapshot()));
      }
    }
  }

  private boolean sampleIfDue(AtomicLong dueAt, long gapNanos, String work, Runnable check) {
    long now = System.nanoTime();
    long due = dueAt.get();
    if (now < due || !dueAt.compareAndSet(due, now + gapNanos) || !room.tryAcquire()) {
      return false;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            check.run();
          } catch (ExpiredException tooLate) {
            // A stall outlasted a short retention; what lasts is still read back at the end.
          } catch (RuntimeException e) {
            judge(work, e);
          } finally {
            room.release();
          }
        });
    return true;
  }

  /** A cluster may refuse work. Any other error is a wrong answer. */
  void judge(String work, Throwable error) {
    if (!(error instanceof UnavailableException
        || error instanceof OutcomeUnknownException
        || error instanceof ConflictException)) {
      findings.add(work + " failed: " + error);
    }
  }

  /** Asks while the mix goes on, as a client would. Never blocks. */
  void resolveLater(OutcomeUnknownException unknown, LongConsumer ifCommitted) {
    resolvers.execute(
        () ->
            findings.attempt("an outcome", () -> Patience.resolve(unknown).ifPresent(ifCommitted)));
  }

  void awaitSamples() {
    room.acquireUninterruptibly(SAMPLES_AT_ONCE);
    room.release(SAMPLES_AT_ONCE);
  }

  /** Once the traffic has stopped: settles outcomes, and returns how many edits were read back. */
  long finish() {
    awaitSamples();
    resolvers.close();
    Tasks.forEach(
        lasting,
        SAMPLES_AT_ONCE,
        sample -> {
          if (!Patience.read(sample.scenario.branch(), sample.trace.shows()::test)) {
            report(sample, "is lost");
          }
          readBack.increment();
        });
    return readBack.sum();
  }

  /** The lag is the time from the acknowledgement to the last snapshot that lacked the commit. */
  private void timeLag(Scenario scenario, long stamp, long acknowledgedAt, Tally tally) {
    Branch branch = observer.branch(scenario.branch().info());
    for (long lag; (lag = System.nanoTime() - acknowledgedAt) < LAG_WAIT_NANOS; ) {
      try (Transaction tx = branch.transaction(Isolation.WEAK)) {
        if (tx.snapshot() >= stamp) {
          return;
        }
      }
      tally.raise(Tally.Max.LAG_NANOS, acknowledgedAt, lag);
      Tasks.sleep(LAG_POLL);
    }
  }

  private void readBackAtStamp(Sample sample) {
    Predicate<Transaction> shows = sample.trace.shows();
    try (Transaction tx = sample.scenario.branch().transactionAt(sample.stamp)) {
      if (!shows.test(tx)) {
        report(sample, "is not in the snapshot at its own stamp");
      }
    }
    Branch sibling = scenarios.siblingOf(sample.scenario);
    if (sample.trace.isUnique() && sibling.run(Isolation.STRONG, shows::test)) {
      report(sample, "shows on " + sibling);
    }
    readBack.increment();
  }

  private synchronized void keep(Sample sample) {
    if (!sample.trace.lasts()) {
      return;
    }
    if (lasting.size() < KEPT_MAX) {
      lasting.add(sample);
    } else {
      lasting.set(ThreadLocalRandom.current().nextInt(KEPT_MAX), sample);
    }
  }

  private void report(Sample sample, String problem) {
    findings.add(
        "%s, acknowledged on %s at %s, %s"
            .formatted(
                sample.trace.description(), sample.scenario.branch(), sample.stamp, problem));
  }
}
