package org.branchgraph.pump;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.CutChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.Run;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.UnfinishedRun;
import org.jspecify.annotations.Nullable;

/**
 * Draws chunks from a source cluster, for a partner or for files. It remembers nothing: after any
 * failure, the partner knows what is missing.
 */
public final class Pump {
  /** A plan fails only if the mirrors were moved or deleted while it ran. */
  private static final int PLANS_MAX = 8;

  /** What travelled, and where that leaves each mirror. */
  public record Result(Moved moved, List<NamedSnapshot> branches) {
    public static final Result NOTHING = new Result(Moved.NOTHING, List.of());
  }

  /** A restore needs the manifest as well as the chunks. */
  public record Backup(Result written, Manifest manifest) {}

  /** A chunk, and the run that it is part of. */
  public record Chunk(Run run, ByteString bytes) {}

  private final Remote source;
  private final Workers workers;
  private final boolean takeOver;

  /** Null unless the nodes are asked to carry the chunks. */
  private final @Nullable Consumer<String> obstacles;

  public Pump(Remote source, Workers workers) {
    this(source, workers, false);
  }

  /**
   * With {@code takeOver}, it also replaces mirrors that have commits which the source lost, and
   * backs up into a repository that a related cluster has used since.
   */
  public Pump(Remote source, Workers workers, boolean takeOver) {
    this(PatientRemote.of(source), workers, takeOver, null);
  }

  private Pump(
      Remote source, Workers workers, boolean takeOver, @Nullable Consumer<String> obstacles) {
    this.obstacles = obstacles;
    this.source = source;
    this.workers = workers;
    this.takeOver = takeOver;
  }

  public boolean takesOver() {
    return takeOver;
  }

  /** One that has the nodes carry the chunks where they can, and otherwise says why not. */
  public Pump onNodes(Consumer<String> listener) {
    return new Pump(source, workers, takeOver, listener);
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
    return sync(new Partner(target, origin), branches, chunkSize, progress);
  }

  public Result sync(
      Partner partner, List<String> branches, int chunkSize, Consumer<Moved> progress) {
    Meter meter = new Meter(progress);
    SendChunksRequest directions = partner.directions();
    Supplier<Dealer> dealer =
        Suppliers.memoize(
            () ->
                directions == null
                    ? new Dealer(workers, to(partner), chunkSize, meter)
                    : dealer(() -> directions, to(partner), (cut, sent) -> {}, chunkSize, meter));
    List<String> unpublished = List.of();
    List<Long> begun = new ArrayList<>();
    for (int plans = 0; plans < PLANS_MAX; plans++) {
      // A node's first trial of the way loads its client, which takes about as long as a plan.
      SyncPlan plan =
          directions == null
              ? plan(partner, branches)
              : beside(dealer, () -> plan(partner, branches));
      begun.add(plan.getBegunAt());
      unpublished = deliver(plan, partner, dealer.get());
      if (unpublished.isEmpty()) {
        Holdings.Builder held = partner.holdings().toBuilder();
        for (long each : begun) {
          source.call(SyncSourceGrpc.getReleaseMethod(), held.setFinishedPlan(each).build());
        }
        if (plan.getUnfitCount() > 0) {
          throw new IllegalStateException(
              "all else is synced, but " + String.join("; ", plan.getUnfitList()));
        }
        return new Result(meter.total(), plan.getGoalsList());
      }
    }
    throw new IllegalStateException(
        "the mirrors keep changing under this sync; run one at a time: " + unpublished.get(0));
  }

  private SyncPlan plan(Partner partner, List<String> branches) {
    // What an interrupted sync left ready to publish need not travel again.
    partner.settle(List.of());
    return plan(
        PlanRequest.newBuilder()
            .addAllBranches(branches)
            .setHoldings(partner.holdings())
            .setSkipsUnfit(true));
  }

  private <T> T beside(Supplier<?> other, Supplier<T> step) {
    List<T> result = new ArrayList<>();
    workers.forEach(
        List.<Supplier<?>>of(other, () -> result.add(step.get())),
        task -> {
          var unused = task.get();
        });
    return result.get(0);
  }

  /** Writes the branches' changes since a stamp, or with 0 their whole state, as chunk files. */
  public Result export(
      Path folder, List<String> branches, long since, int chunkSize, Consumer<Moved> progress) {
    SyncPlan plan = planExport(branches, since);
    return export(plan, chunkSize, progress, new ChunkFiles(folder, plan)::write);
  }

  /** As for files, but hands the chunks to the caller, from any worker. */
  public Result export(
      List<String> branches, long since, int chunkSize, Consumer<Moved> progress, Sink sink) {
    return export(planExport(branches, since), chunkSize, progress, sink);
  }

  private SyncPlan planExport(List<String> branches, long since) {
    return plan(PlanRequest.newBuilder().addAllBranches(branches).setSince(since));
  }

  /** As an export, with the snapshots that tags and merges keep. */
  public Backup backup(Path folder, List<String> branches, long since, Consumer<Moved> progress) {
    return backup(branches, since, progress, new ChunkFiles(folder)::write);
  }

  public Backup backup(List<String> branches, long since, Consumer<Moved> progress, Sink sink) {
    SyncPlan plan = planBackup(branches, since);
    return new Backup(export(plan, 0, progress, sink), plan.getManifest());
  }

  /** Draws a backup's stamp. The source keeps its snapshots until it has not read for a day. */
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
  public Result export(SyncPlan plan, Consumer<Moved> progress, Shelf shelf) {
    Meter meter = new Meter(progress);
    Carriage here = storing(chunk -> shelf.store(chunk.bytes()));
    Dealer dealer = dealer(shelf::directions, here, shelf::note, 0, meter);
    plan.getWavesList().forEach(wave -> dealer.deal(wave, null));
    return finish(plan, meter);
  }

  private Result export(SyncPlan plan, int chunkSize, Consumer<Moved> progress, Sink sink) {
    Meter meter = new Meter(progress);
    for (int i = 0; i < plan.getWavesCount(); i++) {
      int wave = i;
      Carriage here =
          storing(
              chunk -> {
                sink.accept(wave, chunk);
                return "";
              });
      new Dealer(workers, here, chunkSize, meter).deal(plan.getWaves(wave), null);
    }
    return finish(plan, meter);
  }

  private Result finish(SyncPlan plan, Meter meter) {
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
  private List<String> deliver(SyncPlan plan, Partner partner, Dealer dealer) {
    for (SyncPlan.Wave wave : plan.getWavesList()) {
      dealer.deal(wave, partner);
      List<Run> runs = wave.getRunsList().stream().map(UnfinishedRun::getRun).toList();
      List<String> reasons = partner.settle(runs).stream().map(s -> s.getReason()).toList();
      if (!reasons.isEmpty()) {
        return reasons;
      }
    }
    return List.of();
  }

  /**
   * One whose chunks go by the directions where a node can follow them, and else by this process.
   */
  private Dealer dealer(
      Supplier<SendChunksRequest> directions,
      Carriage here,
      BiConsumer<CutRequest, List<CarriedChunk>> arrived,
      int chunkSize,
      Meter meter) {
    var send = CarrierGrpc.getSendChunksMethod();
    Carriers carriers =
        obstacles == null
            ? Carriers.only(workers)
            : new Carriers(workers, source.call(send, directions.get()), obstacles);
    Carriage carriage =
        (request, to) -> {
          List<CarriedChunk> carried =
              carriers.carry(
                  to.workers,
                  () -> {
                    var asked = directions.get().toBuilder().setCut(request).setGateway(to.leader);
                    return meter.count(source.call(send, asked.build()));
                  },
                  reply -> {
                    to.leader = reply.getLeader();
                    return reply.getSentList();
                  },
                  () -> here.carry(request, to));
          arrived.accept(request, carried);
          return carried;
        };
    return new Dealer(carriers.workers(), carriage, chunkSize, meter);
  }

  /** Brings each chunk to this process, for the function to store and name. */
  private Carriage storing(Function<Chunk, String> store) {
    return (request, to) -> {
      List<CarriedChunk> carried = new ArrayList<>();
      for (CutChunk chunk : cut(request)) {
        Run run = request.getPieces(carried.size()).getRun();
        carried.add(ChunkHead.carried(chunk, store.apply(new Chunk(run, chunk.getChunk()))));
      }
      return carried;
    };
  }

  private Carriage to(Partner partner) {
    return (request, to) -> {
      List<CutChunk> cut = cut(request);
      partner.apply(Lists.transform(cut, CutChunk::getChunk));
      return cut.stream().map(chunk -> ChunkHead.carried(chunk, "")).toList();
    };
  }

  private List<CutChunk> cut(CutRequest request) {
    return source.call(SyncSourceGrpc.getCutChunksMethod(), request).getChunksList();
  }
}
