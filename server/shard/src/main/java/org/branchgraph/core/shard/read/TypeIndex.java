package org.branchgraph.core.shard.read;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica has the entities of the rare types that it has been asked for. One scan finds
 * every position with a header of the type in any version, and each later header adds its own. So
 * the list is complete at every stamp, and nothing needs to be stored or removed.
 */
public final class TypeIndex {
  /** A type with more entities than this in one layer of a shard is left to scans. */
  private static final int POSITIONS_PER_TYPE_MAX = 16_384;

  private static final int POSITIONS_MAX = 4 * POSITIONS_PER_TYPE_MAX;

  /** A list without positions takes the memory of so many. */
  private static final int LIST_OVERHEAD = 16;

  /** Well within a caller's patience for one try. Reads after that scan until the list is made. */
  private static final long BUILD_WAIT_MILLIS = 250;

  /** A type may have become rare by then. */
  private static final long COMMON_FOR_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final byte PAST_ALL_PARTS = Byte.MAX_VALUE;

  private record Key(int layer, String type) {}

  private final Replica replica;

  /** The least recently read first. */
  private final SequencedMap<Key, Positions> lists = new LinkedHashMap<>();

  /** How many positions writes have added since the last look at the total. */
  private int grown;

  public TypeIndex(Replica replica) {
    this.replica = replica;
  }

  /** Starts the list that would serve the request, and waits for it a little. */
  void prepare(int layer, List<Span> spans) {
    Key key = keyOf(layer, spans);
    if (key == null) {
      return;
    }
    replica.requireHolds(spans.getFirst().position(layer));
    Positions list = lists.get(key);
    if (list == null || list.isOutdated()) {
      list = new Positions(key);
    }
    lists.putLast(key, list);
    evict();
    list.built.endsBy(list.patience);
  }

  /** The sorted positions that the request needs to read; null for all. */
  long @Nullable [] positionsFor(int layer, List<Span> spans) {
    Key key = keyOf(layer, spans);
    Positions list = key == null ? null : lists.get(key);
    return list == null || list.isOutdated() ? null : list.sorted();
  }

  /** To be told of everything that the replica writes. */
  public void written(Batch batch) {
    if (lists.isEmpty()) {
      return;
    }
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(Column column, byte[] key, byte[] value)
          && column == Column.GRAPH
          && Keys.storedPart(key) == Part.HEADER
          && StoredValues.isLive(value)) {
        Positions list = lists.get(new Key(Keys.layer(key), typeIn(value)));
        if (list != null) {
          list.add(Longs.fromByteArray(key));
          grown++;
        }
      }
    }
    if (grown > POSITIONS_PER_TYPE_MAX) {
      evict();
    }
  }

  private void evict() {
    grown = 0;
    long total = lists.values().stream().mapToLong(Positions::weight).sum();
    while (total > POSITIONS_MAX) {
      total -= lists.pollFirstEntry().getValue().weight();
    }
  }

  private static @Nullable Key keyOf(int layer, List<Span> spans) {
    String type = spans.size() == 1 ? spans.getFirst().type() : null;
    return type == null ? null : new Key(layer, type);
  }

  private static String typeIn(byte[] storedHeader) {
    return Records.type(StoredValues.value(storedHeader));
  }

  /** Runs on a worker. It stops once it has found too many. */
  private static LongSet scan(Store store, KeyRange range, String type) {
    LongSet found = new LongOpenHashSet();
    try (Cursor cursor = store.scanOnce(range)) {
      while (cursor.valid() && found.size() <= POSITIONS_PER_TYPE_MAX) {
        byte[] key = cursor.key();
        if (Keys.storedPart(key) == Part.HEADER) {
          byte[] value = cursor.value();
          if (StoredValues.isLive(value) && typeIn(value).equals(type)) {
            found.add(Longs.fromByteArray(key));
          }
          cursor.next();
        } else {
          Skips.to(cursor, Keys.storedBoundOfPart(key, PAST_ALL_PARTS), Skips.STEPS_PER_SEEK);
        }
      }
    }
    return found;
  }

  /** One type in one layer. It takes in writes from before its scan begins. */
  private final class Positions {
    final Promise<?> built;
    final Deadline patience = replica.lane.deadline(BUILD_WAIT_MILLIS);
    private final long madeNanos = replica.lane.nanos();
    private final int restores = replica.restores();
    private final long end = replica.shard().getTo();

    /** Null once the type has turned out to be common. */
    private @Nullable LongSet all = new LongOpenHashSet();

    private long @Nullable [] sorted;

    Positions(Key key) {
      KeyRange range =
          KeyRange.ofPositions(
              Column.GRAPH,
              Math.max(replica.shard().getFrom(), Keys.firstPosition(key.layer())),
              Math.min(end, Keys.firstPosition(key.layer() + 1)));
      built =
          replica.lane.start(
              () ->
                  replica
                      .lane
                      .offload(() -> scan(replica.store, range, key.type()))
                      .await()
                      .forEach(this::add));
    }

    boolean isOutdated() {
      return restores != replica.restores()
          || end != replica.shard().getTo()
          || built.failure() != null
          || (all == null && replica.lane.nanos() - madeNanos > COMMON_FOR_NANOS);
    }

    void add(long position) {
      if (all != null && all.add(position)) {
        sorted = null;
        all = all.size() > POSITIONS_PER_TYPE_MAX ? null : all;
      }
    }

    long @Nullable [] sorted() {
      if (sorted == null && all != null && built.isDone()) {
        sorted = all.toLongArray();
        Arrays.sort(sorted);
      }
      return sorted;
    }

    int weight() {
      return LIST_OVERHEAD + (all == null ? 0 : all.size());
    }
  }
}
