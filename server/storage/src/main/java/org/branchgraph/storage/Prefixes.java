package org.branchgraph.storage;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;

/** A key's first eight bytes as a number with the same order. For a record it is the position. */
final class Prefixes {
  private Prefixes() {}

  static long of(byte[] key) {
    return Longs.fromByteArray(key.length < Long.BYTES ? Arrays.copyOf(key, Long.BYTES) : key)
        ^ Long.MIN_VALUE;
  }

  /** The highest that a key of eight bytes or more can have if it lies below this bound. */
  static long below(byte[] bound) {
    long prefix = of(bound);
    return bound.length <= Long.BYTES && prefix > Long.MIN_VALUE ? prefix - 1 : prefix;
  }

  /** Whether all keys of the range have the prefix of its start. */
  static boolean isSingle(KeyRange range) {
    long first = of(range.from());
    return first == (range.column() == Column.GRAPH ? below(range.to()) : of(range.to()));
  }
}
