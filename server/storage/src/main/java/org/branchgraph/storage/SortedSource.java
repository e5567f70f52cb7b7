package org.branchgraph.storage;

import org.branchgraph.core.store.PackedContent;
import org.jspecify.annotations.Nullable;

/** Walks through the last change of each key in some range, in key order, deletions included. */
abstract class SortedSource implements AutoCloseable {
  /** The sequence number of all that has left the write buffer. */
  static final long STORED = -1;

  /** Null at the end. */
  byte @Nullable [] key;

  long prefix;

  abstract boolean isDeletion();

  abstract byte[] value();

  int valueBytes() {
    return value().length;
  }

  byte[] packedValue() {
    return PackedContent.pack(value());
  }

  /** Reads the value against its checksums, unless coming to its key has done that. */
  void verifyValue() {}

  abstract void next();

  /** Moves, in either direction, to the first key at or after this one. */
  abstract void seek(byte[] target);

  /** Later changes have higher ones. */
  long sequence() {
    return STORED;
  }

  @Override
  public void close() {}

  final void arriveAt(byte @Nullable [] found) {
    key = found;
    prefix = found == null ? Long.MAX_VALUE : Prefixes.of(found);
  }
}
