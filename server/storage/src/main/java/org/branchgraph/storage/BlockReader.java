package org.branchgraph.storage;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one block of a {@link SortedTable} at a time. While they come in order it reads ahead.
 *
 * <p>A large value ends its block, and only those who ask for it have drawn memory for it. So of a
 * large block it holds just the head, which has all the keys.
 */
final class BlockReader {
  private static final int READ_AHEAD_MAX = 64 << 10;
  private static final int LARGE_BYTES = 512 << 10;
  private static final int HEAD_BYTES = 128 << 10;

  /** Enough to unpack a head from, even if that did not shrink. */
  private static final int PIECE_BYTES = 2 * HEAD_BYTES;

  private static final byte[] NONE = {};

  private final SortedTable table;
  private final boolean mayWait;
  private byte[] window = NONE;
  private long windowAt;

  /** The window, the block unpacked, or the head of either. */
  private byte[] entries = NONE;

  private int block = -1;
  private int at;
  private int end;
  private byte[] key = NONE;

  /** Below zero for a deletion. The value ends where the next entry starts. */
  private int valueBytes;

  BlockReader(SortedTable table, boolean mayWait) {
    this.table = table;
    this.mayWait = mayWait;
  }

  /** The one that was loaded last, or -1. */
  int block() {
    return block;
  }

  /** Moves to before the block's first entry. */
  void load(int wanted) {
    load(wanted, false);
    block = wanted;
    key = NONE;
  }

  private void load(int wanted, boolean whole) {
    long place = table.place(wanted, mayWait);
    long offset = place >>> Integer.SIZE;
    int length = (int) (place & ~SortedTable.PACKED);
    boolean headOnly = !whole && length > LARGE_BYTES;
    if (headOnly) {
      verifyInPieces(offset, length);
    }
    int held = headOnly ? PIECE_BYTES : length;
    if (offset < windowAt || offset + held > windowAt + window.length) {
      int ahead = wanted == block + 1 ? Math.min(READ_AHEAD_MAX, 2 * window.length) : 0;
      window = table.read(offset, held, ahead, mayWait);
      windowAt = offset;
    }
    at = (int) (offset - windowAt);
    end = at + length - SortedTable.CRC_BYTES;
    if (!headOnly && intAt(window, end) != SortedTable.crc(window, at, end, offset)) {
      throw table.damage(offset);
    }
    entries = window;
    if ((place & SortedTable.PACKED) != 0) {
      int packed = Math.min(end, window.length) - at;
      end = BlockCompressor.unpackedLength(window, at);
      entries =
          BlockCompressor.unpack(
              window, at, packed, whole || end <= LARGE_BYTES ? end : HEAD_BYTES);
      at = 0;
    }
  }

  private void verifyInPieces(long offset, int length) {
    CRC32C crc = new CRC32C();
    long crcAt = offset + length - SortedTable.CRC_BYTES;
    for (long from = offset; from < crcAt; from += PIECE_BYTES) {
      crc.update(table.read(from, (int) Math.min(PIECE_BYTES, crcAt - from), 0, mayWait));
    }
    if (intAt(table.read(crcAt, SortedTable.CRC_BYTES, 0, mayWait), 0)
        != SortedTable.crc(crc, offset)) {
      throw table.damage(offset);
    }
  }

  private static int intAt(byte[] bytes, int at) {
    return Ints.fromBytes(bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]);
  }

  /** The next entry's key, or null at the end of the block. */
  byte @Nullable [] next() {
    if (at == end) {
      return null;
    }
    int sharing = varint();
    int shared = sharing >>> 1;
    int tail = (sharing & 1) * Long.BYTES;
    int own = varint();
    valueBytes = varint() - 1;
    byte[] next = new byte[shared + own + tail];
    System.arraycopy(key, 0, next, 0, shared);
    System.arraycopy(entries, at, next, shared, own);
    System.arraycopy(key, key.length - tail, next, shared + own, tail);
    at += own + Math.max(0, valueBytes);
    key = next;
    return next;
  }

  boolean isDeletion() {
    return valueBytes < 0;
  }

  int valueBytes() {
    return valueBytes;
  }

  byte[] value() {
    if (at <= entries.length) {
      return Arrays.copyOfRange(entries, at - valueBytes, at);
    }
    BlockReader whole = new BlockReader(table, true);
    whole.load(block, true);
    return Arrays.copyOfRange(whole.entries, whole.end - valueBytes, whole.end);
  }

  private int varint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = entries[at++];
      value |= (part & 0x7f) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }
}
