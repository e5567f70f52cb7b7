package org.branchgraph.pump;

import com.google.common.collect.Lists;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.ChunkHead;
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
    SyncPlan plan = planBackup(branches, since);
    return new Backup(export(plan, 0, progress, sink), plan.getManifest());
  }

  /** Draws a backup's stamp. The source keeps its snapshots for a day. */
  public SyncPlan planBackup(List<String> branches, long since) {
    SyncPlan plan =
        plan(PlanRequest.newBuilder().addAllBranches(branches).setSince(since).setBackup(true));
    if (!plan.getManifest().getComplete()) {
      throw new IllegalStateException(
          "the nodes run an earlier release; back them up with that release's program");
    }
    return plan;
  }

  /** Delivers the ranges that the plan lists as missing, which finishes it. */
  public Result export(SyncPlan plan, Consumer<Moved> progress, Carriage carriage) {
    return finish(plan, 0, progress, wave -> carriage);
  }

  private Result export(SyncPlan plan, int chunkSize, Consumer<Moved> progress, Sink sink) {
    return finish(
        plan,
        chunkSize,
        progress,
        wave ->
            storing(
                chunk -> {
                  sink.accept(wave, chunk);
                  return "";
                }));
  }

  private Result finish(
      SyncPlan plan, int chunkSize, Consumer<Moved> progress, IntFunction<Carriage> byWave) {
    Meter meter = new Meter(progress);
    for (int wave = 0; wave < plan.getWavesCount(); wave++) {
      new Dealer(workers, byWave.apply(wave), chunkSize, meter).deal(plan.getWaves(wave));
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
      new Dealer(workers, to(partner), chunkSize, meter).deal(wave);
      List<Run> runs = wave.getRunsList().stream().map(UnfinishedRun::getRun).toList();
      List<String> reasons = partner.settle(runs).stream().map(s -> s.getReason()).toList();
      if (!reasons.isEmpty()) {
        return reasons;
      }
    }
    return List.of();
  }

  /** Brings each chunk to this process, for the function to store and name. */
  public Carriage storing(Function<Chunk, String> store) {
    return request -> {
      List<CarriedChunk> carried = new ArrayList<>();
      for (CutChunk chunk : cut(request)) {
        Run run = request.getPieces(carried.size()).getRun();
        carried.add(ChunkHead.carried(chunk, store.apply(new Chunk(run, chunk.getChunk()))));
      }
      return carried;
    };
  }

  private Carriage to(Partner partner) {
    return request -> {
      List<CutChunk> cut = cut(request);
      partner.apply(Lists.transform(cut, CutChunk::getChunk));
      return cut.stream().map(chunk -> ChunkHead.carried(chunk, "")).toList();
    };
  }

  private List<CutChunk> cut(CutRequest request) {
    return source.call(SyncSourceGrpc.getCutChunksMethod(), request).getChunksList();
  }
}
