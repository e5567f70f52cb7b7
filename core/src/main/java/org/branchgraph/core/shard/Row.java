package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of each of some records, packed in key order into one array that never
 * changes, so that millions of rows cost the garbage collector little. An instance is a cursor over
 * one.
 *
 * <pre>
 * row   = newest stamp(8) entry*
 * entry = key length(2) value length(4) stored-key stored-value
 * </pre>
 */
final class Row {
  static final byte[] EMPTY = new byte[Long.BYTES];

  private static final int LENGTHS_BYTES = 6;

  private final byte[] row;
  private final ByteBuffer numbers;
  private final byte[] end;
  private int at = Long.BYTES;

  Row(byte[] row, KeyRange range) {
    this(row, range.to());
    seek(range.from(), range.from().length);
  }

  private Row(byte[] row, byte[] end) {
    this.row = row;
    this.end = end;
    numbers = ByteBuffer.wrap(row);
  }

  static long newest(byte[] row) {
    return ByteBuffer.wrap(row).getLong(0);
  }

  /** The row with this version, unless it has a newer one of the record. */
  static byte[] with(byte[] row, byte[] key, byte[] value) {
    Row cursor = new Row(row, key);
    int recordBytes = key.length - Keys.STAMP_BYTES;
    cursor.seek(key, recordBytes);
    int start = cursor.at;
    if (cursor.isOnRecord(key)) {
      if (cursor.compareTo(key, key.length) < 0) {
        return row;
      }
      cursor.next();
    }
    int rest = row.length - cursor.at;
    ByteBuffer edited = ByteBuffer.allocate(start + entryBytes(key, value) + rest);
    append(edited.put(row, 0, start), key, value).put(row, cursor.at, rest);
    return edited.array();
  }

  static int entryBytes(byte[] key, byte[] value) {
    return LENGTHS_BYTES + key.length + value.length;
  }

  /** Adds a version to a row in the making. */
  static ByteBuffer append(ByteBuffer row, byte[] key, byte[] value) {
    row.putLong(0, Math.max(row.getLong(0), Keys.stamp(key)));
    return row.putShort((short) key.length).putInt(value.length).put(key).put(value);
  }

  /** Whether the row has exactly this version. */
  static boolean has(byte[] row, byte[] key) {
    Row cursor = new Row(row, key);
    cursor.seek(key, key.length);
    return cursor.at < row.length && cursor.compareTo(key, key.length) == 0;
  }

  boolean valid() {
    return at < row.length && compareTo(end, end.length) < 0;
  }

  long stamp() {
    return ~numbers.getLong(keyEnd() - Keys.STAMP_BYTES);
  }

  /** The record's key, sharing the row's bytes. */
  ByteString recordKey() {
    int from = at + LENGTHS_BYTES + Keys.LAYER_BYTES;
    return UnsafeByteOperations.unsafeWrap(row, from, keyEnd() - Keys.STAMP_BYTES - from);
  }

  /** The record's value, sharing the row's bytes; null in a tombstone. */
  @Nullable ByteString recordValue() {
    return StoredValues.value(row, keyEnd(), entryEnd());
  }

  void next() {
    at = entryEnd();
  }

  private void seek(byte[] key, int length) {
    while (at < row.length && compareTo(key, length) < 0) {
      next();
    }
  }

  private boolean isOnRecord(byte[] key) {
    if (at == row.length || numbers.getShort(at) != key.length) {
      return false;
    }
    int length = key.length - Keys.STAMP_BYTES;
    return Arrays.equals(row, at + LENGTHS_BYTES, at + LENGTHS_BYTES + length, key, 0, length);
  }

  private int compareTo(byte[] key, int length) {
    return Arrays.compareUnsigned(row, at + LENGTHS_BYTES, keyEnd(), key, 0, length);
  }

  private int keyEnd() {
    return at + LENGTHS_BYTES + numbers.getShort(at);
  }

  private int entryEnd() {
    return keyEnd() + numbers.getInt(at + Short.BYTES);
  }
}
