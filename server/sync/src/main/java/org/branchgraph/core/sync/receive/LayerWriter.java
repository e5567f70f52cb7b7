package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.PackedPuts;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;

/** Writes exact versions into a layer, under an epoch that a later job can fence out. */
public final class LayerWriter {
  /** A shard applies a rewrite in one go, and commits wait behind it. */
  private static final int RECORDS_PER_REWRITE = 2000;

  private static final int BYTES_PER_REWRITE = 1 << 20;
  private static final int REWRITES_AT_ONCE = 4;

  /** Less would not save a page of the log. */
  private static final int COMPRESSED_BYTES_MIN = 8 << 10;

  private record Batch(int shard, Page records) {}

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
    Page records = Pages.of(versions, ByteString.EMPTY);
    return shell.getPieceOf() == 0
        ? rewrite(records, this::packed, deadline)
        : rewrite(records, (rewrite, some) -> rewrite.addAllPuts(Pages.versions(some)), deadline);
  }

  /** For a chunk. A copy sent to a leader that is merely busy would be logged and stored again. */
  long put(Page records, Deadline deadline) {
    return rewrite(records, this::packed, true, deadline);
  }

  private Rewrite.Builder packed(Rewrite.Builder rewrite, Page records) {
    return records.bytes() >= COMPRESSED_BYTES_MIN
            && ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, router.map())
        ? rewrite.setCompressedPuts(router.inBackground(() -> PackedPuts.compress(records)))
        : rewrite.setPackedPuts(records.getRecords());
  }

  /** A stamp that a replica with one of the keys has closed only if it has all that was put. */
  long settle(List<ByteString> keys, Deadline deadline) {
    // No version has the stamp 0, and only the shard that has a key takes its removal.
    return remove(Lists.transform(keys, Records::tombstone), deadline);
  }

  /** Makes a stage's records pieces of the commit. False if some shard no longer has them. */
  public boolean adopt(long stage, Deadline deadline) {
    AdminCommand adminCommand =
        AdminCommand.newBuilder().setRewrite(rewrite().setStage(stage)).build();
    Function<Shard, ReplicaStatus> send =
        shard ->
            router.requireUnsplit(
                layer,
                shard,
                router.leaderCall(shard.getId(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline));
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

  long remove(List<Version> versions, Deadline deadline) {
    return rewrite(
        Pages.of(versions, ByteString.EMPTY),
        (rewrite, some) -> rewrite.addAllRemovals(Pages.versions(some)),
        deadline);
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
      Page records, BiFunction<Rewrite.Builder, Page, Rewrite.Builder> fill, Deadline deadline) {
    return rewrite(records, fill, false, deadline);
  }

  private long rewrite(
      Page records,
      BiFunction<Rewrite.Builder, Page, Rewrite.Builder> fill,
      boolean patient,
      Deadline deadline) {
    Function<Batch, Long> send =
        batch -> {
          AdminCommand adminCommand =
              AdminCommand.newBuilder().setRewrite(fill.apply(rewrite(), batch.records())).build();
          ReplicaStatus status =
              patient
                  ? router.slowLeaderCall(
                      batch.shard(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline)
                  : router.leaderCall(
                      batch.shard(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline);
          return status.getClock();
        };
    try {
      return router
          .routed(
              deadline,
              map -> Parallel.map(router.lane(), batches(map, records), REWRITES_AT_ONCE, send))
          .stream()
          .reduce(0L, Math::max);
    } catch (Failure failure) {
      throw failure.kind() == CONFLICT ? UNAVAILABLE.because(failure.getMessage()) : failure;
    }
  }

  private List<Batch> batches(CatalogView map, Page records) {
    List<Batch> batches = new ArrayList<>();
    long start = Keys.firstPosition(layer);
    for (PageCursor record = PageCursor.of(records); record.valid(); ) {
      Shard shard = map.shardAt(start | record.hash());
      int from = record.offset();
      int count = 0;
      while (record.valid()
          && (start | record.hash()) >= shard.getFrom()
          && (start | record.hash()) < shard.getTo()
          && record.offset() - from < BYTES_PER_REWRITE
          && count < RECORDS_PER_REWRITE) {
        record.next();
        count++;
      }
      batches.add(new Batch(shard.getId(), record.passedSince(from, count)));
    }
    return batches;
  }
}
