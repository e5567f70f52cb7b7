package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Upkeep;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;

/** Writes exact versions into a layer, under an epoch that a later job can fence out. */
public final class LayerWriter {
  /** A shard applies a rewrite in one go, and commits wait behind it. */
  private static final int RECORDS_PER_REWRITE = 2000;

  private static final int BYTES_PER_REWRITE = 1 << 20;
  private static final int REWRITES_AT_ONCE = 4;

  private record Batch(int shard, List<Version> versions) {}

  private final Router router;
  private final int layer;
  private final Rewrite shell;

  public LayerWriter(Router router, int layer, long epoch) {
    this(router, Rewrite.newBuilder().setLayer(layer).setEpoch(epoch).build());
  }

  /** Fills copies of the shell, which may make them the pieces of one commit. */
  public LayerWriter(Router router, Rewrite shell) {
    this.router = router;
    this.shell = shell;
    layer = shell.getLayer();
  }

  /** Returns a stamp that a replica has closed only if it has the versions. */
  public long put(List<Version> versions, Deadline deadline) {
    return rewrite(versions, Rewrite.Builder::addAllPuts, deadline);
  }

  /** Makes a stage's records pieces of the commit. False if some shard no longer has them. */
  public boolean adopt(long stage, Deadline deadline) {
    Upkeep upkeep = Upkeep.newBuilder().setRewrite(rewrite().setStage(stage)).build();
    Function<Shard, ReplicaStatus> send =
        shard ->
            Router.requireUnsplit(
                layer,
                shard,
                router.leaderCall(shard.getId(), ShardCalls.UPKEEP, upkeep, deadline));
    try {
      router.routed(
          deadline,
          map ->
              Promise.awaitAll(
                  map.shardsOf(layer).stream()
                      .map(shard -> router.lane().spawn(() -> send.apply(shard)))
                      .toList()));
      return true;
    } catch (Failure failure) {
      if (failure.kind() != CONFLICT) {
        throw failure;
      }
      return false;
    }
  }

  private Rewrite.Builder rewrite() {
    return shell.toBuilder();
  }

  void remove(List<Version> versions, Deadline deadline) {
    rewrite(versions, Rewrite.Builder::addAllRemovals, deadline);
  }

  /** Makes every shard of the layer refuse lower epochs. Returns a stamp as {@link #put} does. */
  long fence(Deadline deadline) {
    LayerState state = LayerState.newBuilder().setLayer(layer).setEpoch(shell.getEpoch()).build();
    return LayerStates.tell(router, state, deadline).stream()
        .mapToLong(ReplicaStatus::getClock)
        .max()
        .orElseThrow();
  }

  private long rewrite(
      List<Version> versions,
      BiFunction<Rewrite.Builder, List<Version>, Rewrite.Builder> fill,
      Deadline deadline) {
    Function<Batch, Long> send =
        batch -> {
          Upkeep upkeep =
              Upkeep.newBuilder().setRewrite(fill.apply(rewrite(), batch.versions())).build();
          return router.leaderCall(batch.shard(), ShardCalls.UPKEEP, upkeep, deadline).getClock();
        };
    try {
      return router
          .routed(
              deadline,
              map -> Parallel.map(router.lane(), batches(map, versions), REWRITES_AT_ONCE, send))
          .stream()
          .reduce(0L, Math::max);
    } catch (Failure failure) {
      throw failure.kind() == CONFLICT ? UNAVAILABLE.because(failure.getMessage()) : failure;
    }
  }

  private List<Batch> batches(CatalogView map, List<Version> versions) {
    List<Batch> batches = new ArrayList<>();
    Shard shard = null;
    long bytes = 0;
    for (Version version : versions) {
      long position = Keys.position(layer, version.getKey());
      if (shard == null
          || position < shard.getFrom()
          || position >= shard.getTo()
          || bytes >= BYTES_PER_REWRITE
          || batches.getLast().versions().size() == RECORDS_PER_REWRITE) {
        shard = map.shardAt(position);
        batches.add(new Batch(shard.getId(), new ArrayList<>()));
        bytes = 0;
      }
      batches.getLast().versions().add(version);
      bytes += version.getSerializedSize();
    }
    return batches;
  }
}
