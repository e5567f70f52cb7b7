package org.branchgraph.core.query.push;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.branchgraph.core.query.table.Wiring;

/** Lists the nodes that a walk has reached: rows of the table, and complements of the patch's. */
interface ReachedRows {
  /** Fills the front of the batch, and returns how much of it. That is 0 only at the end. */
  int next(int[] batch);

  static ReachedRows inOrder(int size, IntUnaryOperator rowAt) {
    return new ReachedRows() {
      private int done;

      @Override
      public int next(int[] batch) {
        int count = Math.min(batch.length, size - done);
        for (int i = 0; i < count; i++) {
          batch[i] = rowAt.applyAsInt(done + i);
        }
        done += count;
        return count;
      }
    };
  }

  /**
   * In about the table's order, in which columns are read several times faster.
   *
   * @param replacement gives what to list for each of the replaced rows
   */
  static ReachedRows sorted(
      BitSet numbers, Wiring wiring, BitSet replaced, IntUnaryOperator replacement) {
    long[] rows = wiring.rowsOf(numbers);
    long[] replacedRows = Arrays.copyOf(replaced.toLongArray(), rows.length);
    return new ReachedRows() {
      private int word;

      @Override
      public int next(int[] batch) {
        int count = 0;
        for (; word < rows.length && count + Long.SIZE <= batch.length; word++) {
          int first = word * Long.SIZE;
          for (long bits = rows[word] & ~replacedRows[word]; bits != 0; bits &= bits - 1) {
            batch[count++] = first + Long.numberOfTrailingZeros(bits);
          }
          for (long bits = rows[word] & replacedRows[word]; bits != 0; bits &= bits - 1) {
            batch[count++] = replacement.applyAsInt(first + Long.numberOfTrailingZeros(bits));
          }
        }
        return count;
      }
    };
  }
}
