package org.branchgraph.storage;

import static java.util.Arrays.compareUnsigned;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;

/** The keys from one, inclusive, to another, exclusive. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Interval(byte[] from, byte[] to) {
  /** No key begins with eight bytes of ones. */
  static final Interval ALL = new Interval(new byte[0], Longs.toByteArray(-1));

  static Interval of(KeyRange range) {
    return new Interval(range.from(), range.to());
  }

  KeyRange in(Column column) {
    return new KeyRange(column, from, to);
  }

  /** The first key after this one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  boolean isEmpty() {
    return compareUnsigned(from, to) >= 0;
  }

  boolean contains(byte[] key) {
    return compareUnsigned(from, key) <= 0 && compareUnsigned(key, to) < 0;
  }

  boolean encloses(Interval other) {
    return compareUnsigned(from, other.from) <= 0 && compareUnsigned(other.to, to) <= 0;
  }

  /** The smallest that encloses both. */
  Interval span(Interval other) {
    return new Interval(
        compareUnsigned(from, other.from) <= 0 ? from : other.from,
        compareUnsigned(to, other.to) >= 0 ? to : other.to);
  }

  boolean overlaps(Interval other) {
    return compareUnsigned(from, other.to) < 0 && compareUnsigned(other.from, to) < 0;
  }

  Interval startingAt(byte[] key) {
    return compareUnsigned(from, key) < 0 ? new Interval(key, to) : this;
  }

  Interval endingAt(byte[] key) {
    return compareUnsigned(key, to) < 0 ? new Interval(from, key) : this;
  }

  Interval within(Interval other) {
    return startingAt(other.from).endingAt(other.to);
  }
}
