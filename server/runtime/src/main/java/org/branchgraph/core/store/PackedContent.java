package org.branchgraph.core.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Content as it lies on a disk and travels between stores. Each block of 64 KiB is compressed and
 * checked by itself, and the header says where it is, so that a range can be read without the rest.
 *
 * <pre>
 * packed = content's length(4) block's end(4)* block*
 * block  = bytes crc32c(4), with the bytes compressed by Zstandard if they are fewer than it holds
 * </pre>
 */
public final class PackedContent {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int COMPRESSED_BYTES_MIN = 256;
  private static final int LEVEL = 1;

  /** Enough for Zstandard's worst case on one block. */
  private static final int SLACK_BYTES = 1024;

  // Making a context costs more than using it on a few kilobytes.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  /** Larger content is compressed twice, first to learn its size, so that it is held only once. */
  private static final int GUESSED_BYTES_MAX = 1 << 20;

  /** Bytes that need not be in the heap. */
  public interface Source {
    byte[] read(int from, int length);

    static Source of(byte[] bytes) {
      return (from, length) ->
          length == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, from + length);
    }
  }

  private PackedContent() {}

  public static byte[] pack(byte[] content) {
    return pack(Source.of(content), content.length);
  }

  public static byte[] pack(Source content, int length) {
    int blocks = blocksOf(length);
    int at = headerBytes(blocks);
    int storedBytes =
        length <= GUESSED_BYTES_MAX
            ? length
            : IntStream.range(0, blocks).map(i -> stored(content, length, i).remaining()).sum();
    byte[] packed = new byte[at + storedBytes + blocks * Integer.BYTES];
    ByteBuffer fields = ByteBuffer.wrap(packed).putInt(length);
    for (int block = 0; block < blocks; block++) {
      ByteBuffer stored = stored(content, length, block);
      fields.put(at, stored.array(), 0, stored.limit());
      at += stored.limit();
      fields.putInt(at, crc(length, block, stored.array(), stored.limit()));
      at += Integer.BYTES;
      fields.putInt(at);
    }
    return at == packed.length ? packed : Arrays.copyOf(packed, at);
  }

  /** A block that would hardly shrink is left as it is. */
  private static ByteBuffer stored(Source content, int contentBytes, int block) {
    int length = bytesIn(block, contentBytes);
    byte[] plain = content.read(block * BLOCK_BYTES, length);
    if (length >= COMPRESSED_BYTES_MIN) {
      byte[] into = new byte[length + SLACK_BYTES];
      ZstdCompressCtx idle = COMPRESSORS.poll();
      ZstdCompressCtx context = idle == null ? new ZstdCompressCtx().setLevel(LEVEL) : idle;
      int compressed = context.compressByteArray(into, 0, into.length, plain, 0, length);
      COMPRESSORS.add(context);
      if (compressed <= length - length / 8) {
        return ByteBuffer.wrap(into, 0, compressed);
      }
    }
    return ByteBuffer.wrap(plain);
  }

  /** For bytes that are known to be whole. */
  public static byte[] unpack(byte[] packed) {
    byte[] content = new byte[contentBytes(packed)];
    Invariants.check(read(Source.of(packed), packed.length, content), "content that is whole");
    return content;
  }

  public static boolean isWhole(byte[] packed) {
    return read(Source.of(packed), packed.length, null);
  }

  /**
   * Reads one block at a time. Returns whether all are there, and match their checksums.
   *
   * @param content is filled, and must have the right length; null only to check
   */
  public static boolean read(Source packed, int packedBytes, byte @Nullable [] content) {
    int length = packedBytes < headerBytes(1) ? -1 : intAt(packed.read(0, Integer.BYTES), 0);
    int blocks = blocksOf(length);
    int at = headerBytes(blocks);
    if (length < 0 || at > packedBytes || (content != null && content.length != length)) {
      return false;
    }
    byte[] header = packed.read(0, at);
    for (int block = 0; block < blocks; at = endOf(header, block++)) {
      long stored = (long) endOf(header, block) - at - Integer.BYTES;
      if (stored < 0 || stored > bytesIn(block, length) || endOf(header, block) > packedBytes) {
        return false;
      }
      byte[] bytes = packed.read(at, (int) stored + Integer.BYTES);
      if (intAt(bytes, (int) stored) != crc(length, block, bytes, (int) stored)) {
        return false;
      } else if (content != null) {
        unpackBlock(bytes, (int) stored, content, block);
      }
    }
    return at == packedBytes;
  }

  private static void unpackBlock(byte[] bytes, int stored, byte[] content, int block) {
    int length = bytesIn(block, content.length);
    if (stored == length) {
      System.arraycopy(bytes, 0, content, block * BLOCK_BYTES, length);
    } else {
      ZstdDecompressCtx idle = DECOMPRESSORS.poll();
      ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx() : idle;
      context.decompressByteArray(content, block * BLOCK_BYTES, length, bytes, 0, stored);
      DECOMPRESSORS.add(context);
    }
  }

  public static int contentBytes(byte[] packed) {
    return intAt(packed, 0);
  }

  /** The last block's checksum, which tells this content from another in its place. */
  public static int fingerprint(Source packed, int packedBytes) {
    return intAt(packed.read(packedBytes - Integer.BYTES, Integer.BYTES), 0);
  }

  /** It also covers the content's length, and the block's place. */
  private static int crc(int contentBytes, int block, byte[] stored, int length) {
    CRC32C crc = new CRC32C();
    crc.update(Ints.toByteArray(contentBytes));
    crc.update(stored, 0, length);
    return (int) crc.getValue() ^ ~block;
  }

  private static int blocksOf(int contentBytes) {
    return Math.max(1, Math.ceilDiv(contentBytes, BLOCK_BYTES));
  }

  private static int bytesIn(int block, int contentBytes) {
    return Math.min(BLOCK_BYTES, contentBytes - block * BLOCK_BYTES);
  }

  private static int headerBytes(int blocks) {
    return (1 + blocks) * Integer.BYTES;
  }

  private static int endOf(byte[] header, int block) {
    return intAt(header, headerBytes(block));
  }

  private static int intAt(byte[] bytes, int at) {
    return ByteBuffer.wrap(bytes).getInt(at);
  }
}
