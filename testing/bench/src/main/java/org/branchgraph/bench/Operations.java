package org.branchgraph.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.bench.Tally.Sum;
import org.branchgraph.client.OutcomeUnknownException;
import org.jspecify.annotations.Nullable;

/** Draws the mix's operations, sends them, and accounts for the answers. Belongs to one thread. */
final class Operations {
  private static final int UPSTREAM_ENTITIES = 1_000;

  private final Workload workload;
  private final Draws draws;
  private final WeakEdits edits;
  private final Audit audit;
  private final Tally tally;
  private final Caller caller;
  private final double[] weights;

  Operations(
      Workload workload, Draws draws, WeakEdits edits, Audit audit, Tally tally, Caller caller) {
    this.caller = caller;
    this.workload = workload;
    this.draws = draws;
    this.edits = edits;
    this.audit = audit;
    this.tally = tally;
    Workload.Mix mix = workload.mix();
    this.weights = new double[] {mix.weakEdit(), mix.weakRead(), mix.strong()};
  }

  /**
   * Starts one operation. Once it has been accounted for, the future tells whether it succeeded.
   */
  CompletableFuture<Boolean> start(Scenario scenario, long due) {
    return switch (draws.weighted(weights)) {
      case 0 -> edit(scenario, due);
      case 1 ->
          draws.chance(workload.weakRead().upstreamShare())
              ? traceUpstream(scenario, due)
              : read(scenario, due);
      default -> transfer(scenario, due);
    };
  }

  private CompletableFuture<Boolean> edit(Scenario scenario, long due) {
    List<WeakEdits.Trace> traces = new ArrayList<>();
    LongConsumer book = stamp -> traces.forEach(trace -> trace.book().accept(stamp));
    return caller
        .edit(scenario.branch(), tx -> traces.addAll(edits.addTo(tx, scenario)))
        .handle(
            (stamp, error) -> {
              if (endCommit(Kind.WEAK_EDIT, scenario, due, error)) {
                book.accept(stamp);
                boolean sampled = audit.sample(scenario, stamp, traces.getLast(), tally);
                traces
                    .subList(0, traces.size() - (sampled ? 1 : 0))
                    .forEach(trace -> trace.ifUnsampled().run());
              } else if (causeOf(error) instanceof OutcomeUnknownException unknown) {
                audit.resolveLater(unknown, book);
              }
              return error == null;
            });
  }

  private CompletableFuture<Boolean> read(Scenario scenario, long due) {
    String id = Basin.id(draws.entity());
    boolean content = draws.chance(workload.weakRead().contentShare());
    return caller
        .read(scenario.branch(), id, content)
        .handle(
            (count, error) -> {
              if (end(Kind.WEAK_READ, due, error) && tally.covers(due)) {
                tally.add(Sum.LINK_READS, 1);
                tally.add(Sum.LINKS_READ, count);
                audit.sampleLinks(scenario.branch(), id, count);
              }
              return error == null;
            });
  }

  private CompletableFuture<Boolean> traceUpstream(Scenario scenario, long due) {
    int entity = draws.entity();
    return caller
        .upstream(scenario.branch(), Basin.id(entity), UPSTREAM_ENTITIES)
        .thenAccept(
            ids -> {
              // Every live entity is reached from root, so an unfinished trace is a full one.
              if (ids.size() != UPSTREAM_ENTITIES && !ids.contains("root")) {
                throw new IllegalStateException(
                    "the trace from " + Basin.id(entity) + " ended after " + ids.size());
              }
            })
        .handle((done, error) -> end(Kind.UPSTREAM, due, error));
  }

  private CompletableFuture<Boolean> transfer(Scenario scenario, long due) {
    Workload.Strong strong = workload.strong();
    var transfer =
        new Transfer(
            draws.distinctEntities(strong.reads()),
            strong.writes(),
            draws.random().nextInt(1, 11),
            draws.chance(strong.hubLinkShare()) ? Basin.id(draws.hub()) : null);
    var attempts = new AtomicInteger();
    return caller
        .transfer(scenario.branch(), transfer, attempts)
        .handle(
            (stamp, error) -> {
              if (endCommit(Kind.STRONG, scenario, due, error)) {
                transfer.book(scenario);
                audit.sample(scenario, stamp, null, tally);
              } else if (causeOf(error) instanceof OutcomeUnknownException unknown) {
                audit.resolveLater(unknown, committed -> transfer.book(scenario));
              }
              if (tally.covers(due)) {
                tally.add(Sum.STRONG_ATTEMPTS, attempts.get());
                tally.add(Sum.STRONG_RETRIES, attempts.get() - 1);
              }
              return error == null;
            });
  }

  private boolean endCommit(Kind kind, Scenario scenario, long due, @Nullable Throwable error) {
    boolean committed = end(kind, due, error);
    long now = System.nanoTime();
    long gap = committed ? scenario.committed(due, now) : scenario.refused(due, now);
    tally.raise(Tally.Max.COMMIT_GAP_NANOS, due, Math.min(gap, now - tally.from()));
    return committed;
  }

  /** Returns whether the operation succeeded. */
  private boolean end(Kind kind, long due, @Nullable Throwable error) {
    Throwable cause = causeOf(error);
    if (cause == null) {
      tally.answered(kind, due, System.nanoTime());
      return true;
    }
    tally.refused(due, String.valueOf(cause.getMessage()));
    audit.judge(Tally.nameOf(kind), cause);
    return false;
  }

  private static @Nullable Throwable causeOf(@Nullable Throwable error) {
    return error instanceof CompletionException ? error.getCause() : error;
  }
}
