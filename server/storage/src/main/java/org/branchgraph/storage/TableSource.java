package org.branchgraph.storage;

import static java.util.Arrays.compareUnsigned;

import org.jspecify.annotations.Nullable;

/** A {@link SortedTable}'s keys below a bound. It is nowhere until its first seek. */
final class TableSource extends SortedSource {
  private final SortedTable table;
  private final BlockReader reader;
  private final byte[] end;
  private final long lastPrefix;
  private final boolean mayWait;

  TableSource(SortedTable table, byte[] end, boolean mayWait) {
    this.table = table;
    this.end = end;
    this.mayWait = mayWait;
    reader = new BlockReader(table, mayWait);
    lastPrefix = Prefixes.below(end);
  }

  @Override
  boolean isDeletion() {
    return reader.isDeletion();
  }

  @Override
  byte[] value() {
    return reader.value();
  }

  @Override
  int valueBytes() {
    return reader.valueBytes();
  }

  @Override
  void next() {
    byte[] found = reader.next();
    arrive(found == null ? enter(reader.block() + 1) : found);
  }

  @Override
  void seek(byte[] target) {
    long wanted = Prefixes.of(target);
    byte[] found = null;
    if (key != null
        && compareUnsigned(key, target) < 0
        && wanted <= table.lastPrefix(reader.block(), mayWait)) {
      found = skip(reader.next(), target);
    }
    if (found == null) {
      int block = blockOf(target, wanted);
      found = skip(enter(block), target);
      if (found == null && reader.block() == block) {
        found = enter(block + 1);
      }
    }
    arrive(found);
  }

  /** Within the block. */
  private byte @Nullable [] skip(byte @Nullable [] current, byte[] target) {
    byte[] found = current;
    while (found != null && compareUnsigned(found, target) < 0) {
      found = reader.next();
    }
    return found;
  }

  /** The first key at or after the target is in this block, or is the first of the next. */
  private int blockOf(byte[] target, long wanted) {
    int low = table.blockReaching(wanted, mayWait);
    if (target.length <= Long.BYTES
        || low + 1 >= table.blocks
        || table.firstPrefix(low + 1, mayWait) > wanted) {
      return low;
    }
    // The index cannot tell the blocks of one position apart.
    for (int high = Math.min(table.blocks - 1, table.blockReaching(wanted + 1, mayWait));
        low < high; ) {
      int middle = (low + high + 1) >>> 1;
      byte[] first = enter(middle);
      if (first != null && compareUnsigned(first, target) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The block's first key; null, without reading it, if it lies beyond the bound. */
  private byte @Nullable [] enter(int block) {
    if (block >= table.blocks || table.firstPrefix(block, mayWait) > lastPrefix) {
      return null;
    }
    reader.load(block);
    return reader.next();
  }

  private void arrive(byte @Nullable [] found) {
    arriveAt(found);
    if (found != null && prefix >= lastPrefix && compareUnsigned(found, end) >= 0) {
      arriveAt(null);
    }
  }
}
