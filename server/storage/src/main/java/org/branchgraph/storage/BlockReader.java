package org.branchgraph.storage;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one block of a {@link Table} at a time. While they come in order it reads ahead. */
final class BlockReader {
  private static final int READ_AHEAD_MAX = 64 << 10;
  private static final byte[] NONE = {};

  private final Table table;
  private final boolean mayWait;
  private byte[] window = NONE;
  private long windowAt;

  /** The window, or the block unpacked. */
  private byte[] entries = NONE;

  private int block = -1;
  private int at;
  private int end;
  private byte[] key = NONE;

  /** Below zero for a deletion. The value ends where the next entry starts. */
  private int valueBytes;

  BlockReader(Table table, boolean mayWait) {
    this.table = table;
    this.mayWait = mayWait;
  }

  /** The one that was loaded last, or -1. */
  int block() {
    return block;
  }

  /** Moves to before the block's first entry. */
  void load(int wanted) {
    long place = table.place(wanted, mayWait);
    long offset = place >>> Integer.SIZE;
    int length = (int) (place & ~Table.PACKED);
    if (offset < windowAt || offset + length > windowAt + window.length) {
      int ahead = wanted == block + 1 ? Math.min(READ_AHEAD_MAX, 2 * window.length) : 0;
      window = table.read(offset, length, ahead, mayWait);
      windowAt = offset;
    }
    at = (int) (offset - windowAt);
    end = at + length - Table.CRC_BYTES;
    int crc = Ints.fromBytes(window[end], window[end + 1], window[end + 2], window[end + 3]);
    if (crc != Table.crc(window, at, end, offset)) {
      throw table.damage(offset);
    }
    entries = window;
    if ((place & Table.PACKED) != 0) {
      entries = Packer.unpack(window, at, end - at);
      at = 0;
      end = entries.length;
    }
    block = wanted;
    key = NONE;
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

  byte[] value() {
    return Arrays.copyOfRange(entries, at - valueBytes, at);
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
