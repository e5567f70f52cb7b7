package org.branchgraph.pump;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.CutRequest.Piece;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunSize;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.jspecify.annotations.Nullable;

/** Divides the runs of one wave into ranges, and keeps the workers supplied with them. */
record Dealer(Workers workers, Carriage carriage, int chunkSize, Meter meter) {
  private static final int BATCHES_MIN = 32;
  private static final int PIECES_PER_BATCH_MAX = 128;

  /** Ids are hashed, so a piece's first chunk tells how dense all of it is. */
  private record Begun(Piece whole, CarriedChunk first) {
    long pages() {
      return Slices.pages(whole.getRange(), first.getRest());
    }

    RunSize left() {
      double times = Slices.hashes(first.getRest()) / covered();
      return RunSize.newBuilder()
          .setRun(whole.getRun())
          .setRecords((long) (times * first.getRecords()))
          .setBytes((long) (times * first.getBytes()))
          .build();
    }

    List<Slice> slices(long pagesEach) {
      return Lists.transform(
          Slices.ofRest(whole.getRange(), first.getRest(), pagesEach),
          range -> new Slice(piece(whole.getRun(), range), first.getBytes() / covered()));
    }

    private double covered() {
      return Math.max(1, Slices.hashes(whole.getRange()) - Slices.hashes(first.getRest()));
    }
  }

  /**
   * The estimate while first chunks travel: pieces that have not begun are like those that have.
   */
  private static final class Waiting {
    private final Meter meter;
    private final int pieces;
    private int begun;
    private long carried;
    private long leftOfBegun;
    private long told;

    Waiting(Meter meter, int pieces) {
      this.meter = meter;
      this.pieces = pieces;
    }

    synchronized void noteBegun(long firstBytes, long bytesLeft) {
      carried += firstBytes;
      leftOfBegun += bytesLeft;
      begun++;
      long estimate = leftOfBegun + (carried + leftOfBegun) / begun * (pieces - begun);
      meter.expect(estimate - told);
      told = estimate;
    }

    /** What the first chunks leave of all pieces. */
    synchronized long leftOfAll() {
      return leftOfBegun / begun * pieces;
    }
  }

  private record Slice(Piece piece, double bytesPerHash) {
    long bytesIn(Range range) {
      return (long) (bytesPerHash * Slices.hashes(range));
    }
  }

  /**
   * Most runs fit one chunk, so first chunks go in batches; the rest goes in slices. Each
   * destination goes on at its own pace, and then takes from the {@link Reserve}. But a run that
   * may have to be spread waits for all.
   *
   * @param partner null for files and repositories
   */
  void deal(SyncPlan.Wave wave, @Nullable Partner partner) {
    List<Piece> pieces = new ArrayList<>();
    for (UnfinishedRun run : wave.getRunsList()) {
      run.getMissingList().forEach(range -> pieces.add(piece(run.getRun(), range)));
    }
    Waiting waiting = new Waiting(meter, pieces.size());
    List<RunSize> sizes = Collections.synchronizedList(new ArrayList<>());
    List<Begun> postponed = Collections.synchronizedList(new ArrayList<>());
    BiFunction<List<Piece>, Destination, List<Slice>> begin =
        (own, to) -> {
          List<Begun> begun = carryFirstChunks(own, pieces.size(), to, waiting);
          sizes.addAll(Lists.transform(begun, Begun::left));
          long large = own.size() == pieces.size() ? 0 : Partner.leastToSpread(waiting.leftOfAll());
          var byWait = begun.stream().collect(partitioningBy(it -> it.left().getBytes() >= large));
          postponed.addAll(requireNonNull(byWait.get(true)));
          return slice(requireNonNull(byWait.get(false)));
        };
    Reserve.Division division = Reserve.divide(pieces, partner, workers);
    Reserve reserve = division.reserve();
    Consumer<Destination> takeOn =
        to -> {
          for (List<Piece> more = reserve.take(to); !more.isEmpty(); more = reserve.take(to)) {
            to.requireJobAlive();
            requireNonNull(partner).placeOn(to.node, Reserve.runsOf(more));
            carrySlices(begin.apply(more, to), to);
          }
        };
    division
        .places()
        .forEach(
            workers,
            division.placed(),
            piece -> piece,
            (to, own) -> {
              List<Runnable> tasks = new ArrayList<>();
              begin.apply(own, to).forEach(slice -> tasks.add(() -> carryAll(slice, to)));
              // These start while the node's last slices travel, so its queue does not run dry.
              tasks.addAll(Collections.nCopies(reserve.takersAt(to), () -> takeOn.accept(to)));
              to.workers.forEach(tasks, to::runOrFailJob);
            });
    if (partner != null && !postponed.isEmpty()) {
      partner.spread(sizes);
    }
    List<Slice> slices = slice(postponed);
    placesOf(Lists.transform(slices, Slice::piece), partner)
        .forEach(workers, slices, Slice::piece, (to, own) -> carrySlices(own, to));
  }

  private static Places placesOf(List<Piece> pieces, @Nullable Partner partner) {
    return partner == null || pieces.size() < 2
        ? Places.UNKNOWN
        : partner.places(Reserve.runsOf(pieces));
  }

  /** Returns the pieces that have more. */
  private List<Begun> carryFirstChunks(
      List<Piece> pieces, int ofWave, Destination to, Waiting waiting) {
    List<Begun> begun = Collections.synchronizedList(new ArrayList<>());
    int batches = Math.max(BATCHES_MIN * pieces.size() / ofWave, 2 * to.workers.count());
    to.workers.forEach(
        Lists.partition(pieces, Math.min(PIECES_PER_BATCH_MAX, 1 + pieces.size() / batches)),
        batch -> {
          for (int done = 0; done < batch.size(); ) {
            for (CarriedChunk chunk : carry(batch.subList(done, batch.size()), to)) {
              Piece piece = batch.get(done++);
              long left = 0;
              if (chunk.hasRest()) {
                Begun large = new Begun(piece, chunk);
                begun.add(large);
                left = large.left().getBytes();
              }
              waiting.noteBegun(chunk.getBytes(), left);
            }
          }
        });
    return begun;
  }

  private List<Slice> slice(List<Begun> begun) {
    long pages = begun.stream().mapToLong(Begun::pages).sum();
    List<Slice> slices = new ArrayList<>();
    begun.forEach(each -> slices.addAll(each.slices(1 + pages / Slices.countFor(workers))));
    slices.forEach(slice -> meter.expect(slice.bytesIn(slice.piece().getRange())));
    begun.forEach(each -> meter.expect(-each.left().getBytes()));
    // Neighbours share a shard. The fixed seed lets a simulation repeat.
    Collections.shuffle(slices, new Random(0));
    return slices;
  }

  private void carrySlices(List<Slice> slices, Destination to) {
    to.workers.forEach(slices, slice -> carryAll(slice, to));
  }

  private void carryAll(Slice slice, Destination to) {
    for (Range left = slice.piece().getRange(); left != null; ) {
      CarriedChunk chunk = carry(List.of(piece(slice.piece().getRun(), left)), to).get(0);
      meter.expect((chunk.hasRest() ? slice.bytesIn(chunk.getRest()) : 0) - slice.bytesIn(left));
      left = chunk.hasRest() ? chunk.getRest() : null;
    }
  }

  private List<CarriedChunk> carry(List<Piece> pieces, Destination to) {
    to.requireJobAlive();
    var request = CutRequest.newBuilder().addAllPieces(pieces).setChunkSize(chunkSize).build();
    List<CarriedChunk> carried = carriage.carry(request, to);
    carried.forEach(chunk -> meter.count(chunk.getRecords(), chunk.getBytes()));
    return carried;
  }

  private static Piece piece(Run run, Range range) {
    return Piece.newBuilder().setRun(run).setRange(range).build();
  }
}
