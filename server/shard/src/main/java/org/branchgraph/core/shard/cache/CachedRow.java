package org.branchgraph.core.shard.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.shard.StoredValues;

/**
 * The newest version of each of some records, in key order in one array that never changes, so that
 * millions of rows cost the garbage collector little. The records are packed as in a page, so most
 * reads share the array instead of copying it.
 *
 * <pre>
 * row = newest stamp(8) count(4) offset of the last record(4) record*
 * </pre>
 */
public final class CachedRow {
  private static final int COUNT_OFFSET = 8;
  private static final int LAST_OFFSET = 12;
  private static final int HEADER_BYTES = 16;

  static final byte[] EMPTY = new byte[HEADER_BYTES];

  private CachedRow() {}

  public static byte[] of(Page page) {
    if (page.getCount() == 0) {
      return EMPTY;
    }
    byte[] row = new byte[HEADER_BYTES + page.bytes()];
    page.getRecords().copyTo(row, HEADER_BYTES);
    int last = 0;
    for (PageCursor record = records(row); record.valid(); record.next()) {
      last = record.offset();
    }
    return withHeader(row, Pages.newest(page), page.getCount(), last);
  }

  static long newest(byte[] row) {
    return (long) Slice.LONG.get(row, 0);
  }

  /** The row's records in the span and above the stamp, up to the limit. */
  static Page page(byte[] row, Span span, long since, int limit) {
    if (newest(row) <= since) {
      return Pages.EMPTY;
    }
    Page all = page(row, span);
    return Pages.cut(since == 0 ? all : Pages.retain(all, record -> record.stamp() > since), limit);
  }

  private static Page page(byte[] row, Span span) {
    PageCursor first = records(row);
    if (!first.valid()) {
      return Pages.EMPTY;
    } else if (first.compareTo(Slice.of(span.getFrom())) >= 0
        && new PageCursor(row, last(row), row.length).compareTo(Slice.of(span.getTo())) < 0) {
      return Pages.of(row, HEADER_BYTES, row.length, count(row), ByteString.EMPTY);
    }
    return Pages.within(first, span, ByteString.EMPTY);
  }

  /** The row with this stored version, unless it has a newer one of the record. */
  static byte[] with(byte[] row, byte[] key, byte[] value) {
    PageCursor record = records(row);
    boolean replaces = seek(record, key);
    if (replaces && record.stamp() > Keys.stamp(key)) {
      return row;
    }
    int start = record.offset();
    if (replaces) {
      record.next();
    }
    int rest = row.length - record.offset();
    byte[] edited = new byte[start + StoredValues.packedBytes(key, value) + rest];
    System.arraycopy(row, 0, edited, 0, start);
    int end = PageWriter.pack(edited, start, key, value, StoredValues.VALUE_OFFSET);
    System.arraycopy(row, record.offset(), edited, end, rest);
    return withHeader(
        edited,
        Math.max(newest(row), Keys.stamp(key)),
        count(row) + (replaces ? 0 : 1),
        rest == 0 ? start : last(row) + edited.length - row.length);
  }

  /** The row without this stored version's record. */
  static byte[] without(byte[] row, byte[] key) {
    Slice gone = keyOf(key);
    Page all = Pages.of(row, HEADER_BYTES, row.length, count(row), ByteString.EMPTY);
    return of(Pages.retain(all, record -> record.compareTo(gone) != 0));
  }

  /** Whether the row has exactly this stored version. */
  static boolean has(byte[] row, byte[] key) {
    PageCursor record = records(row);
    return seek(record, key) && record.stamp() == Keys.stamp(key);
  }

  /** Moves to where the stored version's record belongs, and says whether it is there. */
  private static boolean seek(PageCursor record, byte[] stored) {
    Slice key = keyOf(stored);
    record.seek(key);
    return record.valid() && record.compareTo(key) == 0;
  }

  /** The key of the stored version's record. */
  static Slice keyOf(byte[] stored) {
    int length = stored.length - Keys.LAYER_BYTES - Keys.STAMP_BYTES;
    return Slice.of(UnsafeByteOperations.unsafeWrap(stored, Keys.LAYER_BYTES, length));
  }

  static PageCursor records(byte[] row) {
    return new PageCursor(row, HEADER_BYTES, row.length);
  }

  static int count(byte[] row) {
    return (int) Slice.INT.get(row, COUNT_OFFSET);
  }

  private static int last(byte[] row) {
    return (int) Slice.INT.get(row, LAST_OFFSET);
  }

  private static byte[] withHeader(byte[] row, long newest, int count, int last) {
    Slice.LONG.set(row, 0, newest);
    Slice.INT.set(row, COUNT_OFFSET, count);
    Slice.INT.set(row, LAST_OFFSET, last);
    return row;
  }
}
