package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.api.SettleRequest;
import org.branchgraph.api.SettleResult;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.chunk.Cutter;
import org.branchgraph.core.sync.chunk.PackedCargo;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.send.ShardMarker;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/**
 * Moves an origin's deliveries on, one round a call: places those that were waiting, erases what
 * they replace, writes their spooled chunks, and publishes those that are complete.
 */
public final class DeliveryDriver {
  private static final int RUNS_PER_ROUND = 1000;
  private static final int RUNS_AT_ONCE = 128;
  private static final int CHUNKS_PER_ROUND = 64;
  private static final int CHUNKS_CONSIDERED = 4 * CHUNKS_PER_ROUND;
  private static final int CHUNKS_AT_ONCE = 4;
  private static final int CHUNK_RECORDS = 10_000;
  private static final int CHUNKS_PER_CATCH_UP = 8;

  private static final long PROBE_MILLIS = 500;

  /** Files that came early count on the set that they wait for, and no later call may follow. */
  private static final long PROBE_MILLIS_FOR_FILES = 5000;

  private record Spooled(Arrival arrival, ChunkReceipt receipt) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Caller caller;
  private final ChunkInbox inbox;
  private final CatalogView catalogView;
  private final String origin;
  private final List<Arrival> arrivals;
  private final Deadline deadline;

  /** The caller waits for the runs of these, however long their shards take. */
  private final Set<SourceBranch> awaited = new HashSet<>();

  private boolean isForFiles;

  public DeliveryDriver(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Caller caller,
      String origin,
      Deadline deadline) {
    this.caller = caller;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.origin = origin;
    this.deadline = deadline;
    inbox = new ChunkInbox(catalog, clock, router, reader, heap, caller);
    catalogView = catalog.refresh(deadline);
    // Those for a mirror that has been protected wait, and do not hold up the others.
    arrivals =
        Arrival.under(catalogView, origin + "/").stream()
            .filter(each -> each.mirror().map(caller::isAdmittedBy).orElse(true))
            .toList();
  }

  public SettleResult settle(SettleRequest request) {
    request.getRunsList().forEach(run -> awaited.addAll(List.of(run.getBranch(), run.getBase())));
    isForFiles = !request.getRunsList().stream().allMatch(Run::getDirect);
    SettleResult.Builder result = SettleResult.newBuilder();
    if (publish()
        || erase()
        || drop()
        || place()
        || unspool()
        || catchUp()
        || join(request.getJoinsList())) {
      return result.setMore(true).build();
    }
    for (Run run : request.getRunsList()) {
      Runs.check(run);
      Arrival arrival = Arrival.of(catalogView, origin, run);
      if (!arrival.isOutdated()) {
        arrival.mirror().ifPresent(caller::requireAdmittedBy);
      }
      result.addRuns(arrival.status());
    }
    return result.build();
  }

  /** A run's row in the catalog is larger than what it leaves there, so this needs no room. */
  private boolean publish() {
    List<Arrival> complete =
        unstuck(each -> each.isWritable() && Arrival.gaps(each.written()).isEmpty());
    if (complete.isEmpty()) {
      return false;
    }
    Parallel.map(
        router.lane(),
        complete,
        RUNS_AT_ONCE,
        each -> {
          writer(each).finish(each.written(), deadline);
          return Done.DONE;
        });
    List<Branch> branches =
        complete.stream()
            .map(each -> Snapshots.branch(catalogView, each.delivery().getLayer()))
            .toList();
    long settledAt = new Snapshots(catalog, views).settle(branches, deadline);
    Set<Integer> layers = new TreeSet<>(branches.stream().map(Branch::getId).toList());
    if (!new ShardMarker(catalog, clock, router, settledAt, deadline).mark(layers)) {
      return true;
    }
    return book(complete, (transitions, each) -> transitions.publish(each, settledAt));
  }

  private boolean erase() {
    List<Arrival> erasing = unstuck(each -> each.isPlaced() && each.delivery().getErasing());
    erasing.forEach(each -> writer(each).erase(deadline));
    return book(erasing, DeliveryTransitions::erased);
  }

  private boolean drop() {
    return book(
        some(DeliveryDriver::isPointless),
        (transitions, each) -> {
          if (isPointless(transitions.current(each))) {
            transitions.drop(each);
          }
        });
  }

  /** A run that brings a mirror what it is owed has that verdict too. */
  private static boolean isPointless(Arrival arrival) {
    RunVerdict verdict = arrival.verdict();
    return !verdict.isWanted() && !(verdict instanceof RunVerdict.Owed);
  }

  private boolean place() {
    return book(
        some(DeliveryDriver::isPlaceable),
        (transitions, seen) -> {
          Arrival arrival = transitions.current(seen);
          if (isPlaceable(arrival)) {
            transitions.place(arrival, arrival.verdict(), arrival.missing().isEmpty());
          }
        });
  }

  private static boolean isPlaceable(Arrival arrival) {
    return arrival.delivery().getSpool() != 0
        && !arrival.isPlaced()
        && DeliveryTransitions.mayPlace(arrival, arrival.verdict(), arrival.missing().isEmpty());
  }

  private boolean unspool() {
    List<Spooled> due = new ArrayList<>();
    for (Arrival arrival : unstuck(each -> each.delivery().getSpool() != 0 && each.isWritable())) {
      orDrop(
              arrival,
              () -> inbox.spoolOf(arrival, deadline).unwritten(CHUNKS_CONSIDERED - due.size()))
          .forEach(receipt -> due.add(new Spooled(arrival, receipt)));
    }
    // Callers that settle at the same time then mostly take different chunks.
    Collections.shuffle(due, router.lane().random());
    List<Spooled> round = due.stream().limit(CHUNKS_PER_ROUND).toList();
    inbox.receive(Parallel.map(router.lane(), round, CHUNKS_AT_ONCE, this::unspool), deadline);
    return !due.isEmpty();
  }

  private Optional<ChunkInbox.Stored> unspool(Spooled spooled) {
    return orDrop(
        spooled.arrival(), () -> inbox.unspool(spooled.arrival(), spooled.receipt(), deadline));
  }

  /** A run whose chunk can never be written must not hold up the origin's others for ever. */
  private <T> T orDrop(Arrival arrival, Supplier<T> step) {
    try {
      return step.get();
    } catch (Failure failure) {
      if (!failure.isTransient()) {
        book(List.of(arrival), DeliveryTransitions::drop);
      }
      throw failure;
    }
  }

  private boolean catchUp() {
    List<Copies.Held> owing =
        unstuck(
                Copies.under(catalogView, origin).stream()
                    .filter(each -> !each.copy().getOwedTo().isEmpty())
                    .filter(each -> mayWrite(each.copy().getOwedTo()))
                    .toList(),
                each -> each.copy().getSource(),
                this::layersOf)
            .limit(CHUNKS_PER_ROUND)
            .toList();
    Parallel.map(
        router.lane(),
        // Two that owe the same mirror would take it from each other in turn.
        List.copyOf(
            owing.stream()
                .collect(
                    Collectors.toMap(
                        each -> each.copy().getOwedTo(), each -> each, (a, b) -> a, TreeMap::new))
                .values()),
        CHUNKS_AT_ONCE,
        each -> {
          catchUp(each);
          return Done.DONE;
        });
    return !owing.isEmpty();
  }

  private boolean mayWrite(String name) {
    Branch holder = catalogView.branchNamed(name);
    return holder == null || caller.isAdmittedBy(holder);
  }

  /** Syncs a mirror from a hidden copy of a later state, as if that were the source. */
  private void catchUp(Copies.Held owing) {
    String name = owing.copy().getOwedTo();
    Branch holder = catalogView.branchNamed(name);
    Copies.Held mirror = holder == null ? null : Copies.at(catalogView, holder.getId());
    SourceBranch source = owing.copy().getSource();
    if (mirror == null || !mirror.follows(source) || mirror.last() >= owing.last()) {
      book(List.of(owing), DeliveryTransitions::review);
      return;
    }
    Run.Builder run =
        Run.newBuilder()
            .setBranch(source)
            .setName(name.substring(origin.length() + 1))
            .setBase(source)
            .setBaseStamp(mirror.last())
            .setDirect(true)
            .setImportsKeptFrom(owing.branch().getImportsKeptFrom())
            .addAllBases(owing.copy().getBasesList())
            .putAllLabels(BranchLabels.of(catalogView, owing.layer()))
            .addStops(owing.last());
    if (owing.branch().hasDescent()) {
      run.setDescent(owing.branch().getDescent());
    }
    Arrival arrival = Arrival.of(catalogView, origin, Runs.handOn(owing.branch(), run).build());
    if (!arrival.isPlaced()) {
      book(List.of(arrival), (transitions, seen) -> transitions.takeOver(seen, mirror.layer()));
      arrival = arrival.in(catalog.view());
    }
    if (arrival.isWritable()) {
      copy(owing, arrival);
    }
  }

  private boolean join(List<Run> joins) {
    if (!joins.isEmpty() && !Origins.isRestoring(origin)) {
      throw INVALID_ARGUMENT.because("only a restore joins runs");
    }
    joins.forEach(Runs::check);
    List<Joins.Step> steps =
        joins.stream()
            .flatMap(join -> Joins.next(catalogView, origin, join).stream())
            .limit(CHUNKS_PER_ROUND)
            .toList();
    book(
        steps,
        (transitions, step) -> transitions.admit(transitions.arrival(origin, step.run()), true));
    Parallel.forEach(
        router.lane(),
        steps,
        CHUNKS_AT_ONCE,
        step -> {
          Arrival arrival = Arrival.of(catalog.view(), origin, step.run());
          if (arrival.isWritable()) {
            copy(step.part(), arrival);
          }
        });
    return !steps.isEmpty();
  }

  /** Writes some chunks of a run whose stops another copy has. */
  private void copy(Copies.Held from, Arrival arrival) {
    RunWriter writer = writer(arrival);
    Cutter cutter =
        new Cutter(
            catalog,
            router,
            reader,
            new Lookups(reader),
            writer.base(),
            arrival.run(),
            stop -> Snapshots.view(catalogView, from.branch(), stop));
    List<Span> missing = new ArrayList<>(arrival.missing());
    List<Optional<ChunkInbox.Stored>> stored = new ArrayList<>();
    while (!missing.isEmpty() && stored.size() < CHUNKS_PER_CATCH_UP) {
      Span span = missing.removeLast();
      try (Account account = heap.open()) {
        Cutter.Cut cut = cutter.cut(span, CHUNK_RECORDS, deadline.chargedTo(account));
        ChunkReceipt receipt =
            writer.write(cut.span(), PackedCargo.of(cut.cargo()), account, deadline);
        stored.add(Optional.of(new ChunkInbox.Stored(arrival, receipt)));
        if (!cut.span().equals(span)) {
          missing.add(Spans.between(cut.span().getTo(), span.getTo()));
        }
      }
    }
    inbox.receive(stored, deadline);
  }

  private List<Arrival> some(Predicate<Arrival> due) {
    return arrivals.stream().filter(due).limit(RUNS_PER_ROUND).toList();
  }

  /** As {@link #some}, for a step that needs their shards. */
  private List<Arrival> unstuck(Predicate<Arrival> due) {
    return unstuck(
            arrivals.stream().filter(due).toList(),
            each -> each.run().getBranch(),
            each -> Stream.of(each.delivery().getLayer(), each.delivery().getSpool()))
        .limit(RUNS_PER_ROUND)
        .toList();
  }

  /** Leaves out the work for other branches than the caller's if it needs a silent shard. */
  private <T> Stream<T> unstuck(
      List<T> work, Function<T, SourceBranch> branch, Function<T, Stream<Integer>> layers) {
    Function<T, Stream<Integer>> shards =
        each ->
            Origins.isRestoring(origin) || awaited.contains(branch.apply(each))
                ? Stream.empty()
                : layers.apply(each).flatMap(this::shardsUnder);
    Deadline soon = deadline.within(isForFiles ? PROBE_MILLIS_FOR_FILES : PROBE_MILLIS);
    Map<Integer, Promise<ReplicaStatus>> answers =
        Maps.toMap(
            work.stream().flatMap(shards).distinct().toList(),
            shard ->
                router
                    .lane()
                    .spawn(
                        () ->
                            router.leaderCall(
                                shard,
                                ShardCalls.LEADER_STATUS,
                                StatusRequest.getDefaultInstance(),
                                soon)));
    Set<Integer> silent =
        Set.copyOf(Maps.filterValues(answers, answer -> answer.settle() != null).keySet());
    return work.stream().filter(each -> shards.apply(each).noneMatch(silent::contains));
  }

  /** Those of the layer and of its ancestors. */
  private Stream<Integer> shardsUnder(int layer) {
    return catalogView.branch(layer) instanceof Branch branch
        ? Stream.concat(
            catalogView.shardsOf(layer).stream().map(Shard::getId), shardsUnder(branch.getParent()))
        : Stream.empty();
  }

  private Stream<Integer> layersOf(Copies.Held owing) {
    Branch mirror = catalogView.branchNamed(owing.copy().getOwedTo());
    return mirror == null ? Stream.empty() : Stream.of(owing.layer(), mirror.getId());
  }

  private RunWriter writer(Arrival arrival) {
    return new RunWriter(
        catalog, router, reader, new Lookups(reader), arrival.catalog(), arrival.delivery());
  }

  /** Returns whether there was anything to book. */
  private <T> boolean book(List<T> items, BiConsumer<DeliveryTransitions, T> step) {
    if (!items.isEmpty()) {
      inbox.book(
          items.size(),
          deadline,
          transitions -> items.forEach(each -> step.accept(transitions, each)));
    }
    return !items.isEmpty();
  }
}
