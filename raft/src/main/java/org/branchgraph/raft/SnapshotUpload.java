package org.branchgraph.raft;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.raft.format.Chunk;

/**
 * Reads a member's live state, a chunk at a time, for another to install. The state is newer than
 * the library's snapshot mark; the receiver skips the entries in between.
 */
final class SnapshotUpload {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 16;

  private record Scan(Column column, Cursor cursor) {}

  private final GroupMember member;
  private final Queue<Scan> scans = new ArrayDeque<>();
  private volatile boolean begun;
  private boolean closed;

  SnapshotUpload(GroupMember member) {
    this.member = member;
  }

  /** The library also offers snapshots to the dead, who never ask for a chunk. */
  boolean hasBegun() {
    return begun;
  }

  /** Slow. */
  synchronized Chunk next() {
    if (closed) {
      throw new CancellationException();
    }
    if (!begun) {
      begun = true;
      return member.machine().ask(this::begin).join();
    }
    Chunk.Builder chunk = Chunk.newBuilder();
    Scan scan = scans.peek();
    if (scan != null && !fill(chunk, scan)) {
      scans.remove().cursor().close();
    }
    return chunk.setLast(scans.isEmpty()).build();
  }

  /** Slow. */
  synchronized void close() {
    closed = true;
    scans.forEach(scan -> scan.cursor().close());
    scans.clear();
  }

  /** Only the lane writes to these ranges, so cursors opened in one of its turns agree. */
  private Chunk begin(StateMachine machine) {
    List<KeyRange> ranges = machine.ranges();
    for (KeyRange range : ranges) {
      scans.add(new Scan(range.column(), member.host().store().scanOnce(range)));
    }
    return Chunk.newBuilder()
        .addAllRanges(Ranges.encode(ranges))
        .setAppliedIndex(machine.appliedIndex())
        .build();
  }

  /** Returns whether the scan has more. */
  private boolean fill(Chunk.Builder chunk, Scan scan) {
    Cursor cursor = scan.cursor();
    int bytes = 0;
    for (; cursor.valid() && bytes < CHUNK_BYTES; cursor.next()) {
      byte[] key = cursor.key();
      byte[] value = cursor.value();
      chunk.addKeys(UnsafeByteOperations.unsafeWrap(key));
      chunk.addValues(UnsafeByteOperations.unsafeWrap(value));
      bytes += ROW_OVERHEAD_BYTES + key.length + value.length;
    }
    chunk.setColumn(scan.column().name());
    member.host().transfers().throttle(bytes);
    return cursor.valid();
  }
}
