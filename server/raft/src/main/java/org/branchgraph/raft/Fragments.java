package org.branchgraph.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.consensus.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a proposal into Raft entries, and puts it together again. A fragment is {@code total(4)
 * offset(4) bytes}. What a fallen leader left unfinished is discarded.
 */
final class Fragments {
  /** A message can hold two, and should stay under half of the collector's smallest region. */
  static final int BYTES_MAX = 240 << 10;

  private static final int HEADER_BYTES = 8;

  private @Nullable ByteBuffer unfinished;
  private long term;

  /** Each is made when it is asked for. */
  static Iterator<ByteString> cut(byte[] proposal) {
    if (proposal.length <= BYTES_MAX) {
      return List.of(fragment(proposal, 0)).iterator();
    }
    return IntStream.range(0, Math.ceilDiv(proposal.length, BYTES_MAX))
        .mapToObj(number -> fragment(proposal, number * BYTES_MAX))
        .iterator();
  }

  private static ByteString fragment(byte[] proposal, int offset) {
    int length = Math.min(BYTES_MAX, proposal.length - offset);
    ByteBuffer fragment = ByteBuffer.allocate(HEADER_BYTES + length);
    fragment.putInt(proposal.length).putInt(offset).put(proposal, offset, length);
    return UnsafeByteOperations.unsafeWrap(fragment.array());
  }

  /** Returns the proposal that this entry completes, if it does. Most need no copy. */
  @Nullable ByteString add(LogEntry entry) {
    if (entry.getTerm() != term) {
      term = entry.getTerm();
      unfinished = null;
    }
    if (entry.getData().isEmpty()) {
      return null;
    }
    ByteBuffer in = entry.getData().asReadOnlyByteBuffer();
    int total = in.getInt();
    int filled = unfinished == null ? 0 : unfinished.position();
    Invariants.check(filled == in.getInt(), "fragments without gaps");
    if (in.remaining() == total) {
      return entry.getData().substring(HEADER_BYTES);
    }
    ByteBuffer whole = unfinished == null ? ByteBuffer.allocate(total) : unfinished;
    whole.put(in);
    unfinished = whole.hasRemaining() ? whole : null;
    return whole.hasRemaining() ? null : UnsafeByteOperations.unsafeWrap(whole.array());
  }

  boolean isMidway() {
    return unfinished != null;
  }
}
