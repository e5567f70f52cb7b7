package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.BranchNames;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Footprint;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.Chunk;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.Delivery;
import org.branchgraph.core.sync.chunk.ChunkBounds;
import org.branchgraph.core.sync.chunk.ChunkFormat;
import org.branchgraph.core.sync.chunk.PackedCargo;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.view.ShardMarks;
import org.branchgraph.core.view.ViewReader;

/** Takes chunks in: into their run's layer if it has one, and else into a spool. */
public final class ChunkInbox {
  private static final int CHUNKS_MAX = 1024;
  private static final int CHUNKS_AT_ONCE = 128;
  private static final long CARGO_BYTES_AT_ONCE = 16 << 20;

  /** A run's receipts are joined about once in so many chunks, and only if it has more. */
  private static final int RECEIPTS_PER_JOIN = 64;

  private static final long RECEIVE_MILLIS_MIN = 10_000;
  private static final long JOIN_MILLIS = 600_000;

  /** A chunk's run, which may have hundreds of labels, is parsed here and again in the catalog. */
  private static final int RUN_COPIES = 2;

  private record Parcel(Chunk chunk, ByteString bytes, String label) {}

  /** A chunk that is stored, and not yet in the catalog. */
  record Stored(Arrival arrival, ChunkReceipt receipt) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Caller caller;
  private final Lookups lookups;

  public ChunkInbox(
      Catalog catalog,
      Clock clock,
      Router router,
      ViewReader reader,
      HeapBudget heap,
      Caller caller) {
    this.caller = caller;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.reader = reader;
    this.heap = heap;
    lookups = new Lookups(reader);
  }

  public ApplyResult apply(String origin, ApplyRequest request, Deadline deadline) {
    List<Parcel> parcels = open(origin, request, deadline);
    List<Run> runs = parcels.stream().map(each -> each.chunk().getRun()).distinct().toList();
    Set<Run> whole =
        parcels.stream()
            .map(Parcel::chunk)
            .filter(chunk -> ChunkBounds.gaps(List.of(Span.of(chunk.getSpan()))).isEmpty())
            .map(Chunk::getRun)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    book(
        runs.size(),
        deadline,
        transitions ->
            runs.forEach(
                run -> transitions.admit(transitions.arrival(origin, run), whole.contains(run))));
    CatalogView catalogView = catalog.view();
    long largest =
        parcels.stream().mapToLong(each -> ChunkFormat.cargoBytes(each.chunk())).max().orElse(0);
    int width = Math.clamp(CARGO_BYTES_AT_ONCE / (largest + 1), 1, CHUNKS_AT_ONCE);
    List<Optional<Stored>> stored = new ArrayList<>();
    long began = router.lane().nanos();
    try {
      Parallel.forEach(
          router.lane(),
          parcels,
          width,
          each -> {
            Arrival arrival = Arrival.of(catalogView, origin, each.chunk().getRun());
            stored.add(store(arrival, each, deadline));
          });
    } catch (Failure failure) {
      if (failure.isTransient()) {
        Promise<Done> unused = startReceiving(stored, deadline);
      }
      throw failure;
    }
    int writingMillis = (int) ((router.lane().nanos() - began) / 1_000_000);
    startReceiving(stored, deadline).await(deadline, "the chunks' shards and the catalog");
    // A rival may take the layer before the chunk is booked, and the caller still has the file.
    whole.stream()
        .filter(run -> !run.getDirect())
        .map(run -> Arrival.of(catalog.view(), origin, run))
        .filter(arrival -> !arrival.missing().isEmpty())
        .forEach(ChunkInbox::requireUnneeded);
    ApplyResult.Builder result = ApplyResult.newBuilder().setWritingMillis(writingMillis);
    result.setLeader(leaderOf(origin, parcels.getFirst().chunk()));
    for (Parcel parcel : parcels) {
      Chunk chunk = parcel.chunk();
      result.addChunksBuilder().setRun(chunk.getRun()).setRecords(chunk.getRecords());
    }
    return result.build();
  }

  /** May outlast the call, so that its repetition finds the receipts and skips those chunks. */
  private Promise<Done> startReceiving(List<Optional<Stored>> stored, Deadline call) {
    Deadline deadline = router.lane().deadline(Math.max(call.millisLeft(), RECEIVE_MILLIS_MIN));
    return router.lane().start(() -> receive(stored, deadline));
  }

  /** A sender that goes there next saves its chunks a hop. */
  private String leaderOf(String origin, Chunk chunk) {
    CatalogView map = catalog.view();
    int layer = Arrival.of(map, origin, chunk.getRun()).delivery().getLayer();
    String leader =
        layer == 0
            ? null
            : router.lastLeaderOf(map.shardAt(Span.of(chunk.getSpan()).position(layer)).getId());
    return leader == null ? "" : Objects.requireNonNullElse(map.clientAddress(leader), "");
  }

  /** Books some steps, in an update that may take so many new layers. */
  void book(int layers, Deadline deadline, Consumer<DeliveryTransitions> steps) {
    Retries.update(
        catalog,
        deadline,
        update -> {
          Revoked.guardAgainst(update, caller.token());
          steps.accept(new DeliveryTransitions(router.rpc(), clock, caller, update, layers));
          return Done.DONE;
        });
  }

  void receive(List<Optional<Stored>> results, Deadline deadline) {
    List<Stored> stored = results.stream().flatMap(Optional::stream).toList();
    if (!stored.isEmpty()) {
      // Above the marks on record, even those of a node whose clock is ahead.
      long stamp = Math.max(clock.now(), new SentMarks(catalog.view()).last() + 1);
      List<Shard> marked = mark(stored, stamp, deadline);
      CatalogView before = catalog.view();
      book(
          0,
          deadline,
          transitions -> {
            transitions.noteMarks(marked, stamp);
            stored.forEach(each -> transitions.receive(each.arrival(), each.receipt()));
          });
      for (var ofRun : Multimaps.index(stored, each -> each.arrival().key()).asMap().values()) {
        considerJoining(ofRun.iterator().next().arrival().in(before), ofRun.size());
      }
    }
  }

  /** So that a receipt cannot outlast its chunk unnoticed. A spool notices that by itself. */
  private List<Shard> mark(List<Stored> stored, long stamp, Deadline deadline) {
    List<Stored> written =
        stored.stream().filter(each -> each.receipt().getEpoch() != Arrival.SPOOLED).toList();
    return new ShardMarks(router, catalog, clock)
        .log(map -> written.stream().flatMap(each -> shardsOf(map, each)), stamp, deadline)
        .orElseThrow(() -> UNAVAILABLE.because("a shard has gone back in time; try again"));
  }

  private static Stream<Shard> shardsOf(CatalogView catalog, Stored chunk) {
    int layer = chunk.arrival().delivery().getLayer();
    Span span = Span.of(chunk.receipt().getSpan());
    long first = Keys.position(layer, span.getFrom());
    long last = Keys.firstPosition(layer) | Spans.lastHash(span);
    return catalog.shardsOf(layer).stream()
        .filter(shard -> shard.getFrom() <= last && first < shard.getTo());
  }

  /**
   * Joins when the run's chunks pass a round number. Bookings that overlap all see that happen, so
   * they draw lots by their shares. If a join fails, a later one makes up for it.
   */
  private void considerJoining(Arrival before, int booked) {
    Arrival arrival = before.in(catalog.view());
    long had = chunksBooked(before);
    long has = chunksBooked(arrival);
    if (arrival.written().size() + arrival.spooled().size() > RECEIPTS_PER_JOIN
        && has / RECEIPTS_PER_JOIN > had / RECEIPTS_PER_JOIN
        && router.lane().random().nextLong(Math.min(has - had, RECEIPTS_PER_JOIN)) < booked) {
      Promise<Done> unused = router.lane().start(() -> joinReceipts(arrival));
    }
  }

  private static long chunksBooked(Arrival arrival) {
    return Stretches.chunks(arrival.written()) + Stretches.chunks(arrival.spooled());
  }

  private void joinReceipts(Arrival arrival) {
    Deadline deadline = router.lane().deadline(JOIN_MILLIS);
    List<List<ChunkReceipt>> stretches = Stretches.of(arrival.written());
    if (!stretches.isEmpty()) {
      new RunWriter(
              catalog, router, reader, new Lookups(reader), arrival.catalog(), arrival.delivery())
          .finishWithin(stretches, deadline);
      book(
          0,
          deadline,
          transitions ->
              stretches.forEach(each -> transitions.join(arrival, each, Stretches.joined(each))));
    }
    List<List<ChunkReceipt>> waiting = Stretches.balanced(arrival.spooled());
    if (!waiting.isEmpty()) {
      Map<List<ChunkReceipt>, ChunkReceipt> listed =
          Maps.toMap(waiting, spoolOf(arrival, deadline)::list);
      book(
          0,
          deadline,
          transitions -> listed.forEach((each, list) -> transitions.join(arrival, each, list)));
    }
  }

  Spool spoolOf(Arrival arrival, Deadline deadline) {
    return new Spool(router, lookups, arrival, deadline);
  }

  /** Writes a chunk that has been waiting in the spool. */
  Optional<Stored> unspool(Arrival arrival, ChunkReceipt spooled, Deadline deadline) {
    ByteString bytes = spoolOf(arrival, deadline).chunkOf(spooled);
    String label = "a chunk that was waiting";
    return store(arrival, new Parcel(ChunkFormat.read(bytes, label), bytes, label), deadline);
  }

  private static List<Parcel> open(String origin, ApplyRequest request, Deadline deadline) {
    if (request.getChunksCount() > CHUNKS_MAX) {
      throw INVALID_ARGUMENT.because("one call may carry 1,024 chunks; send them in several");
    }
    List<Parcel> parcels = new ArrayList<>();
    for (ByteString bytes : request.getChunksList()) {
      int index = parcels.size();
      String label = index < request.getLabelsCount() ? request.getLabels(index) : "a chunk";
      Chunk chunk = ChunkFormat.read(bytes, label);
      if (chunk.getRun().getOfBackup() && origin.equals(Origins.OLD_RESTORING)) {
        throw INVALID_ARGUMENT.because(
            label
                + " is of a backup that this command would misread; restore it with a newer release");
      }
      if (index < request.getNamesCount()) {
        Run.Builder renamed = chunk.getRun().toBuilder().setName(request.getNames(index));
        chunk = chunk.toBuilder().setRun(renamed).build();
      }
      BranchNames.check("mirror", Runs.mirrorName(origin, chunk.getRun()));
      parcels.add(new Parcel(chunk, bytes, label));
      deadline.account().reserve(RUN_COPIES * Footprint.of(chunk.getRun()), deadline);
    }
    // Each chunk is written on an account of its own, which must not wait behind this one.
    deadline.account().resign();
    return parcels;
  }

  /** Empty if the chunk is in already, or not needed. */
  private Optional<Stored> store(Arrival arrival, Parcel parcel, Deadline deadline) {
    Delivery delivery = arrival.delivery();
    Span span = Span.of(parcel.chunk().getSpan());
    boolean writable = arrival.isWritable();
    if (arrival.has(writable ? delivery.getEpoch() : Arrival.SPOOLED, span)) {
      return Optional.empty();
    } else if (!writable && delivery.getSpool() == 0) {
      requireUnneeded(arrival);
      return Optional.empty();
    }
    try (Account account = heap.open()) {
      Chunk chunk = parcel.chunk();
      account.take(ChunkFormat.weight(ChunkFormat.cargoBytes(chunk), chunk.getRecords()), deadline);
      PackedCargo cargo = router.inBackground(() -> ChunkFormat.unpack(chunk, parcel.label()));
      ChunkReceipt receipt =
          writable
              ? new RunWriter(catalog, router, reader, lookups, arrival.catalog(), delivery)
                  .write(span, cargo, account, deadline)
              : spoolOf(arrival, deadline).put(chunk, parcel.bytes());
      return Optional.of(new Stored(arrival, receipt));
    }
  }

  private static void requireUnneeded(Arrival arrival) {
    if (arrival.verdict().isWanted()) {
      throw UNAVAILABLE.because("another run has just taken over the mirror; try again");
    }
  }
}
