package org.branchgraph.core.shard.read;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.branchgraph.core.store.Cursor;

/** Shows only the stored versions at some positions, and leaps over the others. */
final class PositionsCursor implements Cursor {
  private final Cursor all;
  private final long[] sorted;
  private boolean pastLast;

  PositionsCursor(Cursor all, long[] sorted) {
    this.all = all;
    this.sorted = sorted;
    settle();
  }

  private void settle() {
    while (valid()) {
      int found = Arrays.binarySearch(sorted, Longs.fromByteArray(all.key()));
      if (found >= 0) {
        return;
      }
      pastLast = ~found == sorted.length;
      if (!pastLast) {
        all.seek(Longs.toByteArray(sorted[~found]));
      }
    }
  }

  @Override
  public boolean valid() {
    return !pastLast && all.valid();
  }

  @Override
  public byte[] key() {
    return all.key();
  }

  @Override
  public byte[] value() {
    return all.value();
  }

  @Override
  public int valueBytes() {
    return all.valueBytes();
  }

  @Override
  public void next() {
    all.next();
    settle();
  }

  @Override
  public void seek(byte[] key) {
    pastLast = false;
    all.seek(key);
    settle();
  }

  @Override
  public void close() {
    all.close();
  }
}
