package org.branchgraph.storage;

import static org.branchgraph.storage.BatchEncoder.TAG_AND_FAMILY_BYTES;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.LengthPrefix;
import org.jspecify.annotations.Nullable;

/**
 * Encoded changes in the order of their arrival, chained by the first eight bytes of their keys.
 * One thread at a time appends, and any may read those below {@link #size()}.
 */
final class Arena {
  private static final int BYTES_PER_CHANGE = 64;

  private final BatchEncoder encoder;
  private final byte[] bytes;
  private final int[] offsets;
  private final long[] prefixes;

  /** For each change, the one before it in its chain. */
  private final int[] earlier;

  /** The newest change of each chain, plus one. The last chain has the cleared ranges. */
  private final AtomicIntegerArray newest;

  private final int chains;
  private volatile int size;

  /** The arena that the changes go on in. Once there is one, this one is complete. */
  volatile @Nullable Arena next;

  Arena(BatchEncoder encoder, int capacityBytes) {
    this.encoder = encoder;
    int changes = changesIn(capacityBytes);
    bytes = new byte[capacityBytes];
    offsets = new int[changes + 1];
    prefixes = new long[changes];
    earlier = new int[changes];
    chains = Integer.highestOneBit(changes / 2);
    newest = new AtomicIntegerArray(chains + 1);
  }

  static int changesIn(int capacityBytes) {
    return capacityBytes / BYTES_PER_CHANGE;
  }

  int size() {
    return size;
  }

  /** Nobody may be reading. */
  void clear() {
    for (int chain = 0; chain <= chains; chain++) {
      newest.setPlain(chain, 0);
    }
    next = null;
    size = 0;
  }

  boolean hasRoom(int changes, int changeBytes) {
    return changes <= prefixes.length - size && changeBytes <= bytes.length - offsets[size];
  }

  /** Readers see the batch whole, or not at all. */
  void append(Batch batch) {
    int index = size;
    for (Batch.Change change : batch.changes()) {
      offsets[index + 1] = encoder.write(change, bytes, offsets[index]);
      prefixes[index] = prefix(bytes, keyStart(index), keyEnd(index));
      int chain = change instanceof Batch.Clear ? chains : chainOf(prefixes[index]);
      earlier[index] = newest.getPlain(chain) - 1;
      newest.setRelease(chain, ++index);
    }
    size = index;
  }

  /** Tells the overlay of this arena's changes to its range, from one index to below another. */
  void find(Overlay overlay, int from, int to) {
    KeyRange range = overlay.range();
    byte family = encoder.family(range.column());
    for (int i = newest.get(chains) - 1; i >= from && overlay.spend(); i = earlier[i]) {
      if (i < to && bytes[offsets[i] + 1] == family && overlaps(i, range)) {
        overlay.giveUp();
      }
    }
    long first = prefix(range.from(), 0, range.from().length);
    long last = prefix(range.to(), 0, range.to().length);
    if (first == last || (last == first + 1 && range.to().length <= Long.BYTES)) {
      overlay.noteSinglePosition();
      for (int i = newest.get(chainOf(first)) - 1; i >= from; i = earlier[i]) {
        // Sharing a chain with a busy prefix is no reason to give up, and have a lane drain it all.
        if (i < to && prefixes[i] == first && !offer(i, family, overlay)) {
          return;
        }
      }
      return;
    }
    for (int i = to - 1; i >= from; i--) {
      if (prefixes[i] >= first && prefixes[i] <= last && !offer(i, family, overlay)) {
        return;
      }
    }
  }

  /** Returns whether the overlay takes more. */
  private boolean offer(int index, byte family, Overlay overlay) {
    if (bytes[offsets[index] + 1] == family
        && !isClear(index)
        && compareKey(index, overlay.range().from()) >= 0
        && compareKey(index, overlay.range().to()) < 0) {
      overlay.addOlder(field(keyField(index)), isPut(index) ? field(keyEnd(index)) : null);
    }
    return overlay.spend();
  }

  /**
   * The changes from one index to below another as one batch with the same effect, in key order
   * between the cleared ranges, and with only the last change of each key.
   */
  byte[] sorted(int from, int to) {
    long[] keys = Arrays.copyOfRange(prefixes, from, to);
    long[] order = new long[to - from];
    Arrays.setAll(order, i -> from + i);
    int end = order.length;
    for (int clear = newest.get(chains) - 1; clear >= from; clear = earlier[clear]) {
      if (clear < to) {
        sort(keys, order, clear - from + 1, end);
        end = clear - from;
      }
    }
    sort(keys, order, 0, end);
    int count = 0;
    int total = offsets[to] - offsets[from];
    for (int i = 0; i < order.length; i++) {
      int index = (int) order[i];
      if (i + 1 < order.length && keys[i] == keys[i + 1] && isReplaced(index, (int) order[i + 1])) {
        total -= offsets[index + 1] - offsets[index];
      } else {
        order[count++] = index;
      }
    }
    byte[] batch = BatchEncoder.start(count, total);
    for (int i = 0, at = BatchEncoder.HEADER_BYTES; i < count; i++) {
      int start = offsets[(int) order[i]];
      int length = offsets[(int) order[i] + 1] - start;
      System.arraycopy(bytes, start, batch, at, length);
      at += length;
    }
    return batch;
  }

  private void sort(long[] keys, long[] order, int from, int to) {
    LongArrays.radixSort(keys, order, from, to);
    for (int start = from, end; start < to; start = end) {
      for (end = start + 1; end < to && keys[end] == keys[start]; ) {
        end++;
      }
      if (end - start > 1) {
        LongArrays.quickSort(order, start, end, this::compareChanges);
      }
    }
  }

  private int compareChanges(long left, long right) {
    int order = compareKeys((int) left, (int) right);
    return order != 0 ? order : Long.compare(left, right);
  }

  private boolean isReplaced(int index, int later) {
    return !isClear(index) && !isClear(later) && compareKeys(index, later) == 0;
  }

  private int compareKeys(int left, int right) {
    int order = bytes[offsets[left] + 1] - bytes[offsets[right] + 1];
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            bytes, keyStart(left), keyEnd(left), bytes, keyStart(right), keyEnd(right));
  }

  private int compareKey(int index, byte[] key) {
    return Arrays.compareUnsigned(bytes, keyStart(index), keyEnd(index), key, 0, key.length);
  }

  private boolean overlaps(int clear, KeyRange range) {
    return compareKey(clear, range.to()) < 0
        && Arrays.compareUnsigned(range.from(), field(keyEnd(clear))) < 0;
  }

  private boolean isPut(int index) {
    return bytes[offsets[index]] == BatchEncoder.PUT;
  }

  private boolean isClear(int index) {
    return bytes[offsets[index]] == BatchEncoder.DELETE_RANGE;
  }

  private int keyField(int index) {
    return offsets[index] + TAG_AND_FAMILY_BYTES;
  }

  private int keyStart(int index) {
    return LengthPrefix.start(bytes, keyField(index));
  }

  private int keyEnd(int index) {
    return LengthPrefix.end(bytes, keyField(index));
  }

  private byte[] field(int at) {
    return Arrays.copyOfRange(bytes, LengthPrefix.start(bytes, at), LengthPrefix.end(bytes, at));
  }

  private int chainOf(long prefix) {
    return (int) HashCommon.mix(prefix) & (chains - 1);
  }

  /** A key's first eight bytes, as a number with the same order. */
  private static long prefix(byte[] array, int from, int to) {
    long prefix = 0;
    for (int at = from; at < from + Long.BYTES; at++) {
      prefix = prefix << Byte.SIZE | (at < to ? array[at] & 0xff : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }
}
