package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Origin;
import org.branchgraph.api.RestoreRequest;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.api.SettleRequest;
import org.branchgraph.api.SettleResult;
import org.branchgraph.api.SyncTargetGrpc;

/** The receiving cluster, and the name that the mirrors go under there. */
public final class Partner {
  /** Publishing a run reads every owner that spans chunks once more. */
  private static final Duration SETTLE_PATIENCE = Duration.ofMinutes(10);

  /** What some files held, and those of their runs that are not published. */
  public record Applied(Moved moved, List<Run> runs, List<RunStatus> unpublished) {}

  private final Remote cluster;
  private final Origin origin;

  /** An empty origin stands for a partner token's own name, or else for "origin". */
  public Partner(Remote cluster, String origin) {
    this.cluster = cluster;
    this.origin = Origin.newBuilder().setName(origin).build();
  }

  public Holdings holdings() {
    return cluster.call(SyncTargetGrpc.getGetHoldingsMethod(), origin);
  }

  public List<AppliedChunk> apply(List<ByteString> chunks) {
    return send(ApplyRequest.newBuilder().addAllChunks(chunks));
  }

  /** Applies chunk files, and folders of them, and publishes what can be. */
  public Applied applyFiles(List<Path> paths, Workers workers, Consumer<Moved> progress) {
    Meter meter = new Meter(progress);
    Set<Run> runs = new LinkedHashSet<>();
    for (List<StoredChunk> wave : ChunkFiles.inWaves(paths, List::of)) {
      runs.addAll(load(wave, Map.of(), workers, meter));
      settle(List.of());
    }
    return new Applied(meter.total(), List.copyOf(runs), settle(List.copyOf(runs)));
  }

  /**
   * Returns the chunks' runs.
   *
   * @param names for all chunks or for none, what to call their runs
   */
  List<Run> load(
      List<StoredChunk> chunks, Map<StoredChunk, String> names, Workers workers, Meter meter) {
    Set<Run> runs = Collections.synchronizedSet(new LinkedHashSet<>());
    workers.forEach(
        StoredChunk.batches(StoredChunk.inOrder(chunks)),
        batch -> {
          ApplyRequest.Builder request = ApplyRequest.newBuilder();
          batch.forEach(chunk -> request.addChunks(chunk.read()).addLabels(chunk.label()));
          batch.stream().map(names::get).filter(Objects::nonNull).forEach(request::addNames);
          List<AppliedChunk> applied = send(request);
          for (int i = 0; i < applied.size(); i++) {
            runs.add(applied.get(i).getRun());
            meter.count(applied.get(i).getRecords(), request.getChunks(i).size());
          }
        });
    return List.copyOf(runs);
  }

  /** Has the cluster publish all that it can. Returns how the given runs fell short, if any did. */
  public List<RunStatus> settle(List<Run> runs) {
    return settle(runs, List.of());
  }

  /** Also has it make the joins. */
  List<RunStatus> settle(List<Run> runs, List<Run> joins) {
    var request =
        SettleRequest.newBuilder().setOrigin(origin).addAllRuns(runs).addAllJoins(joins).build();
    SettleResult result;
    do {
      result = cluster.call(SyncTargetGrpc.getSettleMethod(), request, SETTLE_PATIENCE);
    } while (result.getMore());
    return result.getRunsList().stream()
        .filter(status -> status.getState() != RunStatus.State.PUBLISHED)
        .toList();
  }

  /** Makes the mirrors the writable branches of a cluster that has nothing else. */
  public RestoreResult restore(List<Manifest> manifests) {
    var request =
        RestoreRequest.newBuilder().setOrigin(origin.getName()).addAllManifests(manifests);
    return cluster.call(SyncTargetGrpc.getRestoreMethod(), request.build());
  }

  private List<AppliedChunk> send(ApplyRequest.Builder request) {
    return cluster
        .call(SyncTargetGrpc.getApplyChunksMethod(), request.setOrigin(origin).build())
        .getChunksList();
  }
}
