package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;

/**
 * A version's stored value: the byte 1 and the record's value, the byte 2 and its {@link Remains},
 * or nothing for any other tombstone.
 */
public final class StoredValues {
  public static final int VALUE_OFFSET = 1;

  private static final byte COLLECTED = 2;
  private static final byte[] TOMBSTONE = {};

  private StoredValues() {}

  public static boolean isLive(byte[] stored) {
    return stored.length > 0 && stored[0] == PageWriter.STORED_LIVE;
  }

  public static boolean hasRemains(byte[] stored) {
    return stored.length > 0 && stored[0] == COLLECTED;
  }

  /** Without its key. */
  public static Version version(long stamp, byte[] stored) {
    Version.Builder version = Version.newBuilder().setStamp(stamp);
    if (isLive(stored)) {
      version.setValue(value(stored));
    } else if (hasRemains(stored)) {
      version.setRemains(value(stored));
    }
    return version.build();
  }

  public static ByteString value(byte[] stored) {
    return UnsafeByteOperations.unsafeWrap(stored, VALUE_OFFSET, stored.length - VALUE_OFFSET);
  }

  /** The bytes that a stored version takes in a page. */
  public static int packedBytes(byte[] key, byte[] stored) {
    return PageWriter.bytesOf(
        key.length - Keys.LAYER_BYTES - Keys.STAMP_BYTES, stored.length - VALUE_OFFSET);
  }

  public static byte[] of(Version version) {
    if (!version.hasValue() && !Remains.areIn(version)) {
      return TOMBSTONE;
    }
    ByteString payload = version.hasValue() ? version.getValue() : version.getRemains();
    byte[] value = new byte[VALUE_OFFSET + payload.size()];
    value[0] = version.hasValue() ? PageWriter.STORED_LIVE : COLLECTED;
    payload.copyTo(value, VALUE_OFFSET);
    return value;
  }

  public static byte[] of(PageCursor record) {
    if (!record.isLive() && !record.hasRemains()) {
      return TOMBSTONE;
    }
    byte[] value = record.copyPayload(VALUE_OFFSET);
    value[0] = record.isLive() ? PageWriter.STORED_LIVE : COLLECTED;
    return value;
  }

  public static void put(Batch batch, int layer, Version version, long stamp) {
    byte[] key = Keys.stored(layer, version.getKey(), stamp);
    batch.put(Column.GRAPH, key, of(version));
    if (!version.getContent().isEmpty()) {
      batch.put(Column.CONTENT, key, version.getContent().toByteArray());
    }
  }

  public static void putAll(Batch batch, int layer, PageCursor records) {
    for (; records.valid(); records.next()) {
      byte[] key = records.storedKey(layer, records.stamp());
      batch.put(Column.GRAPH, key, of(records));
      if (records.part() == Part.CONTENT && !records.content().isEmpty()) {
        batch.put(Column.CONTENT, key, records.content().toByteArray());
      }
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
