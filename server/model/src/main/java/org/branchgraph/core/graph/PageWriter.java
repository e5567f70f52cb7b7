package org.branchgraph.core.graph;

import static org.branchgraph.core.graph.PageCursor.HEADER_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Packs records into a page, as {@link PageCursor} reads them. */
public final class PageWriter {
  /** The first byte of a stored value, unless it is a tombstone's. */
  public static final byte STORED_LIVE = 1;

  private byte[] array;
  private int size;
  private int count;

  public PageWriter() {
    this(0);
  }

  public PageWriter(int expectedBytes) {
    array = new byte[expectedBytes];
  }

  /** The bytes that a record without content takes. */
  public static int bytesOf(int keyBytes, int valueBytes) {
    return HEADER_BYTES + keyBytes + Math.max(0, valueBytes);
  }

  /** Packs a version as the store has it into the array, and returns where it ends. */
  public static int pack(byte[] into, int at, byte[] storedKey, byte[] storedValue, int valueFrom) {
    int keyLength = storedKey.length - Keys.LAYER_BYTES - Keys.STAMP_BYTES;
    int valueLength = Math.max(0, storedValue.length - valueFrom);
    boolean live = storedValue.length > 0 && storedValue[0] == STORED_LIVE;
    int key =
        putHeader(into, at, keyLength, live ? valueLength : ~valueLength, Keys.stamp(storedKey));
    System.arraycopy(storedKey, Keys.LAYER_BYTES, into, key, keyLength);
    if (valueLength > 0) {
      System.arraycopy(storedValue, valueFrom, into, key + keyLength, valueLength);
    }
    return at + bytesOf(keyLength, valueLength);
  }

  static int putHeader(byte[] into, int at, int keyLength, int valueLength, long stamp) {
    Slice.SHORT.set(into, at, (short) keyLength);
    Slice.INT.set(into, at + PageCursor.VALUE_LENGTH_OFFSET, valueLength);
    Slice.LONG.set(into, at + PageCursor.STAMP_OFFSET, stamp);
    return at + HEADER_BYTES;
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return size;
  }

  public PageWriter add(Version version) {
    return add(version.getKey(), version);
  }

  /** The version under this key, whatever its own is. */
  public PageWriter add(ByteString key, Version version) {
    ByteString value = version.hasValue() ? version.getValue() : version.getRemains();
    ByteString content = version.getContent();
    int extra = content.isEmpty() ? 0 : Integer.BYTES + content.size();
    reserve(bytesOf(key.size(), value.size()) + extra);
    int keyLength = key.size() | (extra == 0 ? 0 : PageCursor.HAS_CONTENT);
    int valueLength = version.hasValue() ? value.size() : ~value.size();
    size = putHeader(array, size, keyLength, valueLength, version.getStamp());
    append(key);
    append(value);
    if (extra > 0) {
      Slice.INT.set(array, size, content.size());
      size += Integer.BYTES;
      append(content);
    }
    count++;
    return this;
  }

  /** Adds a version as the store has it: see {@link #pack}. */
  public PageWriter add(byte[] storedKey, byte[] storedValue, int valueFrom) {
    reserve(bytesOf(storedKey.length, storedValue.length));
    size = pack(array, size, storedKey, storedValue, valueFrom);
    count++;
    return this;
  }

  /** Adds a record without content. */
  public PageWriter addLive(ByteBuffer key, ByteBuffer value, long stamp) {
    int keyBytes = key.remaining();
    int valueBytes = value.remaining();
    reserve(bytesOf(keyBytes, valueBytes));
    size = putHeader(array, size, keyBytes, valueBytes, stamp);
    key.get(array, size, keyBytes);
    value.get(array, size + keyBytes, valueBytes);
    size += keyBytes + valueBytes;
    count++;
    return this;
  }

  /** Adds the record under the cursor. */
  public PageWriter add(PageCursor record) {
    return addPacked(record.array, record.at, record.recordEnd, 1);
  }

  public PageWriter addAll(Page page) {
    return addPacked(page.array, page.from, page.to, page.getCount());
  }

  PageWriter addPacked(byte[] records, int from, int to, int recordCount) {
    reserve(to - from);
    System.arraycopy(records, from, array, size, to - from);
    size += to - from;
    count += recordCount;
    return this;
  }

  /** The records alone, which share its array. */
  public ByteString packed() {
    return size == array.length
        ? UnsafeByteOperations.unsafeWrap(array)
        : UnsafeByteOperations.unsafeWrap(array, 0, size);
  }

  public Page build() {
    return build(ByteString.EMPTY);
  }

  public Page build(ByteString resume) {
    return Pages.of(array, 0, size, count, resume);
  }

  private void append(ByteString bytes) {
    bytes.copyTo(array, size);
    size += bytes.size();
  }

  private void reserve(int more) {
    if (more > array.length - size) {
      array = Arrays.copyOf(array, Math.addExact(size, Math.max(more, Math.max(256, size / 2))));
    }
  }
}
