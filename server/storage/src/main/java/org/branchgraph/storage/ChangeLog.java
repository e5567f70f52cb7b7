package org.branchgraph.storage;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Column;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletions outside the heap, numbered in the order of their arrival, and chained by the
 * hash of their column and prefix. One thread at a time appends, and any may read what it has.
 *
 * <pre>
 * change = key length(4, with the top bit set if the value is packed content)
 *          value length(4, or -1 for a deletion) key value
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // Never stored.
final class ChangeLog implements AutoCloseable {
  static final int HEADER_BYTES = 8;
  private static final int KEY_LENGTH = 0;
  private static final int VALUE_LENGTH = 4;
  private static final int PACKED = Integer.MIN_VALUE;
  private static final int COLUMN_BITS = 2;

  private final Arena memory = Arena.ofShared();
  private final ByteBuffer bytes;

  /**
   * For each change, its prefix; then its offset, the one before it in its chain, and its column.
   */
  private final long[] index;

  /** The newest change of each chain, plus one. */
  private final AtomicIntegerArray heads;

  private int count;
  private int end;

  ChangeLog(int bytesMax, int changesMax) {
    bytes = memory.allocate(bytesMax).asByteBuffer();
    index = new long[2 * changesMax];
    heads = new AtomicIntegerArray(Integer.highestOneBit(changesMax));
  }

  boolean hasRoom(int changes, int changeBytes) {
    return changes <= index.length / 2 - count && changeBytes <= bytes.capacity() - end;
  }

  boolean hasCapacity(int bytesMax, int changesMax) {
    return bytes.capacity() == bytesMax && index.length == 2 * changesMax;
  }

  /** For the appending thread. */
  int count() {
    return count;
  }

  /** Nobody may be reading. */
  void empty() {
    for (int chain = 0; chain < heads.length(); chain++) {
      heads.setPlain(chain, 0);
    }
    count = 0;
    end = 0;
  }

  void append(Column column, byte[] key, byte @Nullable [] value, boolean isPacked) {
    long prefix = Prefixes.of(key);
    int chain = chainOf(column, prefix);
    index[2 * count] = prefix;
    index[2 * count + 1] =
        (long) end << Integer.SIZE | (long) heads.getPlain(chain) << COLUMN_BITS | column.ordinal();
    bytes.putInt(end + KEY_LENGTH, isPacked ? key.length | PACKED : key.length);
    bytes.putInt(end + VALUE_LENGTH, value == null ? -1 : value.length);
    bytes.put(end + HEADER_BYTES, key);
    end += HEADER_BYTES + key.length;
    if (value != null) {
      bytes.put(end, value);
      end += value.length;
    }
    heads.setRelease(chain, ++count);
  }

  /** The newest change in the chain of this prefix, which others share; -1 if there is none. */
  int head(Column column, long prefix) {
    return heads.get(chainOf(column, prefix)) - 1;
  }

  int earlier(int change) {
    return ((int) index[2 * change + 1] >>> COLUMN_BITS) - 1;
  }

  long prefix(int change) {
    return index[2 * change];
  }

  boolean isIn(int change, Column column) {
    return (index[2 * change + 1] & ((1 << COLUMN_BITS) - 1)) == column.ordinal();
  }

  boolean isDeletion(int change) {
    return bytes.getInt(offset(change) + VALUE_LENGTH) < 0;
  }

  int size(int change) {
    return keyLength(change) + Math.max(0, bytes.getInt(offset(change) + VALUE_LENGTH));
  }

  byte[] key(int change) {
    byte[] key = new byte[keyLength(change)];
    bytes.get(offset(change) + HEADER_BYTES, key);
    return key;
  }

  boolean isPacked(int change) {
    return (bytes.getInt(offset(change) + KEY_LENGTH) & PACKED) != 0;
  }

  /** Unpacked. Packed content begins with that length. */
  int valueBytes(int change) {
    return bytes.getInt(
        offset(change) + (isPacked(change) ? HEADER_BYTES + keyLength(change) : VALUE_LENGTH));
  }

  /** As it was appended. */
  byte[] value(int change) {
    return value(change, 0, bytes.getInt(offset(change) + VALUE_LENGTH));
  }

  byte[] value(int change, int from, int length) {
    byte[] value = new byte[length];
    bytes.get(offset(change) + HEADER_BYTES + keyLength(change) + from, value);
    return value;
  }

  /** Has the processor load some changes together, for which it would else wait one by one. */
  void prefetch(int[] changes, int from, int to) {
    int sum = 0;
    for (int i = from; i < Math.min(to, changes.length); i++) {
      sum += keyLength(changes[i]);
    }
    // The compiler would drop loads whose result is not used.
    Invariants.check(sum >= 0, "keys have lengths");
  }

  /** Orders changes by key, and those of one key from the newest to the oldest. */
  int[] sorted(int[] changes) {
    if (changes.length < 2) {
      return changes;
    }
    long[] prefixes = new long[changes.length];
    long[] order = new long[changes.length];
    for (int i = 0; i < changes.length; i++) {
      prefixes[i] = prefix(changes[i]);
      order[i] = changes[i];
    }
    LongArrays.radixSort(prefixes, order);
    for (int from = 0, to; from < order.length; from = to) {
      for (to = from + 1; to < order.length && prefixes[to] == prefixes[from]; ) {
        to++;
      }
      if (to - from > 1) {
        LongArrays.quickSort(order, from, to, this::compare);
      }
    }
    Arrays.setAll(changes, i -> (int) order[i]);
    return changes;
  }

  private int compare(long left, long right) {
    int order = compareKeys((int) left, (int) right);
    return order != 0 ? order : Long.compare(right, left);
  }

  /** For changes with one prefix. */
  int compareKeys(int left, int right) {
    int leftAt = offset(left) + HEADER_BYTES;
    int rightAt = offset(right) + HEADER_BYTES;
    int common = Math.min(keyLength(left), keyLength(right));
    int at = Long.BYTES;
    for (; at + Long.BYTES <= common; at += Long.BYTES) {
      int order = Long.compareUnsigned(bytes.getLong(leftAt + at), bytes.getLong(rightAt + at));
      if (order != 0) {
        return order;
      }
    }
    for (; at < common; at++) {
      int order = Byte.compareUnsigned(bytes.get(leftAt + at), bytes.get(rightAt + at));
      if (order != 0) {
        return order;
      }
    }
    return keyLength(left) - keyLength(right);
  }

  /** Where in these sorted changes the first key at or after the target is. */
  int search(int[] sorted, byte[] target) {
    long wanted = Prefixes.of(target);
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      long prefix = prefix(sorted[middle]);
      if (prefix < wanted
          || (prefix == wanted && Arrays.compareUnsigned(key(sorted[middle]), target) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int offset(int change) {
    return (int) (index[2 * change + 1] >>> Integer.SIZE);
  }

  private int keyLength(int change) {
    return bytes.getInt(offset(change) + KEY_LENGTH) & ~PACKED;
  }

  private int chainOf(Column column, long prefix) {
    return ((int) HashCommon.murmurHash3(prefix) + column.ordinal()) & (heads.length() - 1);
  }

  @Override
  public void close() {
    memory.close();
  }
}
