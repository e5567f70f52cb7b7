package org.branchgraph.core.graph;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Walks the records of a page. They are packed into one array, so that a read passes from cache to
 * client without an object for each.
 *
 * <pre>
 * record = key length(2) value length(4) stamp(8) key value [content length(4) content]
 * </pre>
 *
 * A tombstone's value length is -1. The key length's top bit says that content follows.
 */
public final class PageCursor {
  static final int HEADER_BYTES = 14;
  static final int VALUE_LENGTH_OFFSET = 2;
  static final int STAMP_OFFSET = 6;
  static final int TOMBSTONE = -1;
  static final int HAS_CONTENT = 0x8000;

  final byte[] array;
  final int end;
  int at;
  int keyEnd;
  int valueEnd;
  int recordEnd;
  private boolean live;

  public PageCursor(byte[] array, int from, int to) {
    this.array = array;
    end = to;
    recordEnd = from;
    next();
  }

  public static PageCursor of(Page page) {
    Slice records = Slice.of(page.getRecords());
    return new PageCursor(records.array, records.from, records.to);
  }

  public boolean valid() {
    return at < end;
  }

  public void next() {
    at = recordEnd;
    if (at < end) {
      int keyLength = (short) Slice.SHORT.get(array, at);
      int valueLength = (int) Slice.INT.get(array, at + VALUE_LENGTH_OFFSET);
      live = valueLength != TOMBSTONE;
      keyEnd = at + HEADER_BYTES + (keyLength & (HAS_CONTENT - 1));
      valueEnd = keyEnd + Math.max(0, valueLength);
      recordEnd =
          (keyLength & HAS_CONTENT) == 0
              ? valueEnd
              : valueEnd + Integer.BYTES + (int) Slice.INT.get(array, valueEnd);
    }
  }

  /** Moves on to the first record at or after the key, and returns how many it passed. */
  public int seek(Slice key) {
    int passed = 0;
    for (; valid() && compareTo(key) < 0; next()) {
      passed++;
    }
    return passed;
  }

  /** Where the record starts in the array; past the last one, where they end. */
  public int offset() {
    return at;
  }

  public long stamp() {
    return (long) Slice.LONG.get(array, at + STAMP_OFFSET);
  }

  /** False in a tombstone. */
  public boolean isLive() {
    return live;
  }

  public Part part() {
    return Part.of(array[partOffset()]);
  }

  /** Shares the page's bytes, as do the value and the content. */
  public ByteString key() {
    return unsafeWrap(array, keyStart(), keyEnd - keyStart());
  }

  public ByteString value() {
    return unsafeWrap(array, keyEnd, valueEnd - keyEnd);
  }

  public ByteString content() {
    int from = Math.min(valueEnd + Integer.BYTES, recordEnd);
    return unsafeWrap(array, from, recordEnd - from);
  }

  /** The id at the other end of a link. */
  public ByteString farEnd() {
    int text = textEnd(partOffset() + 1);
    return unsafeWrap(array, text + Short.BYTES, textLength(text));
  }

  public Version version() {
    Version.Builder version = Version.newBuilder().setKey(key()).setStamp(stamp());
    if (recordEnd > valueEnd) {
      version.setContent(content());
    }
    return (live ? version.setValue(value()) : version).build();
  }

  /** The order of this record's key and another key. */
  public int compareTo(Slice key) {
    return Arrays.compareUnsigned(array, keyStart(), keyEnd, key.array, key.from, key.to);
  }

  int compareTo(PageCursor other) {
    return Arrays.compareUnsigned(
        array, keyStart(), keyEnd, other.array, other.keyStart(), other.keyEnd);
  }

  int keyStart() {
    return at + HEADER_BYTES;
  }

  /** Where the entity's id starts, with its length. */
  int idOffset() {
    return keyStart() + Keys.HASH_BYTES;
  }

  int partOffset() {
    return textEnd(idOffset());
  }

  int textLength(int text) {
    return (short) Slice.SHORT.get(array, text);
  }

  int textEnd(int text) {
    return text + Short.BYTES + textLength(text);
  }
}
