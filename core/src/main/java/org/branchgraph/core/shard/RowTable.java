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
 *
 * <p>A row is a {@link Row}'s array or a {@link ChunkedRow}. A common type would cost each of the
 * millions of short ones a second object.
 */
final class RowTable {
  private static final int SLOT_BYTES = 32;

  private final IntConsumer growth;
  private Int2ObjectMap<Object> young = new Int2ObjectOpenHashMap<>(4);
  private long youngBytes;

  /** Never changed, so that a worker can read it. */
  private Int2ObjectMap<Object> old = Int2ObjectMaps.emptyMap();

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
  @Nullable Object get(int hash) {
    Object row = young.get(hash);
    if (row == null && (row = old.get(hash)) != null) {
      put(hash, row);
    }
    return row;
  }

  void put(int hash, Object row) {
    Object former = young.put(hash, row);
    grew(bytesOf(row) + (former == null ? SLOT_BYTES : -bytesOf(former)));
  }

  /** To be told when a row that was just got has changed in place. */
  void grew(int bytes) {
    youngBytes += bytes;
    growth.accept(bytes);
  }

  private static int bytesOf(Object row) {
    return row instanceof byte[] packed ? packed.length : ((ChunkedRow) row).bytes();
  }

  boolean wasDropped(int hash) {
    return Arrays.binarySearch(dropped, hash) >= 0;
  }

  /**
   * Ages the table in two steps: the supplier may run on a worker, and its result then on the lane.
   * One ageing must end before the next begins.
   */
  Supplier<Runnable> age() {
    Int2ObjectMap<Object> leaving = old;
    int[] earlier = dropped;
    int expected = young.size();
    return () -> {
      int[] all = withHashesOf(leaving, earlier);
      Int2ObjectMap<Object> next = new Int2ObjectOpenHashMap<>(expected);
      return () -> {
        dropped = all;
        old = young;
        young = next;
        youngBytes = 0;
      };
    };
  }

  private static int[] withHashesOf(Int2ObjectMap<Object> rows, int[] earlier) {
    IntArrayList hashes = new IntArrayList(earlier);
    for (Int2ObjectMap.Entry<Object> row : Int2ObjectMaps.fastIterable(rows)) {
      boolean empty = row.getValue() instanceof byte[] packed && packed.length == Row.EMPTY.length;
      if (!empty && Arrays.binarySearch(earlier, row.getIntKey()) < 0) {
        hashes.add(row.getIntKey());
      }
    }
    int[] all = hashes.toIntArray();
    Arrays.sort(all);
    return all;
  }
}
