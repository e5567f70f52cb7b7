package org.branchgraph.pump;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MirrorDigestRequest;
import org.branchgraph.api.MirrorSnapshotsRequest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Origin;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.PruneRequest;
import org.branchgraph.api.Pruned;
import org.branchgraph.api.RestoreRequest;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunPlace;
import org.branchgraph.api.RunSize;
import org.branchgraph.api.RunStatus;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.SettleRequest;
import org.branchgraph.api.SettleResult;
import org.branchgraph.api.SpreadRequest;
import org.branchgraph.api.SpreadResult;
import org.branchgraph.api.SyncTargetGrpc;
import org.jspecify.annotations.Nullable;

/** The receiving cluster, and the name that the mirrors go under there. */
public final class Partner {
  /** Publishing a run reads every owner that spans chunks once more. */
  private static final Duration SETTLE_PATIENCE = Duration.ofMinutes(10);

  private static final int PRUNED_AT_ONCE = 500;
  private static final int PLACED_AT_ONCE = 500;
  private static final long SPREAD_BYTES_MIN = 1 << 20;

  /** One copyset takes in less within seconds, while the others are busy with other runs. */
  private static final long SPREAD_BYTES_AMONG_MANY = 128 << 20;

  /** What some files held, and those of their runs that are not published. */
  public record Applied(Moved moved, List<Run> runs, List<RunStatus> unpublished) {}

  private final Remote cluster;
  private final Origin origin;
  private final @Nullable PartnerAccess access;

  /** An empty origin stands for a partner token's own name, or else for "origin". */
  public Partner(Remote cluster, String origin) {
    this(cluster, origin, null);
  }

  /** With the access, the source's nodes may send to it themselves. */
  public Partner(Remote cluster, String origin, @Nullable PartnerAccess access) {
    this.access = access;
    this.cluster = PatientRemote.of(cluster);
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
    List<List<StoredChunk>> waves = ChunkFiles.inWaves(paths, List::of);
    Loader loader =
        new Loader(cluster, workers, null, waves.stream().flatMap(List::stream).toList(), meter);
    for (List<StoredChunk> wave : waves) {
      runs.addAll(loader.load(wave, Map.of(), this));
      settle(List.of());
    }
    return new Applied(meter.total(), List.copyOf(runs), settle(List.copyOf(runs)));
  }

  Origin origin() {
    return origin;
  }

  @Nullable SendChunksRequest directions() {
    return access == null
        ? null
        : SendChunksRequest.newBuilder().setPartner(access).setOrigin(origin).build();
  }

  /** Refuses a restore whose chunks are larger than the cluster's free space. */
  void requireRoom(long bytes) {
    if (bytes >= SPREAD_BYTES_MIN) {
      var request = SpreadRequest.newBuilder().setOrigin(origin).setRestoreBytes(bytes).build();
      cluster.call(SyncTargetGrpc.getSpreadMethod(), request);
    }
  }

  /**
   * Has the cluster make room for runs of which it has the first chunks. No chunk travels
   * meanwhile, and a crash prolongs that, so it is only for runs that would hold up the job.
   */
  void spread(List<RunSize> runs) {
    long least = leastToSpread(runs.stream().mapToLong(RunSize::getBytes).sum());
    List<RunSize> large = runs.stream().filter(run -> run.getBytes() >= least).toList();
    if (!large.isEmpty()) {
      var request = SpreadRequest.newBuilder().setOrigin(origin).addAllRuns(large).build();
      cluster.call(SyncTargetGrpc.getSpreadMethod(), request, SETTLE_PATIENCE);
    }
  }

  /** The bytes from which a run is spread, in a job of so many. */
  static long leastToSpread(long jobBytes) {
    return Math.max(SPREAD_BYTES_MIN, Math.min(jobBytes / 4, SPREAD_BYTES_AMONG_MANY));
  }

  /** Also has the cluster choose the places of new mirrors. */
  Places places(List<Run> runs) {
    return places(runs, SpreadRequest.getDefaultInstance());
  }

  /** Leaves those of new mirrors undecided. */
  Places knownPlaces(List<Run> runs) {
    return places(runs, SpreadRequest.newBuilder().setPostponing(true).build());
  }

  /** Asks that new mirrors lie on the node. */
  void placeOn(String node, List<Run> runs) {
    places(runs, SpreadRequest.newBuilder().setPreferredNode(node).build());
  }

  private Places places(List<Run> runs, SpreadRequest terms) {
    Map<Run, RunPlace> byRun = new HashMap<>();
    for (List<Run> some : Lists.partition(runs, PLACED_AT_ONCE)) {
      var request = terms.toBuilder().setOrigin(origin).addAllPlaced(some).build();
      SpreadResult result = cluster.call(SyncTargetGrpc.getSpreadMethod(), request);
      for (int i = 0; i < result.getPlacesCount(); i++) {
        byRun.put(some.get(i), result.getPlaces(i));
      }
    }
    return new Places(byRun);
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

  /** Deletes the mirrors, as far as the partner lets them go. */
  public Pruned prune(List<HeldBranch> mirrors) {
    Pruned.Builder all = Pruned.newBuilder();
    for (List<HeldBranch> some : Lists.partition(mirrors, PRUNED_AT_ONCE)) {
      var request = PruneRequest.newBuilder().setOrigin(origin).addAllMirrors(some).build();
      all.mergeFrom(cluster.call(SyncTargetGrpc.getPruneMethod(), request));
    }
    return all.build();
  }

  /** The mirrors of the source's branches at a stamp, under the source's names. */
  List<NamedSnapshot> snapshots(List<String> branches, long at) {
    var request = MirrorSnapshotsRequest.newBuilder().setOrigin(origin);
    request.getSnapshotsBuilder().addAllBranches(branches).setAt(at);
    return cluster
        .call(SyncTargetGrpc.getMirrorSnapshotsMethod(), request.build())
        .getSnapshotsList()
        .stream()
        .map(each -> each.toBuilder().setName(each.getName().split("/", 2)[1]).build())
        .toList();
  }

  /** They must be mirrors under this name. */
  public Map<String, Inspector.Digest> digests(List<NamedSnapshot> mirrors, Workers workers) {
    var ofOrigin = MirrorDigestRequest.newBuilder().setOrigin(origin).build();
    return new Inspector(cluster, workers)
        .digests(
            mirrors,
            page ->
                cluster.call(
                    SyncTargetGrpc.getMirrorDigestMethod(),
                    ofOrigin.toBuilder().setPage(page).build()));
  }

  /** Makes the mirrors the writable branches of a cluster that has nothing else. */
  public RestoreResult restore(List<Manifest> manifests) {
    var request =
        RestoreRequest.newBuilder().setOrigin(origin.getName()).addAllManifests(manifests);
    return cluster.call(SyncTargetGrpc.getRestoreMethod(), request.build());
  }

  List<AppliedChunk> send(ApplyRequest.Builder request) {
    return cluster
        .call(SyncTargetGrpc.getApplyChunksMethod(), request.setOrigin(origin).build())
        .getChunksList();
  }
}
