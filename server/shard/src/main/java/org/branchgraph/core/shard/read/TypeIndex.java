package org.branchgraph.core.shard.read;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.read.TypeLists.Key;
import org.branchgraph.core.shard.read.TypeLists.Positions;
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
  private static final byte PAST_ALL_PARTS = Byte.MAX_VALUE;

  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final TypeLists lists;
  private final Object owner = new Object();
  private boolean wasAsked;

  public TypeIndex(Replica replica, Lane lane, ReplicaRecords records, TypeLists lists) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.lists = lists;
  }

  /**
   * Starts the list that would serve the request, if the lane can afford to, and waits a little.
   */
  void prepare(int layer, List<Span> spans) {
    Key key = keyOf(layer, spans);
    if (key == null) {
      return;
    }
    replica.requireHolds(spans.getFirst().position(layer));
    wasAsked = true;
    Positions list = current(key);
    if (list == null) {
      KeyRange range =
          KeyRange.ofPositions(
              Column.GRAPH,
              Math.max(replica.shard().getFrom(), Keys.firstPosition(layer)),
              Math.min(replica.shard().getTo(), Keys.firstPosition(layer + 1)));
      list = lists.begin(key, replica, lane, () -> scan(records.store(), range, key.type()));
    } else {
      lists.noteRead(key, list);
    }
    if (list != null) {
      list.awaitBriefly();
    }
  }

  /** The sorted positions that the request needs to read; null for all. */
  long @Nullable [] positionsFor(int layer, List<Span> spans) {
    Key key = keyOf(layer, spans);
    Positions list = key == null ? null : current(key);
    // A list hears of staged headers only as they are drained.
    return list == null || !records.state().stages.committed(layer).isEmpty()
        ? null
        : list.sorted();
  }

  /** To be told of everything that the replica writes. */
  public void written(Batch batch) {
    if (!wasAsked) {
      return;
    }
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(Column column, byte[] key, byte[] value)
          && column == Column.GRAPH
          && Keys.storedPart(key) == Part.HEADER
          && StoredValues.isLive(value)) {
        Positions list = lists.get(new Key(owner, Keys.layer(key), typeIn(value)));
        if (list != null) {
          list.add(Longs.fromByteArray(key));
        }
      }
    }
  }

  private @Nullable Positions current(Key key) {
    Positions list = lists.get(key);
    return list == null || list.isOutdated(replica) ? null : list;
  }

  private @Nullable Key keyOf(int layer, List<Span> spans) {
    String type = spans.size() == 1 ? spans.getFirst().type() : null;
    return type == null ? null : new Key(owner, layer, type);
  }

  private static String typeIn(byte[] storedHeader) {
    return Records.type(StoredValues.value(storedHeader));
  }

  /** Runs on a worker. It stops once it has found too many. */
  private static LongSet scan(Store store, KeyRange range, String type) {
    LongSet found = new LongOpenHashSet();
    try (Cursor cursor = store.scanOnce(range)) {
      while (cursor.valid() && found.size() <= TypeLists.POSITIONS_PER_TYPE_MAX) {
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
}
