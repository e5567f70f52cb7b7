package org.branchgraph.raft;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a proposal into Raft entries, and puts it together again. A fragment is {@code total(4)
 * offset(4) bytes}. A first fragment discards what a fallen leader left unfinished.
 */
final class Fragments {
  /** A message can hold two, and should stay under half of the collector's smallest region. */
  static final int BYTES_MAX = 240 << 10;

  private static final int HEADER_BYTES = 8;

  private volatile @Nullable ByteBuffer unfinished;

  static void cut(byte[] entry, Consumer<ByteBuffer> fragments) {
    int offset = 0;
    do {
      int length = Math.min(BYTES_MAX, entry.length - offset);
      ByteBuffer fragment = ByteBuffer.allocate(HEADER_BYTES + length);
      fragments.accept(
          fragment.putInt(entry.length).putInt(offset).put(entry, offset, length).flip());
      offset += length;
    } while (offset < entry.length);
  }

  /** Returns the proposal that this fragment completes, if it does. */
  byte @Nullable [] add(ByteBuffer fragment) {
    ByteBuffer in = fragment.duplicate();
    int total = in.getInt();
    int offset = in.getInt();
    ByteBuffer whole =
        offset == 0
            ? ByteBuffer.allocate(total)
            : Invariants.present(unfinished, "a first fragment");
    Invariants.check(whole.position() == offset, "fragments without gaps");
    whole.put(in);
    unfinished = whole.hasRemaining() ? whole : null;
    return whole.hasRemaining() ? null : whole.array();
  }

  boolean midEntry() {
    return unfinished != null;
  }

  void clear() {
    unfinished = null;
  }
}
