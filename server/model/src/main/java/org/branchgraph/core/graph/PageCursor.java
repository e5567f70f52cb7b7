package org.branchgraph.core.graph;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.branchgraph.core.store.Scratch;

/**
 * Walks the records of a page. They are packed into one array, so that a read passes from cache to
 * client without an object for each.
 *
 * <pre>
 * record = key length(2) value length(4) stamp(8) key value [content length(4) content]
 * </pre>
 *
 * A tombstone has its {@link Remains}, if any, in place of the value, and the complement of their
 * length. The key length's top bit says that content follows.
 */
public final class PageCursor {
  static final int HEADER_BYTES = 14;
  static final int VALUE_LENGTH_OFFSET = 2;
  static final int STAMP_OFFSET = 6;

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
    return new PageCursor(page.array, page.from, page.to);
  }

  public static PageCursor of(ByteString packed) {
    Slice records = Slice.of(packed);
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
      live = valueLength >= 0;
      keyEnd = at + HEADER_BYTES + (keyLength & (HAS_CONTENT - 1));
      valueEnd = keyEnd + (live ? valueLength : ~valueLength);
      recordEnd =
          (keyLength & HAS_CONTENT) == 0
              ? valueEnd
              : valueEnd + Integer.BYTES + (int) Slice.INT.get(array, valueEnd);
    }
  }

  /** Moves on to the first record at or after the key, and returns how many it passed. */
  public int seek(Slice key) {
    return seek(key.array, key.from, key.to);
  }

  int seek(byte[] key, int from, int to) {
    int passed = 0;
    for (;
        valid() && Arrays.compareUnsigned(array, keyStart(), keyEnd, key, from, to) < 0;
        next()) {
      passed++;
    }
    return passed;
  }

  /** Where the record starts in the array; past the last one, where they end. */
  public int offset() {
    return at;
  }

  /** The so many records from that {@link #offset} up to this one. They share the array. */
  public Page passedSince(int offset, int count) {
    return Pages.of(array, offset, at, count, ByteString.EMPTY);
  }

  public long stamp() {
    return (long) Slice.LONG.get(array, at + STAMP_OFFSET);
  }

  /** False in a tombstone. */
  public boolean isLive() {
    return live;
  }

  public boolean hasRemains() {
    return !live && valueEnd > keyEnd;
  }

  public Part part() {
    return Part.of(array[partOffset()]);
  }

  /** As {@link Keys#hash}. */
  public long hash() {
    return Integer.toUnsignedLong((int) Slice.INT.get(array, keyStart()));
  }

  /** What the record takes in its page. */
  public int bytes() {
    return recordEnd - at;
  }

  /** As {@link Keys#stored}. */
  public byte[] storedKey(int layer, long stamp) {
    return Keys.stored(layer, array, keyStart(), keyEnd, stamp);
  }

  /** Appends the key, after its length(2). */
  public void appendKey(Scratch into) {
    appendKeyUpTo(keyEnd, into);
  }

  /** As {@link #appendKey}, for the header of the record's entity. */
  public void appendHeaderKey(Scratch into) {
    appendKeyUpTo(partOffset() + 1, into);
    into.array()[into.size() - 1] = Part.HEADER.code();
  }

  private void appendKeyUpTo(int to, Scratch into) {
    int length = into.extend(Short.BYTES);
    Slice.SHORT.set(into.array(), length, (short) (to - keyStart()));
    into.append(array, keyStart(), to);
  }

  /** Whether the earlier record at that {@link #offset} is of this one's entity. */
  public boolean hasEntityOf(int offset) {
    int from = offset + HEADER_BYTES;
    return Arrays.equals(
        array, keyStart(), partOffset(), array, from, textEnd(from + Keys.HASH_BYTES));
  }

  /** A copy of the value, or of a tombstone's remains, after so many spare bytes. */
  public byte[] copyPayload(int spare) {
    return Arrays.copyOfRange(array, keyEnd - spare, valueEnd);
  }

  /** Shares the page's bytes, as do the value and the content. */
  public ByteString key() {
    return unsafeWrap(array, keyStart(), keyEnd - keyStart());
  }

  public ByteString value() {
    return live ? payload() : ByteString.EMPTY;
  }

  private ByteString payload() {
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
    return (live ? version.setValue(payload()) : version.setRemains(payload())).build();
  }

  /** The order of this record's key and another key. */
  public int compareTo(Slice key) {
    return Arrays.compareUnsigned(array, keyStart(), keyEnd, key.array, key.from, key.to);
  }

  int compareTo(byte[] key) {
    return Arrays.compareUnsigned(array, keyStart(), keyEnd, key, 0, key.length);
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
