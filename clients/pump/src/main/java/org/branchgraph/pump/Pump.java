package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.CutChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.CutRequest.Piece;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.UnfinishedRun;

/**
 * Draws chunks from a source cluster, for a partner or for files. It remembers nothing: after any
 * failure, the partner knows what is missing.
 */
public final class Pump {
  /** A plan fails only if the mirrors were moved or deleted while it ran. */
  private static final int PLANS_MAX = 8;

  private static final int BATCHES_MIN = 32;
  private static final int PIECES_PER_BATCH_MAX = 128;

  /** What travelled, and where that leaves each mirror. */
  public record Result(Moved moved, List<NamedSnapshot> branches) {
    public static final Result NOTHING = new Result(new Moved(0, 0, 0), List.of());
  }

  /** A restore needs the manifest as well as the chunks. */
  public record Backup(Result written, Manifest manifest) {}

  /** A chunk, and the run that it is part of. */
  public record Chunk(Run run, ByteString bytes) {}

  private final Remote source;
  private final Workers workers;
  private final boolean takeOver;

  public Pump(Remote source, Workers workers) {
    this(source, workers, false);
  }

  /** With {@code takeOver}, it also replaces mirrors that have commits which the source lost. */
  public Pump(Remote source, Workers workers, boolean takeOver) {
    this.source = source;
    this.workers = workers;
    this.takeOver = takeOver;
  }

  /**
   * Brings the partner's mirrors of the branches up to date.
   *
   * @param origin the name that the mirrors go under; empty for the default
   * @param chunkSize the most records in a chunk; 0 for the default
   */
  public Result sync(
      Remote target,
      String origin,
      List<String> branches,
      int chunkSize,
      Consumer<Moved> progress) {
    Partner partner = new Partner(target, origin);
    Meter meter = new Meter(progress);
    List<String> unpublished = List.of();
    for (int plans = 0; plans < PLANS_MAX; plans++) {
      // What an interrupted sync left ready to publish need not travel again.
      partner.settle(List.of());
      SyncPlan plan =
          plan(PlanRequest.newBuilder().addAllBranches(branches).setHoldings(partner.holdings()));
      unpublished = deliver(plan, partner, chunkSize, meter);
      if (unpublished.isEmpty()) {
        source.call(SyncSourceGrpc.getReleaseMethod(), partner.holdings());
        return new Result(meter.total(), plan.getGoalsList());
      }
    }
    throw new IllegalStateException(
        "the mirrors keep changing under this sync; run one at a time: " + unpublished.get(0));
  }

  /** Writes the branches' changes since a stamp, or with 0 their whole state, as chunk files. */
  public Result export(
      Path folder, List<String> branches, long since, int chunkSize, Consumer<Moved> progress) {
    return export(branches, since, chunkSize, progress, new ChunkFiles(folder)::write);
  }

  /** As for files, but hands the chunks to the caller, from any worker. */
  public Result export(
      List<String> branches, long since, int chunkSize, Consumer<Moved> progress, Sink sink) {
    SyncPlan plan = plan(PlanRequest.newBuilder().addAllBranches(branches).setSince(since));
    return export(plan, chunkSize, progress, sink);
  }

  /** As an export, with the snapshots that tags and merges keep. */
  public Backup backup(Path folder, List<String> branches, long since, Consumer<Moved> progress) {
    return backup(branches, since, progress, new ChunkFiles(folder)::write);
  }

  public Backup backup(List<String> branches, long since, Consumer<Moved> progress, Sink sink) {
    SyncPlan plan =
        plan(PlanRequest.newBuilder().addAllBranches(branches).setSince(since).setBackup(true));
    if (!plan.getManifest().getComplete()) {
      throw new IllegalStateException(
          "the nodes run an earlier release; back them up with that release's program");
    }
    return new Backup(export(plan, 0, progress, sink), plan.getManifest());
  }

  private Result export(SyncPlan plan, int chunkSize, Consumer<Moved> progress, Sink sink) {
    Meter meter = new Meter(progress);
    for (int i = 0; i < plan.getWavesCount(); i++) {
      int wave = i;
      draw(plan.getWaves(i), chunkSize, meter, cut -> cut.forEach(c -> sink.accept(wave, c)));
    }
    source.call(
        SyncSourceGrpc.getReleaseMethod(),
        Holdings.newBuilder().setFinishedPlan(plan.getBegunAt()).build());
    return new Result(meter.total(), plan.getGoalsList());
  }

  /** Takes exported chunks. A chunk depends only on those of earlier waves. */
  @FunctionalInterface
  public interface Sink {
    void accept(int wave, Chunk chunk);
  }

  private SyncPlan plan(PlanRequest.Builder request) {
    request.setTakeOver(takeOver).setForgotten(0);
    while (true) {
      SyncPlan plan = source.call(SyncSourceGrpc.getPlanMethod(), request.build());
      if (!plan.hasForgotten()) {
        return plan;
      }
      request.setForgotten(plan.getForgotten());
    }
  }

  /** Stops at the first wave with a run that was not published, and returns the reasons. */
  private List<String> deliver(SyncPlan plan, Partner partner, int chunkSize, Meter meter) {
    for (SyncPlan.Wave wave : plan.getWavesList()) {
      draw(wave, chunkSize, meter, cut -> partner.apply(cut.stream().map(Chunk::bytes).toList()));
      List<Run> runs = wave.getRunsList().stream().map(UnfinishedRun::getRun).toList();
      List<String> reasons = partner.settle(runs).stream().map(s -> s.getReason()).toList();
      if (!reasons.isEmpty()) {
        return reasons;
      }
    }
    return List.of();
  }

  /** Most runs fit one chunk, so first chunks go in batches; the rest goes in slices. */
  private void draw(SyncPlan.Wave wave, int chunkSize, Meter meter, Consumer<List<Chunk>> sink) {
    List<Piece> pieces = new ArrayList<>();
    for (UnfinishedRun run : wave.getRunsList()) {
      run.getMissingList().forEach(range -> pieces.add(piece(run.getRun(), range)));
    }
    List<Piece> slices = Collections.synchronizedList(new ArrayList<>());
    workers.forEach(
        batches(pieces),
        batch -> {
          for (int done = 0; done < batch.size(); ) {
            for (CutChunk cut : cut(batch.subList(done, batch.size()), chunkSize, meter, sink)) {
              Piece piece = batch.get(done++);
              if (cut.hasRest()) {
                Slices.ofRest(piece.getRange(), cut.getRest())
                    .forEach(slice -> slices.add(piece(piece.getRun(), slice)));
              }
            }
          }
        });
    workers.forEach(
        slices,
        slice -> {
          CutChunk cut = cut(List.of(slice), chunkSize, meter, sink).get(0);
          while (cut.hasRest()) {
            cut = cut(List.of(piece(slice.getRun(), cut.getRest())), chunkSize, meter, sink).get(0);
          }
        });
  }

  private List<CutChunk> cut(
      List<Piece> pieces, int chunkSize, Meter meter, Consumer<List<Chunk>> sink) {
    var request = CutRequest.newBuilder().addAllPieces(pieces).setChunkSize(chunkSize).build();
    List<CutChunk> cut = source.call(SyncSourceGrpc.getCutChunksMethod(), request).getChunksList();
    List<Chunk> chunks = new ArrayList<>();
    for (int i = 0; i < cut.size(); i++) {
      chunks.add(new Chunk(pieces.get(i).getRun(), cut.get(i).getChunk()));
    }
    sink.accept(chunks);
    cut.forEach(chunk -> meter.count(chunk.getRecords(), chunk.getChunk().size()));
    return cut;
  }

  private static List<List<Piece>> batches(List<Piece> pieces) {
    int size = Math.min(PIECES_PER_BATCH_MAX, 1 + pieces.size() / BATCHES_MIN);
    List<List<Piece>> batches = new ArrayList<>();
    for (int from = 0; from < pieces.size(); from += size) {
      batches.add(pieces.subList(from, Math.min(pieces.size(), from + size)));
    }
    return batches;
  }

  private static Piece piece(Run run, Range range) {
    return Piece.newBuilder().setRun(run).setRange(range).build();
  }
}
