package org.branchgraph.core.collector.prune;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Horizon;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.state.ChangedPositions;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * One round of pruning on a shard's leader. A version stops being needed when the horizon passes
 * the one that replaced it, so the journal says where to look, or when its hold is let go. The
 * whole shard is walked only if the leader does not know what that hold kept, after a split, or
 * when so much has changed that it is the cheaper way.
 */
final class ShardPruning {
  private static final int POSITIONS_PER_WINDOW = 100_000;
  private static final long BYTES_SCANNED_PER_SEEK = 512;

  /** The store's estimate of a small shard says little. */
  private static final long SEEKS_MIN = 1000;

  /** Few, since every replica applies them on the lane that serves its commits. */
  private static final int REMOVALS_PER_ENTRY = 250;

  private static final long NANOS_PER_REMOVAL = 3000;

  private static final int LAYERS_AT_ONCE = 16;

  private static final long CALL_MILLIS = 10_000;

  private final Rpc rpc;
  private final ViewReader reader;
  private final Replica replica;
  private final Store store;
  private final Holds holds;
  private final HeldVersions held;
  private final Shard shard;
  private final long term;
  private final long horizon;
  private final LastCommits lastCommits = new LastCommits();
  private boolean scannedAll;
  private long judged;

  ShardPruning(
      Rpc rpc, ViewReader reader, Replica replica, Store store, Holds holds, HeldVersions held) {
    this.held = held;
    this.rpc = rpc;
    this.reader = reader;
    this.replica = replica;
    this.store = store;
    this.holds = holds;
    shard = replica.shard();
    term = replica.status(0).getTerm();
    // Behind the undecided prepares and the stages, whose versions are still to come.
    horizon =
        Longs.min(holds.catalog().horizon(), replica.status(0).getSafe(), replica.drainedUntil());
  }

  boolean scannedAll() {
    return scannedAll;
  }

  void run(boolean mayScanAll) {
    Horizon before = replica.horizon();
    if (horizon < Math.max(shard.getBornAt(), before.getPruned())) {
      // What changed before a split is in the parent's journal: one scan will make up for it.
      log(AdminCommand.newBuilder().setHorizon(Horizon.newBuilder().setReads(horizon)));
      return;
    }
    boolean scanDue =
        before.getScanDue()
            || before.getPruned() < shard.getBornAt()
            || (held.isComplete(term, shard)
                ? held.untracked != holds.untrackedDigest(shard, before.getPruned())
                : before.getHolds() != holds.digest(shard, before.getPruned()));
    scannedAll = scanDue && mayScanAll;
    if (scannedAll) {
      pruneAll();
    } else {
      judged = before.getPruned();
      long[] traces = held.takeTraces();
      pruneChanged(before.getPruned());
      prune(held.released(holds));
      judged = 0;
      prune(traces);
    }
    held.forgetReleased(holds);
    log(
        AdminCommand.newBuilder()
            .setHorizon(
                Horizon.newBuilder()
                    .setReads(horizon)
                    .setPruned(horizon)
                    .setHolds(holds.digest(shard, horizon))
                    .setScanDue(scanDue && !scannedAll)
                    .setJournal(Math.min(horizon, holds.journalHorizon(shard)))));
    held.untracked = holds.untrackedDigest(shard, horizon);
  }

  private void pruneAll() {
    held.refill(
        term, shard, () -> prune(new long[] {shard.getFrom()}, shard.getTo() - shard.getFrom()));
  }

  /** However far behind it falls, a round costs no more than one scan. */
  private void pruneChanged(long since) {
    KeyRange all = KeyRange.ofPositions(Column.GRAPH, shard.getFrom(), shard.getTo());
    long seeksPerScan =
        rpc.lane().offload(() -> store.approximateBytes(all)).await() / BYTES_SCANNED_PER_SEEK;
    for (long after = since; after < horizon; ) {
      ChangedPositions changes = replica.changesInBackground(after, horizon, POSITIONS_PER_WINDOW);
      double windows = (double) (horizon - after) / (changes.until() - after);
      if (windows * changes.positions().length > Math.max(SEEKS_MIN, seeksPerScan)) {
        pruneAll();
        return;
      }
      prune(changes.positions());
      after = changes.until();
    }
  }

  private void prune(long[] positions) {
    prune(
        Arrays.stream(positions)
            .filter(position -> position >= shard.getFrom() && position < shard.getTo())
            .toArray(),
        1);
  }

  /** Goes over that many positions from each start. */
  private void prune(long[] starts, long width) {
    for (Stop stop = new Stop(0, new byte[0]); stop.start() < starts.length; ) {
      Stop from = stop;
      PruneScan pruneScan = new PruneScan(this::retainedStamps, lastCommits);
      stop = rpc.pacer().run(rpc.lane(), () -> glean(pruneScan, starts, width, from));
      held.addAll(pruneScan.held(), holds);
      remove(pruneScan.finds());
    }
  }

  private RetainedStamps retainedStamps(int layer) {
    RetainedStamps retainedStamps = holds.retainedStamps(layer, horizon);
    Branch branch = holds.catalog().branch(layer);
    // A mirror's stamps are another cluster's.
    return branch != null && branch.getParent() != 0 && !branch.getMirror()
        ? retainedStamps.judgedUpTo(judged)
        : retainedStamps;
  }

  /** Where a page ended: at which start, and at which key if it was under way there. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Stop(int start, byte[] key) {}

  private Stop glean(PruneScan pruneScan, long[] starts, long width, Stop from) {
    boolean resumed = from.key().length > 0;
    byte[] first = resumed ? from.key() : Longs.toByteArray(starts[from.start()]);
    try (VersionCursor walk =
        new VersionCursor(store.scanOnce(VersionCursor.range(first, shard.getTo())))) {
      if (resumed) {
        pruneScan.resume(walk);
      }
      for (int i = from.start(); i < starts.length && walk.valid(); i++) {
        walk.skipTo(starts[i]);
        if (!pruneScan.glean(walk, starts[i] + width)) {
          return new Stop(i, walk.recordStart());
        }
      }
      return new Stop(starts.length, new byte[0]);
    }
  }

  /** Small layers share an entry. One layer's rewrites never do, so they are applied in order. */
  private void remove(SortedMap<Integer, PruneScan.Finds> finds) {
    List<Rewrite> rewrites = new ArrayList<>();
    Parallel.map(
            rpc.lane(),
            List.copyOf(finds.entrySet()),
            LAYERS_AT_ONCE,
            each -> rewrites(each.getKey(), each.getValue()))
        .forEach(rewrites::addAll);
    long version = holds.catalog().version();
    Horizon logged = replica.horizon();
    if (!rewrites.isEmpty()
        && (logged.getReads() < horizon || logged.getCatalogVersion() < version)) {
      log(
          AdminCommand.newBuilder()
              .setHorizon(Horizon.newBuilder().setReads(horizon).setCatalogVersion(version)));
    }
    List<Promise<ReplicaStatus>> entry = new ArrayList<>();
    int removals = 0;
    for (Rewrite rewrite : rewrites) {
      if (removals + rewrite.getRemovalsCount() > REMOVALS_PER_ENTRY) {
        awaitAndRest(entry, removals);
        entry.clear();
        removals = 0;
      }
      entry.add(send(AdminCommand.newBuilder().setRewrite(rewrite)));
      removals += rewrite.getRemovalsCount();
    }
    awaitAndRest(entry, removals);
  }

  private void awaitAndRest(List<Promise<ReplicaStatus>> entry, int removals) {
    Promise.awaitAll(entry);
    rpc.pacer().rest(rpc.lane(), NANOS_PER_REMOVAL * removals);
  }

  /** All but the last are full. */
  private List<Rewrite> rewrites(int layer, PruneScan.Finds finds) {
    List<Version> removals = new ArrayList<>(finds.replaced);
    Set<ByteString> inherited = inherited(layer, finds.tombstones);
    RetainedStamps retainedStamps = retainedStamps(layer);
    List<Version> going = new ArrayList<>();
    for (Version tombstone : finds.tombstones) {
      long commit = Remains.writtenAt(tombstone);
      if (!inherited.contains(tombstone.getKey())) {
        going.add(tombstone);
      } else if (Keys.part(tombstone.getKey()).isMerged()) {
        lastCommits.keep(layer, retainedStamps.nextReadable(commit), commit);
      }
    }
    List<Version> traces = lastCommits.traces(layer, retainedStamps, going);
    traces.forEach(trace -> held.addTrace(Keys.position(layer, trace.getKey())));
    for (Version tombstone : going) {
      if (!traces.remove(tombstone)) {
        removals.add(tombstone.toBuilder().clearRemains().build());
      }
    }
    Iterable<Version> puts = Iterables.concat(traces, sweepRecords(going, retainedStamps));
    List<Rewrite> rewrites = new ArrayList<>();
    for (List<Version> some : Lists.partition(removals, REMOVALS_PER_ENTRY)) {
      rewrites.add(
          Rewrite.newBuilder()
              .setLayer(layer)
              .setEpoch(Long.MAX_VALUE)
              .addAllPuts(rewrites.isEmpty() ? puts : List.of())
              .addAllRemovals(some)
              .setFreedBytes(finds.bytes * some.size() / finds.count())
              .build());
    }
    return rewrites;
  }

  /** The collector writes these too, but a rebase, revert or reset that leaves remains does not. */
  private static List<Version> sweepRecords(List<Version> going, RetainedStamps retainedStamps) {
    return going.stream()
        .filter(each -> Keys.part(each.getKey()) == Part.HEADER && Remains.areIn(each))
        .filter(header -> header.getStamp() > retainedStamps.recordedAfter())
        .map(
            header ->
                Version.newBuilder()
                    .setKey(Keys.condemned(Keys.entity(header.getKey())))
                    .setStamp(header.getStamp())
                    .setValue(Condemned.SWEPT)
                    .build())
        .toList();
  }

  /**
   * The keys under which the layer inherits a record or its remains, which its tombstones must go
   * on hiding.
   */
  private Set<ByteString> inherited(int layer, List<Version> tombstones) {
    Set<ByteString> keys = new HashSet<>();
    Branch branch = holds.catalog().branch(layer);
    if (branch != null && branch.getParent() != 0) {
      new SpanReading(reader)
          .inherited(
              View.of(holds.catalog(), branch, branch.getForkedAt()),
              tombstones.stream()
                  .map(Version::getKey)
                  .filter(key -> !Keys.part(key).isCollectors())
                  .map(Spans::of)
                  .toList(),
              (version, index) -> {
                if (version.hasValue() || Remains.areIn(version)) {
                  keys.add(version.getKey());
                }
              });
    }
    return keys;
  }

  private void log(AdminCommand.Builder adminCommand) {
    send(adminCommand).await();
  }

  /** Only in the term that the round began in: a follower's store may be half restored. */
  private Promise<ReplicaStatus> send(AdminCommand.Builder adminCommand) {
    if (term == 0 || replica.status(0).getTerm() != term) {
      throw WRONG_REPLICA.because("the leader of shard " + shard.getId() + " has changed");
    }
    return rpc.call(
        rpc.self(),
        shard.getId(),
        ShardCalls.ADMIN_COMMAND,
        adminCommand.build(),
        rpc.lane().deadline(CALL_MILLIS));
  }
}
