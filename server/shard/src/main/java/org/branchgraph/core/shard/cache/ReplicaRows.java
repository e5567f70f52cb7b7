package org.branchgraph.core.shard.cache;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.read.LayerScan;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The present state of a replica's layers, from the node's {@link RowCache}, and kept exact by
 * every write that the replica applies. A seek in the store costs more than all the rest of a
 * commit. A layer that this replica has never been asked about costs it nothing, and a follower
 * drops one that it is no longer asked about.
 */
public final class ReplicaRows {
  /** From this many checks or changes on, a commit is taken for part of a bulk load. */
  private static final int BULK_MIN = 256;

  /** Finding a row costs about as much as handling so many records. */
  private static final int RECORDS_PER_LOOK_UP = 4;

  /** What a write adds to the cache, besides changing what is there. */
  enum Use {
    NOTHING,
    /** A load checks both ends of every link, and soon has more rows than there is room for. */
    HEADERS,
    ROWS
  }

  /**
   * The present versions of some records.
   *
   * @param newest none is above this stamp, though all may be below
   * @param among how many records their rows have
   */
  public record Present(Page page, long newest, int among) {
    static final Present NOTHING = new Present(Pages.EMPTY, 0, 0);

    Present followedBy(Present next) {
      return among == 0
          ? next
          : new Present(
              Pages.join(page, next.page), Math.max(newest, next.newest), among + next.among);
    }
  }

  private final Replica replica;
  private final Lane lane;
  private final Store store;
  private final RowCache cache;
  private final RecentPast past;
  private final Int2ObjectMap<LayerRows> layers = new Int2ObjectOpenHashMap<>();

  /** The layer that the last bulk commit was for. */
  private int loading;

  public ReplicaRows(Replica replica, Lane lane, Store store, RowCache cache, RecentPast past) {
    this.replica = replica;
    this.lane = lane;
    this.store = store;
    this.cache = cache;
    this.past = past;
  }

  /** The span's records above the stamp, up to the limit; null if they are not kept here. */
  public @Nullable Present read(int layer, Span span, long since, int limit) {
    return read(layer, span, since, limit, Integer.MAX_VALUE, store::scan);
  }

  /**
   * The same, with any rows that are missing taken from the source.
   *
   * @param bytesMax a long row's page ends soon after so many
   */
  public @Nullable Present read(
      int layer,
      Span span,
      long since,
      int limit,
      int bytesMax,
      Function<KeyRange, Cursor> source) {
    Present present =
        span.isWithinEntity() ? of(layer).read(span, since, limit, bytesMax, source) : null;
    Fiber.countRecords(RECORDS_PER_LOOK_UP + (present == null ? 0 : present.page().getCount()));
    return present;
  }

  /** True only if the store has no header, prop or content at the position. */
  public boolean lacksState(long position) {
    return of(Keys.layerAt(position)).lacks(position, RowSide.STATE);
  }

  /** See {@link RecentPast#at}. */
  public @Nullable Version at(int layer, ByteString key, long stamp) {
    return past.at(of(layer), key, stamp);
  }

  /** Whether the entity of one of the request's checks exists, asking only if that is not known. */
  public boolean exists(CommitRequest request, Check check, BooleanSupplier lookUp) {
    if (request.getChecksCount() < BULK_MIN) {
      return lookUp.getAsBoolean();
    }
    loading = request.getLayer();
    LayerRows rows = of(loading);
    if (check.getExists() && rows.isNotedLive(check.getKey())) {
      return true;
    }
    boolean exists = lookUp.getAsBoolean();
    if (exists) {
      rows.noteLive(check.getKey());
    }
    return exists;
  }

  /** As {@link #prefetch(int, List)}, for all that the leader will look at to admit the commit. */
  public void prefetch(CommitRequest request) {
    if (!store.mayWaitForDisk()) {
      return;
    }
    List<Span> spans = new ArrayList<>();
    request.getReadsList().stream()
        .filter(LayerScan::isShort)
        .forEach(reads -> spans.addAll(Span.of(reads.getSpansList())));
    request.getOperationsList().forEach(operation -> spans.add(Spans.of(operation.getKey())));
    LayerRows rows = of(request.getLayer());
    for (Check check : request.getChecksList()) {
      if (request.getChecksCount() < BULK_MIN || !rows.isNotedLive(check.getKey())) {
        spans.add(Spans.of(check.getKey()));
      }
    }
    prefetch(request.getLayer(), spans);
  }

  /**
   * Waits until the spans' rows can be read without the disk. The worker only warms the store's
   * caches, so what the lane reads afterwards is as exact as ever.
   */
  public void prefetch(int layer, List<Span> spans) {
    if (!store.mayWaitForDisk()) {
      return;
    }
    List<Span> cold = new ArrayList<>(0);
    for (Span span : spans) {
      Fiber.giveWayIfDue();
      try {
        if (replica.holds(span.position(layer))) {
          read(layer, span, Long.MAX_VALUE, 1, 1, store::scanWithoutWaiting);
        }
      } catch (CacheMiss e) {
        cold.add(span);
      }
    }
    if (!cold.isEmpty()) {
      lane.offload(() -> warm(layer, cold)).await();
    }
  }

  private int warm(int layer, List<Span> spans) {
    for (Span span : spans) {
      LayerRows.load(span.position(layer), RowSide.touchedBy(span), store::scan, Integer.MAX_VALUE);
    }
    return spans.size();
  }

  /** To be told of everything that the replica writes. */
  public void written(Batch batch, Entry entry) {
    if (layers.isEmpty()) {
      return;
    }
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(Column column, byte[] key, byte[] value) -> {
          LayerRows rows = column == Column.GRAPH ? kept(Keys.layer(key)) : null;
          if (rows != null) {
            past.put(rows, key, value);
            rows.put(key, value, useOf(Keys.layer(key), batch));
            if (!replica.isLeader() && rows.isNeglected()) {
              layers.remove(Keys.layer(key));
            }
          }
        }
        case Batch.PutPacked _ -> {}
        case Batch.Delete(Column column, byte[] key) -> {
          LayerRows rows = column == Column.GRAPH ? kept(Keys.layer(key)) : null;
          if (rows != null) {
            past.delete(rows, key);
            rows.delete(key, () -> mayUncover(entry));
          }
        }
        case Batch.Clear(KeyRange range) -> {
          if (range.column() == Column.GRAPH) {
            int first = Keys.layer(range.from());
            int last = Keys.layerAt(Longs.fromByteArray(range.to()) - 1);
            layers.keySet().removeIf(layer -> layer >= first && layer <= last);
          }
        }
      }
    }
  }

  /** Pruning, which alone has no epoch, takes a record's newest version only after all others. */
  private static boolean mayUncover(Entry entry) {
    return entry.getCommandsList().stream()
        .map(command -> command.getAdminCommand().getRewrite())
        .anyMatch(rewrite -> rewrite.getRemovalsCount() > 0 && rewrite.getEpoch() < Long.MAX_VALUE);
  }

  /** For when the store changes behind the replica's back. The rows age out of the cache. */
  public void forget() {
    layers.clear();
  }

  private Use useOf(int layer, Batch batch) {
    if (!replica.isLeader()) {
      return Use.NOTHING;
    }
    return layer == loading && batch.changes().size() >= BULK_MIN ? Use.HEADERS : Use.ROWS;
  }

  private @Nullable LayerRows kept(int layer) {
    LayerRows rows = layers.get(layer);
    return rows == null || cache.hasExpired(rows.owner) ? null : rows;
  }

  private LayerRows of(int layer) {
    LayerRows rows = kept(layer);
    if (rows == null) {
      rows = new LayerRows(lane, store, cache, layer, replica.shard(), replica.isLeader());
      layers.put(layer, rows);
    }
    return rows;
  }
}
