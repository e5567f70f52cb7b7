package org.branchgraph.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.branchgraph.core.store.CacheMiss;

/**
 * An immutable file of sorted records, with an index and a Bloom filter by position. Those two are
 * mapped, and so take memory only while the kernel has some to spare. Each of their lines has a
 * checksum, which every look-up verifies, so nothing is read beforehand. Thread-safe.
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
  private static final long LOOK_PERIOD_NANOS = Duration.ofMillis(200).toNanos();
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

  /** Blocks are not read from it, since a page fault would hold up the JVM's next safepoint. */
  private final MemorySegment mapping;

  private final int filterLines;
  private final long filterAt;
  private final long indexAt;
  private final long lowestPrefix;
  private final long highestPrefix;
  private volatile long lookedAtNanos = System.nanoTime() - LOOK_PERIOD_NANOS;
  private volatile boolean areLinesLoaded;

  SortedTable(long number, TableFolder folder, Path path) throws IOException {
    this.number = number;
    this.path = path;
    try {
      file = folder.open(path);
    } catch (NoSuchFileException e) {
      throw new DamagedTableException(path, "no file");
    }
    try {
      mapping = file.mapping();
      bytes = mapping.byteSize();
      long footer = bytes - FOOTER_BYTES;
      if (footer < 0 || mapping.get(WORD, line(footer, FOOTER_BYTES, true)) != MAGIC) {
        throw new DamagedTableException(path, "no footer");
      }
      blocks = (int) mapping.get(WORD, footer + Long.BYTES);
      filterLines = (int) mapping.get(WORD, footer + 2 * Long.BYTES);
      indexAt = footer - (long) blocks * INDEX_LINE_BYTES;
      filterAt = indexAt - (long) filterLines * FILTER_LINE_BYTES;
      // They only steer searches, so damage to them need not keep the store from opening.
      lowestPrefix = mapping.get(WORD, indexAt + FIRST);
      highestPrefix = mapping.get(WORD, footer - INDEX_LINE_BYTES + LAST);
    } catch (IOException | IOError | InternalError e) {
      free();
      throw e;
    }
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
    if (!mayWait) {
      lookAtLines();
    }
    line(at, FILTER_LINE_BYTES, mayWait);
    for (int probe = 0; probe < FILTER_PROBES; probe++) {
      int bit = filterBit(prefix, probe);
      if ((mapping.get(WORD, at + bit / Long.SIZE * Long.BYTES) & 1L << bit) == 0) {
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
    long at = indexAt + (long) block * INDEX_LINE_BYTES;
    return mapping.get(WORD, line(at, INDEX_LINE_BYTES, mayWait) + field);
  }

  /** Verifies the line at this offset, and returns the offset. */
  private long line(long at, int lineBytes, boolean mayWait) {
    checkAtHand(at, lineBytes, mayWait || areLinesLoaded);
    if (checksum(mapping, at, lineBytes, at) != mapping.get(WORD, at + lineBytes - Long.BYTES)) {
      throw damage(at);
    }
    return at;
  }

  /** Asking the kernel about each line would triple the cost of a look-up. */
  private void lookAtLines() {
    long now = System.nanoTime();
    if (now - lookedAtNanos >= LOOK_PERIOD_NANOS) {
      lookedAtNanos = now;
      areLinesLoaded = mapping.asSlice(filterAt).isLoaded();
    }
  }

  private void checkAtHand(long at, int length, boolean mayWait) {
    if (!mayWait && !mapping.asSlice(at, length).isLoaded()) {
      throw new CacheMiss();
    }
  }

  /** Reads at least the one length, and up to the other if the blocks go on so far. */
  byte[] read(long at, int length, int lengthMax, boolean mayWait) {
    int ahead = mayWait ? (int) Math.min(lengthMax, filterAt - at) : 0;
    ByteBuffer into = ByteBuffer.allocate(Math.max(length, ahead));
    checkAtHand(at, length, mayWait);
    try {
      while (into.hasRemaining()) {
        if (file.read(into, at + into.position()) < 0) {
          throw damage(at);
        }
      }
    } catch (ClosedChannelException e) {
      throw new IOError(e);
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
    // Read first, since a fault under the mapping would be thrown at some later point.
    for (long at = filterAt; at < bytes; at += VERIFY_STEP_BYTES) {
      read(at, (int) Math.min(VERIFY_STEP_BYTES, bytes - at), 0, true);
    }
    line(bytes - FOOTER_BYTES, FOOTER_BYTES, true);
    for (long at = filterAt; at < indexAt; at += FILTER_LINE_BYTES) {
      line(at, FILTER_LINE_BYTES, true);
    }
    BlockReader reader = new BlockReader(this, true);
    for (int block = 0; block < blocks; block++) {
      reader.load(block);
    }
  }

  @Override
  void free() {
    try {
      file.close();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }
}
