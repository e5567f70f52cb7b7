package org.branchgraph.core.shard.cache;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;

/**
 * A long row, as a run of short {@link CachedRow}s. A write copies one of them, and a read of what
 * is new walks only those that have changed.
 */
public final class ChunkedRow {
  private static final int CHUNK_BYTES_MAX = 4 << 10;

  /** None is empty. */
  private final List<byte[]> chunks = new ArrayList<>();

  /** Each chunk's newest stamp again, side by side, since the chunks lie all over the heap. */
  private final LongArrayList stamps = new LongArrayList();

  private long newest;
  private int bytes;
  private int count;

  public ChunkedRow(byte[] row) {
    insert(0, row);
  }

  static boolean isWorthwhile(byte[] row) {
    return row.length > CHUNK_BYTES_MAX && CachedRow.count(row) > 1;
  }

  /** No record is above this stamp. */
  public long newest() {
    return newest;
  }

  public int bytes() {
    return bytes;
  }

  public int count() {
    return count;
  }

  /** As {@link CachedRow#page}. It also ends with the chunk that takes it to so many bytes. */
  public Page page(Span span, long since, int limit, int bytesMax) {
    List<Page> pieces = new ArrayList<>();
    int last = chunkOf(Slice.of(span.getTo()));
    int room = limit;
    int taken = 0;
    ByteString resume = ByteString.EMPTY;
    for (int i = chunkOf(Slice.of(span.getFrom())); i <= last && i < chunks.size(); i++) {
      if (stamps.getLong(i) > since) {
        Page piece = CachedRow.page(chunks.get(i), span, since, room);
        pieces.add(piece);
        taken += piece.bytes();
        room = taken > 0 && taken >= bytesMax ? 0 : room - piece.getCount();
        resume = piece.getResume();
        if (!resume.isEmpty()) {
          break;
        }
      }
    }
    if (pieces.size() <= 1) {
      return pieces.isEmpty() ? Pages.EMPTY : pieces.getFirst();
    }
    PageWriter page = new PageWriter(taken);
    pieces.forEach(page::addAll);
    return page.build(resume);
  }

  /** As {@link CachedRow#with}. */
  public void put(byte[] key, byte[] value) {
    int index = chunkOf(CachedRow.keyOf(key));
    replace(index, CachedRow.with(chunk(index), key, value));
  }

  /** Removes exactly this stored version, and says whether it was here. */
  public boolean remove(byte[] key) {
    int index = chunkOf(CachedRow.keyOf(key));
    if (!CachedRow.has(chunk(index), key)) {
      return false;
    }
    replace(index, CachedRow.without(chunk(index), key));
    return true;
  }

  private byte[] chunk(int index) {
    return chunks.isEmpty() ? CachedRow.EMPTY : chunks.get(index);
  }

  /** The last chunk that starts at or before the key, or else the first. */
  private int chunkOf(Slice key) {
    int low = 0;
    for (int high = chunks.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (CachedRow.records(chunks.get(middle)).compareTo(key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void replace(int index, byte[] row) {
    if (chunks.isEmpty()) {
      insert(0, row);
      return;
    }
    tally(chunks.get(index), -1);
    if (CachedRow.count(row) == 0 || isWorthwhile(row)) {
      chunks.remove(index);
      stamps.removeLong(index);
      insert(index, row);
    } else {
      chunks.set(index, row);
      stamps.set(index, CachedRow.newest(row));
      tally(row, 1);
    }
  }

  /** Cuts the row into chunks that are about half full. */
  private void insert(int at, byte[] row) {
    int index = at;
    for (PageCursor record = CachedRow.records(row); record.valid(); index++) {
      PageWriter records = new PageWriter();
      int left = row.length - record.offset();
      int wanted = left / Math.max(1, left / (CHUNK_BYTES_MAX / 2 - CachedRow.EMPTY.length));
      for (; record.valid() && records.bytes() < wanted; record.next()) {
        records.add(record);
      }
      byte[] chunk = CachedRow.of(records.build());
      chunks.add(index, chunk);
      stamps.add(index, CachedRow.newest(chunk));
      tally(chunk, 1);
    }
  }

  private void tally(byte[] chunk, int sign) {
    bytes += sign * chunk.length;
    count += sign * CachedRow.count(chunk);
    newest = Math.max(newest, CachedRow.newest(chunk));
  }
}
