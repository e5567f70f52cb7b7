package org.branchgraph.core.shard.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.store.ByteCache;

/** Does what {@link CachedRow#with} does, in the cache's own memory. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RowEdit(byte[] key, byte[] value) implements ByteCache.Editor {
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final int COUNT = 8;
  private static final int LAST = 12;
  private static final int RECORDS = 16;
  private static final int VALUE_LENGTH = 2;
  private static final int STAMP = 6;
  private static final int KEY = 14;

  @Override
  public int edit(MemorySegment memory, int row, int length, int room) {
    if (length == 0) {
      return 0;
    }
    int keyBytes = key.length - Keys.LAYER_BYTES - Keys.STAMP_BYTES;
    long stamp = Keys.stamp(key);
    int end = row + length;
    int at = row + RECORDS;
    int order = -1;
    while (at < end && (order = compare(memory, at, keyBytes)) < 0) {
      at += bytesAt(memory, at);
    }
    if (order == 0 && memory.get(LONG, at + STAMP) > stamp) {
      return length;
    }
    int before = order == 0 ? bytesAt(memory, at) : 0;
    int after = StoredValues.packedBytes(key, value);
    if (length + after - before > room) {
      return -1;
    } else if (after != before) {
      int rest = end - at - before;
      MemorySegment.copy(memory, at + before, memory, at + after, rest);
      int last = rest == 0 ? at - row : memory.get(INT, row + LAST) + after - before;
      memory.set(INT, row + LAST, last);
      memory.set(INT, row + COUNT, memory.get(INT, row + COUNT) + (order == 0 ? 0 : 1));
    }
    int payload = after - KEY - keyBytes;
    memory.set(SHORT, at, (short) keyBytes);
    memory.set(INT, at + VALUE_LENGTH, StoredValues.isLive(value) ? payload : ~payload);
    memory.set(LONG, at + STAMP, stamp);
    MemorySegment.copy(key, Keys.LAYER_BYTES, memory, JAVA_BYTE, at + KEY, keyBytes);
    MemorySegment.copy(
        value, value.length - payload, memory, JAVA_BYTE, at + KEY + keyBytes, payload);
    memory.set(LONG, row, Math.max(memory.get(LONG, row), stamp));
    return length + after - before;
  }

  private int compare(MemorySegment memory, int at, int keyBytes) {
    int own = memory.get(SHORT, at);
    for (int i = 0; i < Math.min(own, keyBytes); i++) {
      int order =
          Byte.compareUnsigned(memory.get(JAVA_BYTE, at + KEY + i), key[Keys.LAYER_BYTES + i]);
      if (order != 0) {
        return order;
      }
    }
    return own - keyBytes;
  }

  private static int bytesAt(MemorySegment memory, int at) {
    int valueLength = memory.get(INT, at + VALUE_LENGTH);
    return KEY + memory.get(SHORT, at) + (valueLength < 0 ? ~valueLength : valueLength);
  }
}
