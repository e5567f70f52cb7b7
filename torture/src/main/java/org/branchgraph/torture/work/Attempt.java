package org.branchgraph.torture.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.bench.Patience;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.StillLinkedException;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;

/** One transaction on the cells, recorded whatever becomes of it. */
final class Attempt {
  private final Recorder recorder;
  private final String client;
  private final String branch;
  private final Level level;
  private final long demanded;
  private final Transaction tx;
  private final long id;
  private final long began = System.nanoTime();
  private final List<Read> reads = new ArrayList<>();
  private final Map<String, Long> writes = new HashMap<>();
  private long snapshot;
  private long slowestCallNanos;
  private boolean mayMisname;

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
    reads.addAll(timed(() -> call.apply(tx)));
    snapshot = tx.snapshot();
  }

  void edit(Cells cells, SplittableRandom random) {
    writes.putAll(cells.edit(tx, id, random));
  }

  void editGuest(Cells cells, SplittableRandom random) {
    mayMisname = true;
    writes.putAll(cells.editGuest(tx, id, random));
  }

  /** Runs the body and commits. Returns the stamp, or 0 if there was no commit. */
  long run(Consumer<Attempt> body) {
    Outcome outcome = Outcome.REFUSED;
    long stamp = 0;
    try (tx) {
      body.accept(this);
      stamp = timed(tx::commit);
    } catch (OutcomeUnknownException unknown) {
      try {
        stamp = Patience.resolve(unknown).orElse(0);
      } catch (IllegalStateException never) {
        outcome = Outcome.UNKNOWN;
      }
    } catch (RuntimeException e) {
      if (!Recorder.isRefusal(e) && !(mayMisname && isMisnamed(e))) {
        recorder.surprise(
            "%s transaction %d on %s through %s: %s".formatted(level, id, branch, client, e));
      }
    }
    record(stamp != 0 ? Outcome.COMMITTED : outcome, stamp);
    return stamp;
  }

  private void record(Outcome outcome, long stamp) {
    var txn =
        new Txn(
            id,
            client,
            branch,
            level,
            began,
            System.nanoTime(),
            slowestCallNanos,
            demanded,
            snapshot,
            List.copyOf(reads),
            Map.copyOf(writes),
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

  private static boolean isMisnamed(RuntimeException e) {
    return e instanceof NotFoundException
        || e instanceof AlreadyExistsException
        || e instanceof StillLinkedException;
  }
}
