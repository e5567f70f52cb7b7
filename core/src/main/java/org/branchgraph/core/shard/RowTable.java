package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows by their hashes, in two generations. What was not used for a whole generation is dropped at
 * once, so the lane never walks the table, and only its hash is kept: most reads of a fork are of
 * entities that it has no record of, and that must stay known however long it is written to.
 */
final class RowTable {
  private static final int SLOT_BYTES = 32;

  private final IntConsumer growth;
  private Int2ObjectMap<byte[]> young = new Int2ObjectOpenHashMap<>(4);
  private long youngBytes;

  /** Never changed, so that a worker can read it. */
  private Int2ObjectMap<byte[]> old = Int2ObjectMaps.emptyMap();

  /** Sorted. */
  private int[] dropped = {};

  /**
   * @param growth told by how many bytes each row changes the young generation
   */
  RowTable(IntConsumer growth) {
    this.growth = growth;
  }

  long youngBytes() {
    return youngBytes;
  }

  long droppedBytes() {
    return (long) Integer.BYTES * dropped.length;
  }

  /** Counts as a use. */
  byte @Nullable [] get(int hash) {
    byte[] row = young.get(hash);
    if (row == null && (row = old.get(hash)) != null) {
      put(hash, row);
    }
    return row;
  }

  void put(int hash, byte[] row) {
    byte[] former = young.put(hash, row);
    int more = row.length + (former == null ? SLOT_BYTES : -former.length);
    youngBytes += more;
    growth.accept(more);
  }

  boolean wasDropped(int hash) {
    return Arrays.binarySearch(dropped, hash) >= 0;
  }

  /**
   * Ages the table in two steps: the supplier may run on a worker, and its result then on the lane.
   * One ageing must end before the next begins.
   */
  Supplier<Runnable> age() {
    Int2ObjectMap<byte[]> leaving = old;
    int[] earlier = dropped;
    int expected = young.size();
    return () -> {
      int[] all = withHashesOf(leaving, earlier);
      Int2ObjectMap<byte[]> next = new Int2ObjectOpenHashMap<>(expected);
      return () -> {
        dropped = all;
        old = young;
        young = next;
        youngBytes = 0;
      };
    };
  }

  private static int[] withHashesOf(Int2ObjectMap<byte[]> rows, int[] earlier) {
    IntArrayList hashes = new IntArrayList(earlier);
    for (Int2ObjectMap.Entry<byte[]> row : Int2ObjectMaps.fastIterable(rows)) {
      if (row.getValue().length != Row.EMPTY.length
          && Arrays.binarySearch(earlier, row.getIntKey()) < 0) {
        hashes.add(row.getIntKey());
      }
    }
    int[] all = hashes.toIntArray();
    Arrays.sort(all);
    return all;
  }
}
