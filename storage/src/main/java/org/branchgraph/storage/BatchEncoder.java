package org.branchgraph.storage;

import static com.google.protobuf.CodedOutputStream.computeByteArraySizeNoTag;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.LengthPrefix;

/**
 * Writes changes in RocksDB's serialized form, so that they cross into native code together instead
 * of one by one. The form is that of RocksDB's log files, and so is stable:
 *
 * <pre>
 * batch  = sequence(8) count(4, little-endian) change*
 * change = tag(1) family(1) length(varint) key [length(varint) value-or-end-key]
 * </pre>
 */
final class BatchEncoder {
  static final int HEADER_BYTES = 12;
  static final int TAG_AND_FAMILY_BYTES = 2;
  static final byte DELETE = 0x4;
  static final byte PUT = 0x5;
  static final byte DELETE_RANGE = 0xE;

  private final int[] familyIds;

  BatchEncoder(ToIntFunction<Column> familyId) {
    familyIds = Arrays.stream(Column.values()).mapToInt(familyId).toArray();
  }

  /** A batch with its header in place, and room for changes of this size. */
  static byte[] start(int changes, int bytes) {
    byte[] batch = new byte[Math.addExact(HEADER_BYTES, bytes)];
    ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, changes);
    return batch;
  }

  /** The size of the batch's changes. */
  static int bytes(Batch batch) {
    int size = 0;
    for (Batch.Change change : batch.changes()) {
      size = Math.addExact(size, TAG_AND_FAMILY_BYTES + payloadBytes(change));
    }
    return size;
  }

  @SuppressWarnings("EnumOrdinal") // The array is made from the same values.
  byte family(Column column) {
    return (byte) familyIds[column.ordinal()];
  }

  byte[] encode(Batch batch) {
    byte[] bytes = start(batch.changes().size(), bytes(batch));
    int at = HEADER_BYTES;
    for (Batch.Change change : batch.changes()) {
      at = write(change, bytes, at);
    }
    return bytes;
  }

  /** Returns where the change ends. */
  int write(Batch.Change change, byte[] into, int at) {
    return switch (change) {
      case Batch.Put put -> field(put.value(), into, begin(PUT, put.column(), put.key(), into, at));
      case Batch.Delete delete -> begin(DELETE, delete.column(), delete.key(), into, at);
      case Batch.Clear(var range) ->
          field(range.to(), into, begin(DELETE_RANGE, range.column(), range.from(), into, at));
    };
  }

  private static int payloadBytes(Batch.Change change) {
    return switch (change) {
      case Batch.Put put ->
          computeByteArraySizeNoTag(put.key()) + computeByteArraySizeNoTag(put.value());
      case Batch.Delete delete -> computeByteArraySizeNoTag(delete.key());
      case Batch.Clear(var range) ->
          computeByteArraySizeNoTag(range.from()) + computeByteArraySizeNoTag(range.to());
    };
  }

  private int begin(byte tag, Column column, byte[] key, byte[] into, int at) {
    into[at] = tag;
    into[at + 1] = family(column);
    return field(key, into, at + TAG_AND_FAMILY_BYTES);
  }

  private static int field(byte[] bytes, byte[] into, int start) {
    int at = LengthPrefix.write(into, start, bytes.length);
    System.arraycopy(bytes, 0, into, at, bytes.length);
    return at + bytes.length;
  }
}
