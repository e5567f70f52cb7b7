package org.branchgraph.bench;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.bench.Tally.Sum;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Condition;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.jspecify.annotations.Nullable;

/** Draws the mix's operations, sends them, and accounts for the answers. Belongs to one thread. */
final class Operations {
  private static final int UPSTREAM_ENTITIES = 1_000;
  private static final String HUB_LINK = "reports";

  /** Transfers that read may overdraw, so those that do not must be let to do the same work. */
  private static final Condition WITHIN_CREDIT = Condition.atLeast(-1_000_000_000_000L);

  private final Workload workload;
  private final Draws draws;
  private final WeakEdits edits;
  private final Audit audit;
  private final Tally tally;
  private final Calls calls;
  private final double[] weights;

  Operations(
      Workload workload, Draws draws, WeakEdits edits, Audit audit, Tally tally, Calls calls) {
    this.calls = calls;
    this.workload = workload;
    this.draws = draws;
    this.edits = edits;
    this.audit = audit;
    this.tally = tally;
    Workload.Mix mix = workload.mix();
    this.weights = new double[] {mix.weakEdit(), mix.weakRead(), mix.strong()};
  }

  /** Starts one operation. The future completes normally once it has been accounted for. */
  CompletableFuture<?> start(Scenario scenario, long due) {
    return switch (draws.weighted(weights)) {
      case 0 -> edit(scenario, due);
      case 1 ->
          draws.chance(workload.weakRead().upstreamShare())
              ? traceUpstream(scenario, due)
              : read(scenario, due);
      default -> transfer(scenario, due);
    };
  }

  private CompletableFuture<?> edit(Scenario scenario, long due) {
    Branch branch = scenario.branch();
    Transaction tx = branch.transaction(Isolation.WEAK);
    List<WeakEdits.Trace> traces = edits.addTo(tx, scenario);
    LongConsumer book = stamp -> traces.forEach(trace -> trace.book().accept(stamp));
    return calls
        .start(branch, tx::commitAsync, tx::commit)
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
              return true;
            });
  }

  private CompletableFuture<?> read(Scenario scenario, long due) {
    String id = Basin.id(draws.entity());
    boolean content = draws.chance(workload.weakRead().contentShare());
    int hops = workload.weakRead().hops();
    Branch branch = scenario.branch();
    CompletableFuture<Integer> links =
        hops == 1
            ? calls
                .start(branch, () -> branch.readAsync(id, content), () -> branch.read(id, content))
                .thenApply(this::linksOf)
                .thenApply(List::size)
            : calls.run(
                branch,
                Isolation.WEAK,
                tx -> follow(tx, List.of(id), new HashSet<>(Set.of(id)), hops, content));
    return links.handle(
        (count, error) -> {
          if (end(Kind.WEAK_READ, due, error) && tally.covers(due)) {
            tally.add(Sum.LINK_READS, 1);
            tally.add(Sum.LINKS_READ, count);
            audit.sampleLinks(scenario.branch(), id, count);
          }
          return true;
        });
  }

  /** Reads the entities and those that they link to, and returns how many links that showed. */
  private CompletableFuture<Integer> follow(
      Transaction tx, List<String> ids, Set<String> seen, int hops, boolean content) {
    return calls
        .step(() -> tx.getLinkedAsync(ids, content), () -> tx.getLinked(ids, content))
        .thenCompose(
            found -> {
              List<Link> links = found.stream().flatMap(one -> linksOf(one).stream()).toList();
              List<String> next = links.stream().map(Link::target).filter(seen::add).toList();
              return hops == 1 || next.isEmpty()
                  ? CompletableFuture.completedFuture(links.size())
                  : follow(tx, next, seen, hops - 1, false).thenApply(more -> more + links.size());
            });
  }

  private CompletableFuture<?> traceUpstream(Scenario scenario, long due) {
    int entity = draws.entity();
    Traversal walk = Traversal.in(Basin.id(entity)).limit(UPSTREAM_ENTITIES);
    return calls
        .run(
            scenario.branch(),
            Isolation.WEAK,
            tx -> calls.step(() -> tx.traverseAsync(walk), () -> tx.traverse(walk).toList()))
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

  private CompletableFuture<?> transfer(Scenario scenario, long due) {
    Workload.Strong strong = workload.strong();
    var transfer =
        new Transfer(
            draws.distinctEntities(strong.reads()),
            strong.writes(),
            draws.random().nextInt(1, 11),
            draws.chance(strong.hubLinkShare()) ? Basin.id(draws.hub()) : null);
    List<String> ids = Arrays.stream(transfer.entities).mapToObj(Basin::id).toList();
    var attempts = new AtomicInteger();
    return calls
        .run(
            scenario.branch(),
            Isolation.STRONG,
            tx -> {
              attempts.incrementAndGet();
              return strong.oneRequest()
                  ? commitUnread(tx, transfer, ids)
                  : calls
                      .step(() -> tx.getManyAsync(ids, false), () -> tx.getMany(ids, false))
                      .thenCompose(found -> commitTransfer(tx, transfer, found));
            })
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
              return true;
            });
  }

  /** The first of the entities gives {@code amount} to each other one that is written. */
  private record Transfer(int[] entities, int writes, long amount, @Nullable String hub) {
    long change(int index) {
      return index == 0 ? -amount * (writes - 1) : amount;
    }

    void book(Scenario scenario) {
      for (int i = 0; i < writes; i++) {
        scenario.move(entities[i], change(i));
      }
      scenario.acknowledged().add(Acknowledged.Kind.ADDED_LINKS, hub == null ? 0 : 1);
    }
  }

  private CompletableFuture<Long> commitTransfer(
      Transaction tx, Transfer transfer, List<Optional<Entity>> found) {
    List<Entity> entities = found.stream().map(this::checked).toList();
    for (int i = 0; i < transfer.writes; i++) {
      long amount = Basin.amountOf(entities.get(i)) + transfer.change(i);
      tx.set(entities.get(i).id(), Map.of(Basin.AMOUNT, amount));
    }
    return linkAndCommit(tx, transfer);
  }

  private CompletableFuture<Long> commitUnread(
      Transaction tx, Transfer transfer, List<String> ids) {
    ids.forEach(id -> tx.require(id, Basin.AMOUNT, WITHIN_CREDIT));
    for (int i = 0; i < transfer.writes; i++) {
      tx.add(ids.get(i), Map.of(Basin.AMOUNT, transfer.change(i)));
    }
    return linkAndCommit(tx, transfer);
  }

  private CompletableFuture<Long> linkAndCommit(Transaction tx, Transfer transfer) {
    if (transfer.hub != null) {
      tx.link(Basin.id(transfer.entities[0]), HUB_LINK, transfer.hub);
    }
    return calls.step(tx::commitAsync, tx::commit);
  }

  private List<Link> linksOf(Optional<LinkedEntity> found) {
    checked(found.map(LinkedEntity::entity));
    return found.orElseThrow().links();
  }

  private Entity checked(Optional<Entity> found) {
    Entity entity = found.orElseThrow(() -> new IllegalStateException("a live entity is missing"));
    if (entity.props().size() < workload.graph().propsPerEntity()) {
      throw new IllegalStateException(entity.id() + " has only the props " + entity.props());
    }
    return entity;
  }

  private boolean endCommit(Kind kind, Scenario scenario, long due, @Nullable Throwable error) {
    if (!end(kind, due, error)) {
      scenario.refused(due);
      return false;
    }
    long now = System.nanoTime();
    long gap = scenario.committed(due, now);
    tally.raise(Tally.Max.COMMIT_GAP_NANOS, due, Math.min(gap, now - tally.from()));
    return true;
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
