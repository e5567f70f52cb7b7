package org.branchgraph.storage;

import static org.branchgraph.storage.SortedTable.FILTER_LINE_BYTES;
import static org.branchgraph.storage.SortedTable.FOOTER_BYTES;
import static org.branchgraph.storage.SortedTable.INDEX_LINE_BYTES;
import static org.branchgraph.storage.SortedTable.WORD;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.LengthPrefix;
import org.jspecify.annotations.Nullable;

/** Writes the file of a {@link SortedTable}, from keys in ascending order. */
final class SortedTableWriter implements Closeable {
  /** A block ends with the first position that takes it past this size. */
  private static final int BLOCK_BYTES = 1536;

  private static final int BLOCK_BYTES_WITHIN_POSITION = 4096;

  /** A block of smaller values is not compressed, since it would cost too much for each read. */
  static final int PACKED_VALUE_BYTES_MIN = 1024;

  private static final int POSITIONS_PER_FILTER_LINE = 36;
  private static final int WRITE_BYTES = 256 << 10;

  /** Steady writeback keeps a large table from holding up the log's fsync. */
  private static final int SYNC_BYTES = 4 << 20;

  private static final int ENTRY_OVERHEAD_MAX = 15 + SortedTable.CRC_BYTES;

  private final TableFolder.@Nullable Output file;
  private final BlockCompressor packer = new BlockCompressor();
  private final LongList positions = new LongArrayList();

  /** Three words for each block, as in its line. */
  private final LongList index = new LongArrayList();

  private byte[] pending = new byte[0];
  private int at;
  private int blockStart;
  private boolean hasLargeValue;
  private long written;
  private long synced;
  private byte[] lastKey = {};
  private long lastPrefix;

  SortedTableWriter(TableFolder.@Nullable Output file) {
    this.file = file;
  }

  /** One that only counts its bytes. */
  static SortedTableWriter toNowhere() {
    return new SortedTableWriter(null);
  }

  long bytes() {
    return written + at;
  }

  byte[] lastKey() {
    return lastKey;
  }

  /** A deletion has no value. */
  void add(byte[] key, byte @Nullable [] value) throws IOException {
    Invariants.check(key.length >= Long.BYTES, "a record's key starts with its position");
    long prefix = Prefixes.of(key);
    boolean isNewPosition = positions.isEmpty() || prefix != lastPrefix;
    if (at - blockStart >= (isNewPosition ? BLOCK_BYTES : BLOCK_BYTES_WITHIN_POSITION)) {
      endBlock();
    }
    if (isNewPosition) {
      positions.add(prefix);
    }
    int shared = 0;
    int tail = 0;
    if (at == blockStart) {
      index.add(prefix);
    } else {
      shared = Arrays.mismatch(lastKey, key);
      // The records of one commit end in the same stamp.
      tail = shared <= key.length - Long.BYTES && endsLikeLast(key) ? Long.BYTES : 0;
    }
    int own = key.length - shared - tail;
    int valueBytes = value == null ? 0 : value.length;
    pending = ByteArrays.grow(pending, at + own + valueBytes + ENTRY_OVERHEAD_MAX);
    at = LengthPrefix.write(pending, at, 2 * shared + tail / Long.BYTES);
    at = LengthPrefix.write(pending, at, own);
    at = LengthPrefix.write(pending, at, value == null ? 0 : valueBytes + 1);
    System.arraycopy(key, shared, pending, at, own);
    if (value != null) {
      System.arraycopy(value, 0, pending, at + own, valueBytes);
    }
    at += own + valueBytes;
    hasLargeValue |= valueBytes >= PACKED_VALUE_BYTES_MIN;
    lastKey = key;
    lastPrefix = prefix;
  }

  private boolean endsLikeLast(byte[] key) {
    int last = lastKey.length;
    return Arrays.equals(
        key, key.length - Long.BYTES, key.length, lastKey, last - Long.BYTES, last);
  }

  private void endBlock() throws IOException {
    long offset = written + blockStart;
    int end = hasLargeValue ? blockStart + packer.pack(pending, blockStart, at - blockStart) : at;
    long mark = end < at ? SortedTable.PACKED : 0;
    at = end;
    hasLargeValue = false;
    ByteBuffer.wrap(pending).putInt(at, SortedTable.crc(pending, blockStart, at, offset));
    at += SortedTable.CRC_BYTES;
    index.add(lastPrefix);
    index.add(offset << Integer.SIZE | mark | (at - blockStart));
    if (at >= WRITE_BYTES) {
      write(pending, at);
      at = 0;
    }
    blockStart = at;
  }

  /** Makes the file whole and its bytes durable. It must have an entry. */
  void finish() throws IOException {
    endBlock();
    write(pending, at);
    at = 0;
    write(new byte[FILTER_LINE_BYTES], Math.floorMod(-written, FILTER_LINE_BYTES));

    int lines = Math.ceilDiv(positions.size(), POSITIONS_PER_FILTER_LINE);
    byte[] filter = new byte[lines * FILTER_LINE_BYTES];
    for (int i = 0; i < positions.size(); i++) {
      long prefix = positions.getLong(i);
      int line = (int) SortedTable.filterLine(prefix, lines) * FILTER_LINE_BYTES;
      for (int probe = 0; probe < SortedTable.FILTER_PROBES; probe++) {
        int bit = SortedTable.filterBit(prefix, probe);
        filter[line + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    writeLines(filter, FILTER_LINE_BYTES);
    writeLines(spaced(index), INDEX_LINE_BYTES);
    writeLines(spaced(LongList.of(SortedTable.MAGIC, index.size() / 3, lines)), FOOTER_BYTES);
    if (file != null) {
      file.sync();
    }
  }

  /** Lines of three words each, with room for the checksums. */
  private static byte[] spaced(LongList words) {
    byte[] lines = new byte[words.size() / 3 * INDEX_LINE_BYTES];
    MemorySegment segment = MemorySegment.ofArray(lines);
    for (int i = 0; i < words.size(); i++) {
      segment.setAtIndex(WORD, i + i / 3, words.getLong(i));
    }
    return lines;
  }

  private void writeLines(byte[] lines, int lineBytes) throws IOException {
    MemorySegment segment = MemorySegment.ofArray(lines);
    for (int line = 0; line < lines.length; line += lineBytes) {
      long checksum = SortedTable.checksum(segment, line, lineBytes, written + line);
      segment.set(WORD, line + lineBytes - Long.BYTES, checksum);
    }
    write(lines, lines.length);
  }

  /** In pieces, since the JVM keeps a native buffer as large as the thread's largest write. */
  private void write(byte[] bytes, int length) throws IOException {
    written += length;
    if (file == null) {
      return;
    }
    for (int done = 0; done < length; done += WRITE_BYTES) {
      file.append(ByteBuffer.wrap(bytes, done, Math.min(WRITE_BYTES, length - done)));
    }
    if (written - synced >= SYNC_BYTES) {
      file.sync();
      synced = written;
    }
  }

  @Override
  public void close() throws IOException {
    packer.close();
    if (file != null) {
      file.close();
    }
  }
}
