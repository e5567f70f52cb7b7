package org.branchgraph.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.branchgraph.core.store.CacheMiss;

/**
 * An immutable file of sorted records, with an index and a Bloom filter by position. Those two are
 * read through the {@link IndexCache}, so nothing is read beforehand. Each of their lines has a
 * checksum, which is verified as it enters that cache. Thread-safe.
 *
 * <pre>
 * table       = block* padding filter line* index line* footer
 * block       = entry* crc32c(4), or with the entries as the {@link BlockCompressor} leaves them
 * entry       = varint(2 * bytes shared with the key before + 1 if it also has its last eight)
 *               varint(other key bytes) varint(value bytes + 1, or 0 for a deletion) key value
 * filter line = bits(56) checksum(8)
 * index line  = first prefix(8) last prefix(8) block's length(4) block's offset(4) checksum(8)
 * footer      = magic(8) blocks(8) filter lines(8) checksum(8)
 * </pre>
 */
final class SortedTable extends Shared {
  static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final long MAGIC = 0x3142544847524142L;
  static final int FILTER_LINE_BYTES = 64;
  static final int INDEX_LINE_BYTES = 32;
  static final int FOOTER_BYTES = 32;
  static final int FILTER_PROBES = 6;
  static final int CRC_BYTES = 4;

  /** Added to the length of a block that is compressed. */
  static final long PACKED = 1L << 31;

  private static final int FILTER_LINE_BITS = (FILTER_LINE_BYTES - Long.BYTES) * Byte.SIZE;
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final int VERIFY_STEP_BYTES = 1 << 16;
  private static final int GUESSES_MAX = 8;
  private static final int FIRST = 0;
  private static final int LAST = 8;
  private static final int PLACE = 16;

  final long number;
  final Path path;
  final long bytes;
  final int blocks;
  private final TableFolder.Input file;
  private final IndexCache.Pages lines;
  private final int filterLines;
  private final long filterAt;
  private final long indexAt;
  private final long lowestPrefix;
  private final long highestPrefix;

  SortedTable(long number, TableFolder folder, Path path, IndexCache cache) throws IOException {
    this.number = number;
    this.path = path;
    try {
      file = folder.open(path);
    } catch (NoSuchFileException e) {
      throw new DamagedTableException(path, "no file");
    }
    try {
      bytes = file.size();
      long footerAt = bytes - FOOTER_BYTES;
      if (footerAt < 0 || storedWord(footerAt) != MAGIC) {
        throw new DamagedTableException(path, "no footer");
      }
      MemorySegment footer = stored(footerAt, bytes, true);
      if (!isWhole(footer, footerAt, footerAt, FOOTER_BYTES)) {
        throw damage(footerAt);
      }
      blocks = (int) footer.get(WORD, Long.BYTES);
      filterLines = (int) footer.get(WORD, 2 * Long.BYTES);
      indexAt = footerAt - (long) blocks * INDEX_LINE_BYTES;
      filterAt = indexAt - (long) filterLines * FILTER_LINE_BYTES;
      // They only steer searches, so damage to them need not keep the store from opening.
      lowestPrefix = storedWord(indexAt + FIRST);
      highestPrefix = storedWord(footerAt - INDEX_LINE_BYTES + LAST);
    } catch (IOException | IOError e) {
      file.close();
      throw e;
    }
    lines = cache.open(filterAt, bytes, this::loadWord);
  }

  /** Of all words of a line but the last. It depends on the line's place in the file. */
  static long checksum(MemorySegment segment, long at, int lineBytes, long fileOffset) {
    long sum = ~fileOffset;
    for (int word = 0; word < lineBytes - Long.BYTES; word += Long.BYTES) {
      sum = (sum ^ segment.get(WORD, at + word)) * ODD;
      sum ^= sum >>> Integer.SIZE;
    }
    return sum;
  }

  static int crc(byte[] array, int from, int to, long fileOffset) {
    CRC32C crc = new CRC32C();
    crc.update(array, from, to - from);
    return crc(crc, fileOffset);
  }

  static int crc(CRC32C ofBytes, long fileOffset) {
    return (int) (ofBytes.getValue() ^ ~fileOffset);
  }

  static long filterLine(long prefix, int lines) {
    return (HashCommon.murmurHash3(prefix) >>> Integer.SIZE) * lines >>> Integer.SIZE;
  }

  static int filterBit(long prefix, int probe) {
    long mixed = HashCommon.murmurHash3(prefix * ODD + probe);
    return (int) ((mixed >>> Integer.SIZE) * FILTER_LINE_BITS >>> Integer.SIZE);
  }

  /** False only if it has no key with the prefix. */
  boolean mayHave(long prefix, boolean mayWait) {
    long at = filterAt + filterLine(prefix, filterLines) * FILTER_LINE_BYTES;
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      int bit = filterBit(prefix, probe);
      if ((lines.word(at + bit / Long.SIZE * Long.BYTES, mayWait) & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }

  long firstPrefix(int block, boolean mayWait) {
    return indexed(block, FIRST, mayWait);
  }

  long lastPrefix(int block, boolean mayWait) {
    return indexed(block, LAST, mayWait);
  }

  /** The block's offset in the high half, and its length in the low one. */
  long place(int block, boolean mayWait) {
    return indexed(block, PLACE, mayWait);
  }

  /** The first block that ends at or after the prefix, or else the number of blocks. */
  int blockReaching(long prefix, boolean mayWait) {
    int low = 0;
    long below = lowestPrefix;
    long above = highestPrefix;
    for (int high = blocks, guesses = 0; low < high; ) {
      int middle = (low + high) >>> 1;
      // Within a layer, positions are hashes, and so are spread evenly.
      if (below < prefix
          && prefix <= above
          && (above - below) >>> Integer.SIZE == 0
          && guesses++ < GUESSES_MAX) {
        middle = low + (int) ((prefix - below - 1) * (high - low) / (above - below));
      }
      long last = lastPrefix(middle, mayWait);
      if (last < prefix) {
        low = middle + 1;
        below = last;
      } else {
        high = middle;
        above = last;
      }
    }
    return low;
  }

  /** The share of the file that the blocks have which end within the interval. */
  long approximateBytes(Interval keys) {
    long last = Prefixes.below(keys.to());
    long from = offsetOf(blockReaching(Prefixes.of(keys.from()), true));
    long to = offsetOf(last == Long.MAX_VALUE ? blocks : blockReaching(last + 1, true));
    return (long) ((double) Math.max(0, to - from) / filterAt * bytes);
  }

  private long offsetOf(int block) {
    return block == blocks ? filterAt : place(block, true) >>> Integer.SIZE;
  }

  private long indexed(int block, int field, boolean mayWait) {
    return lines.word(indexAt + (long) block * INDEX_LINE_BYTES + field, mayWait);
  }

  /** A page with damage is not cached, so that the damage fails only the look-ups that meet it. */
  private long loadWord(long at, boolean mayWait) {
    long pageAt = at - at % IndexCache.PAGE_BYTES;
    long from = Math.max(filterAt, pageAt);
    MemorySegment page = stored(from, Math.min(bytes, pageAt + IndexCache.PAGE_BYTES), mayWait);
    long lineAt = at - at % lineBytes(at);
    if (firstDamage(page, from) < 0) {
      lines.put(from, page);
    } else if (!isWhole(page, from, lineAt, lineBytes(at))) {
      throw damage(lineAt);
    }
    return page.get(WORD, at - from);
  }

  /** The footer is laid out as a line of the index. */
  private int lineBytes(long at) {
    return at < indexAt ? FILTER_LINE_BYTES : INDEX_LINE_BYTES;
  }

  /** The offset of the first bad line among those that were read from this one, or -1. */
  private long firstDamage(MemorySegment read, long from) {
    for (long at = from; at < from + read.byteSize(); at += lineBytes(at)) {
      if (!isWhole(read, from, at, lineBytes(at))) {
        return at;
      }
    }
    return -1;
  }

  private static boolean isWhole(MemorySegment read, long from, long lineAt, int lineBytes) {
    long at = lineAt - from;
    return checksum(read, at, lineBytes, lineAt) == read.get(WORD, at + lineBytes - Long.BYTES);
  }

  private long storedWord(long at) {
    return stored(at, at + Long.BYTES, true).get(WORD, 0);
  }

  private MemorySegment stored(long from, long to, boolean mayWait) {
    return MemorySegment.ofArray(read(from, (int) (to - from), 0, mayWait));
  }

  /** Reads at least the one length, and up to the other if the blocks go on so far. */
  byte[] read(long at, int length, int lengthMax, boolean mayWait) {
    int ahead = mayWait ? (int) Math.min(lengthMax, filterAt - at) : 0;
    ByteBuffer into = ByteBuffer.allocate(Math.max(length, ahead));
    if (!mayWait && !file.isInMemory(at, length)) {
      throw new CacheMiss();
    }
    try {
      while (into.hasRemaining()) {
        if (file.read(into, at + into.position()) < 0) {
          throw damage(at);
        }
      }
    } catch (IOException e) {
      // A bad sector mostly gives an error, and not wrong bytes.
      throw new IOError(new DamagedTableException(path, e.getMessage() + " at offset " + at));
    }
    return into.array();
  }

  IOError damage(long at) {
    return new IOError(new DamagedTableException(path, "checksum mismatch at offset " + at));
  }

  /** Reads all of it against its checksums. Slow. */
  void verify() {
    if (path.toFile().length() != bytes) {
      throw new IOError(new DamagedTableException(path, "missing bytes"));
    }
    verifyChecksums();
  }

  void verifyChecksums() {
    for (long at = filterAt; at < bytes; at += VERIFY_STEP_BYTES) {
      long bad = firstDamage(stored(at, Math.min(bytes, at + VERIFY_STEP_BYTES), true), at);
      if (bad >= 0) {
        throw damage(bad);
      }
    }
    BlockReader reader = new BlockReader(this, true);
    for (int block = 0; block < blocks; block++) {
      reader.load(block);
    }
  }

  @Override
  void free() {
    lines.close();
    try {
      file.close();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }
}
