package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;

/** A version's stored value: empty for a tombstone, else the byte 1 and the record's value. */
public final class StoredValues {
  static final int VALUE_OFFSET = 1;

  private static final byte[] TOMBSTONE = {};

  private StoredValues() {}

  public static boolean isLive(byte[] stored) {
    return stored.length > 0;
  }

  public static ByteString value(byte[] stored) {
    return UnsafeByteOperations.unsafeWrap(stored, VALUE_OFFSET, stored.length - VALUE_OFFSET);
  }

  /** The bytes that a stored version takes in a page. */
  static int packedBytes(byte[] key, byte[] stored) {
    return PageWriter.bytesOf(
        key.length - Keys.LAYER_BYTES - Keys.STAMP_BYTES, stored.length - VALUE_OFFSET);
  }

  static byte[] of(Version version) {
    if (!version.hasValue()) {
      return TOMBSTONE;
    }
    ByteBuffer value = ByteBuffer.allocate(1 + version.getValue().size()).put((byte) 1);
    version.getValue().copyTo(value);
    return value.array();
  }

  public static void put(Batch batch, int layer, Version version, long stamp) {
    byte[] key = Keys.stored(layer, version.getKey(), stamp);
    batch.put(Column.GRAPH, key, of(version));
    if (version.hasValue() && !version.getContent().isEmpty()) {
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
