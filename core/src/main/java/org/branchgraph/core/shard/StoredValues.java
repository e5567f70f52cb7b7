package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.jspecify.annotations.Nullable;

/** A version's stored value: empty for a tombstone, else the byte 1 and the record's value. */
public final class StoredValues {
  private static final byte[] TOMBSTONE = {};

  private StoredValues() {}

  public static boolean isLive(byte[] stored) {
    return stored.length > 0;
  }

  public static ByteString value(byte[] stored) {
    return UnsafeByteOperations.unsafeWrap(stored, 1, stored.length - 1);
  }

  /** The value stored in these bytes of the array; null for a tombstone. */
  static @Nullable ByteString value(byte[] array, int from, int to) {
    return from == to ? null : UnsafeByteOperations.unsafeWrap(array, from + 1, to - from - 1);
  }

  public static void put(Batch batch, int layer, Version version, long stamp) {
    byte[] key = Keys.stored(layer, version.getKey(), stamp);
    if (!version.hasValue()) {
      batch.put(Column.GRAPH, key, TOMBSTONE);
      return;
    }
    ByteBuffer value = ByteBuffer.allocate(1 + version.getValue().size()).put((byte) 1);
    version.getValue().copyTo(value);
    batch.put(Column.GRAPH, key, value.array());
    if (!version.getContent().isEmpty()) {
      batch.put(Column.CONTENT, key, version.getContent().toByteArray());
    }
  }

  public static void remove(Batch batch, int layer, Version version) {
    byte[] key = Keys.stored(layer, version.getKey(), version.getStamp());
    batch.delete(Column.GRAPH, key);
    if (Keys.part(version.getKey()) == Part.CONTENT) {
      batch.delete(Column.CONTENT, key);
    }
  }
}
