package org.branchgraph.torture.work;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.bench.Patience;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;
import org.branchgraph.torture.check.Event.Write;
import org.jspecify.annotations.Nullable;

/** One transaction on the cells, recorded whatever becomes of it. */
final class Attempt {
  /** Far more than all the timeouts of one transaction's calls together. */
  private static final int PIPELINE_MINUTES_MAX = 2;

  interface Editor {
    /** Makes an edit with the value, and returns the cells that it writes. */
    Map<String, Long> edit(Transaction tx, long value, SplittableRandom random);
  }

  private record Pending(CompletableFuture<List<Read>> answer, int writesBefore) {}

  private final Recorder recorder;
  private final String client;
  private final String branch;
  private final Level level;
  private final long demanded;
  private final Transaction tx;
  private final long id;
  private final long began = System.nanoTime();
  private final List<Read> reads = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Pending> pending = new ArrayList<>();
  private long snapshotAgeNanos;
  private long slowestCallNanos;
  private Cells.@Nullable Guest guest;
  private boolean pipelined;

  /**
   * @param branch the name that the history uses, which for a mirror is its source's
   * @param demanded the stamp that {@code tx} was begun at or after, or 0
   */
  Attempt(
      Recorder recorder, String client, String branch, Level level, long demanded, Transaction tx) {
    this.recorder = recorder;
    this.client = client;
    this.branch = branch;
    this.level = level;
    this.demanded = demanded;
    this.tx = tx;
    this.id = recorder.nextId();
  }

  void read(Function<Transaction, List<Read>> call) {
    answered(timed(() -> call.apply(tx)), writes.size());
  }

  /** For the body of {@link #pipeline}. */
  void readAsync(Function<Transaction, CompletableFuture<List<Read>>> call) {
    pending.add(new Pending(call.apply(tx), writes.size()));
  }

  void edit(Editor editor, SplittableRandom random) {
    editor.edit(tx, id, random).forEach((cell, value) -> writes.add(new Write(cell, value)));
  }

  void editGuest(Cells cells, SplittableRandom random) {
    int index = random.nextInt(Cells.GUESTS);
    guest = cells.guest(index);
    edit((open, value, dice) -> cells.editGuest(index, open, value, dice), random);
  }

  /** Runs the body and commits. Returns the stamp, or 0 if there was no commit. */
  long run(Consumer<Attempt> body) {
    return conclude(
        () -> {
          body.accept(this);
          return timed(tx::commit);
        });
  }

  /** Makes the body's calls and the commit without waiting. The result waits for them all. */
  Runnable pipeline(Consumer<Attempt> body) {
    pipelined = true;
    body.accept(this);
    CompletableFuture<Long> commit = tx.commitAsync();
    return () -> conclude(() -> awaitAll(commit));
  }

  private long awaitAll(CompletableFuture<Long> commit) {
    RuntimeException failure = null;
    for (Pending read : pending) {
      try {
        answered(await(read.answer()), read.writesBefore());
      } catch (RuntimeException e) {
        failure = failure == null ? e : failure;
      }
    }
    if (failure != null && !Recorder.isRefusal(failure)) {
      surprise("a pipelined read failed: " + failure);
    }
    long stamp = await(commit);
    if (failure != null && Recorder.isRefusal(failure)) {
      surprise("it committed after a read had failed: " + failure);
    }
    return stamp;
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.orTimeout(PIPELINE_MINUTES_MAX, TimeUnit.MINUTES).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void answered(List<Read> answer, int writesBefore) {
    answer.forEach(read -> reads.add(new Read(read.cell(), read.value(), writesBefore)));
    snapshotAgeNanos = tx.snapshotAge().toNanos();
    // Asking mends a strong snapshot's stamp, so half of those are only looked at after the end.
    boolean mayBeWithheld = pipelined && recorder.allowsWithheldStamps();
    if (level != Level.STRONG || (id % 2 == 0 && !mayBeWithheld)) {
      timed(tx::snapshot);
    }
  }

  private long snapshotAfterEnd() {
    if (reads.isEmpty()) {
      return 0;
    } else if (level == Level.RESTORED) {
      return demanded; // A restored cluster has stamps of its own.
    } else if (level != Level.STRONG) {
      return tx.snapshot();
    }
    try {
      long shown = tx.snapshot();
      recorder.history().add(new Event.StrongSnapshot(id, branch, began, shown));
      return shown;
    } catch (BranchgraphException withheld) {
      return tx.readsHoldAt();
    }
  }

  private long conclude(LongSupplier commit) {
    Outcome outcome = Outcome.REFUSED;
    long stamp = 0;
    try (tx) {
      stamp = commit.getAsLong();
    } catch (OutcomeUnknownException unknown) {
      try {
        stamp = Patience.resolve(unknown).orElse(0);
      } catch (IllegalStateException never) {
        outcome = Outcome.UNKNOWN;
        surprise(never.toString());
      }
    } catch (ConflictException e) {
      outcome = Outcome.CONFLICT;
    } catch (RuntimeException e) {
      Event.Refusal refusal = guest == null ? null : guest.refusal(id, e);
      if (refusal != null) {
        recorder.history().add(refusal);
      } else if (!Recorder.isRefusal(e)) {
        surprise(e.toString());
      }
    }
    record(stamp != 0 ? Outcome.COMMITTED : outcome, stamp);
    return stamp;
  }

  private void surprise(String what) {
    recorder.surprise(
        "%s transaction %s on %s through %s: %s".formatted(level, id, branch, client, what));
  }

  private void record(Outcome outcome, long stamp) {
    long snapshot = snapshotAfterEnd();
    var txn =
        new Txn(
            id,
            client,
            branch,
            level,
            pipelined,
            began,
            System.nanoTime(),
            slowestCallNanos,
            demanded,
            snapshot,
            snapshotAgeNanos,
            List.copyOf(reads),
            List.copyOf(writes),
            outcome,
            stamp);
    recorder.history().add(txn);
  }

  private <T> T timed(Supplier<T> call) {
    long start = System.nanoTime();
    try {
      return call.get();
    } finally {
      slowestCallNanos = Math.max(slowestCallNanos, System.nanoTime() - start);
    }
  }
}
