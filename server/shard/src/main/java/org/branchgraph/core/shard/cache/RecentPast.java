package org.branchgraph.core.shard.cache;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.StoredValues;
import org.jspecify.annotations.Nullable;

/**
 * The versions that were replaced last, of the entities whose reads have met newer ones. From the
 * store, a read of a hot entity would get dearer the later it ran, and so an overload would last.
 * The replicas of a lane share it.
 */
public final class RecentPast {
  private static final int ENTITIES_MAX = 512;

  /** What a version takes here beyond its key and value. */
  private static final int OVERHEAD_BYTES = 320;

  /**
   * For some of an entity's records, every version from the first one here on, by stamp. One at
   * stamp 0 says that the record had none.
   */
  private static final class Entity {
    final Map<ByteString, Versions> records = new HashMap<>();

    /** Its name has only the low bits, which a later owner may share. */
    final long owner;

    Entity(long owner) {
      this.owner = owner;
    }
  }

  private record Write(Entity entity, ByteString key, Versions versions, int bytes) {}

  private final long bytesMax;

  /** By {@link #name}, the longest unasked first. */
  private final Long2ObjectLinkedOpenHashMap<Entity> entities =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final Deque<Write> writes = new ArrayDeque<>(0);
  private long bytes;

  public RecentPast(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /**
   * The record's version at the stamp, which has stamp 0 if there was none; null if that is not
   * known. Asking has the entity's further writes followed.
   */
  @Nullable Version at(LayerRows layer, ByteString key, long stamp) {
    long name = name(layer, Keys.hash(key));
    Entity entity = entities.getAndMoveToLast(name);
    if (entity == null || entity.owner != layer.owner) {
      entities.put(name, new Entity(layer.owner));
      if (entities.size() > ENTITIES_MAX) {
        entities.removeFirst();
      }
      return null;
    }
    Versions versions = entity.records.get(key);
    return versions == null ? null : versions.at(stamp);
  }

  /** To be told of each stored version, before its row is. */
  void put(LayerRows layer, byte[] stored, byte[] value) {
    Entity entity = entityOf(layer, stored);
    if (entity == null) {
      return;
    }
    ByteString key = Keys.recordKey(stored);
    int more = OVERHEAD_BYTES + stored.length + value.length;
    Versions versions = entity.records.get(key);
    if (versions == null) {
      ReplicaRows.Present present = layer.peek(stored);
      if (present == null) {
        return;
      }
      PageCursor record = PageCursor.of(present.page());
      byte[] first =
          record.valid() ? StoredValues.of(record) : StoredValues.of(Version.getDefaultInstance());
      versions = new Versions(record.valid() ? record.stamp() : 0, first);
      entity.records.put(key, versions);
      more += OVERHEAD_BYTES + first.length;
    }
    versions.add(Keys.stamp(stored), value);
    writes.add(new Write(entity, key, versions, more));
    for (bytes += more; bytes > bytesMax; ) {
      forget(writes.remove());
    }
  }

  /** To be told of each stored version that is removed. */
  void delete(LayerRows layer, byte[] stored) {
    Entity entity = entityOf(layer, stored);
    if (entity != null) {
      entity.records.computeIfPresent(
          Keys.recordKey(stored),
          (key, versions) -> Keys.stamp(stored) < versions.firstStamp() ? versions : null);
    }
  }

  private @Nullable Entity entityOf(LayerRows layer, byte[] stored) {
    Entity entity =
        entities.isEmpty()
            ? null
            : entities.get(name(layer, Keys.hashAt(Longs.fromByteArray(stored))));
    return entity != null && entity.owner == layer.owner ? entity : null;
  }

  private static long name(LayerRows layer, long hash) {
    return layer.owner << Integer.SIZE | hash;
  }

  private void forget(Write oldest) {
    bytes -= oldest.bytes();
    if (oldest.versions().size() > 2) {
      oldest.versions().dropFirst();
    } else {
      oldest.entity().records.remove(oldest.key(), oldest.versions());
    }
  }
}
