package org.branchgraph.core.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;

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

  private PackedContent() {}

  public static byte[] pack(byte[] content) {
    int blocks = blocksOf(content.length);
    int at = headerBytes(blocks);
    byte[] packed = new byte[at + content.length + blocks * Integer.BYTES + SLACK_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(packed).putInt(content.length);
    for (int block = 0; block < blocks; block++) {
      int end = at + compress(content, block, packed, at);
      fields.putInt(end, crc(packed, at, end, block));
      at = end + Integer.BYTES;
      fields.putInt(at);
    }
    return Arrays.copyOf(packed, at);
  }

  /** Returns the bytes that the block takes. One that would hardly shrink is left as it is. */
  private static int compress(byte[] content, int block, byte[] into, int at) {
    int length = bytesIn(block, content.length);
    if (length >= COMPRESSED_BYTES_MIN) {
      ZstdCompressCtx idle = COMPRESSORS.poll();
      ZstdCompressCtx context = idle == null ? new ZstdCompressCtx().setLevel(LEVEL) : idle;
      int compressed =
          context.compressByteArray(
              into, at, into.length - at, content, block * BLOCK_BYTES, length);
      COMPRESSORS.add(context);
      if (compressed <= length - length / 8) {
        return compressed;
      }
    }
    System.arraycopy(content, block * BLOCK_BYTES, into, at, length);
    return length;
  }

  /** For bytes that are {@linkplain #isWhole whole}. */
  public static byte[] unpack(byte[] packed) {
    byte[] content = new byte[contentBytes(packed)];
    int blocks = blocksOf(content.length);
    for (int block = 0, at = headerBytes(blocks); block < blocks; at = endOf(packed, block++)) {
      int stored = endOf(packed, block) - Integer.BYTES - at;
      int length = bytesIn(block, content.length);
      if (stored == length) {
        System.arraycopy(packed, at, content, block * BLOCK_BYTES, length);
      } else {
        ZstdDecompressCtx idle = DECOMPRESSORS.poll();
        ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx() : idle;
        context.decompressByteArray(content, block * BLOCK_BYTES, length, packed, at, stored);
        DECOMPRESSORS.add(context);
      }
    }
    return content;
  }

  /** Whether all blocks are there, and match their checksums. */
  public static boolean isWhole(byte[] packed) {
    if (packed.length < headerBytes(1) || contentBytes(packed) < 0) {
      return false;
    }
    int blocks = blocksOf(contentBytes(packed));
    int at = headerBytes(blocks);
    for (int block = 0; block < blocks && at <= packed.length; at = endOf(packed, block++)) {
      int end = endOf(packed, block);
      if (end < at + Integer.BYTES
          || end > packed.length
          || intAt(packed, end - Integer.BYTES) != crc(packed, at, end - Integer.BYTES, block)) {
        return false;
      }
    }
    return at == packed.length;
  }

  public static int contentBytes(byte[] packed) {
    return intAt(packed, 0);
  }

  /** The last block's checksum, which tells this content from another in its place. */
  public static int fingerprint(byte[] packed) {
    return intAt(packed, packed.length - Integer.BYTES);
  }

  /** It also covers the content's length, and the block's place. */
  private static int crc(byte[] packed, int from, int to, int block) {
    CRC32C crc = new CRC32C();
    crc.update(packed, 0, Integer.BYTES);
    crc.update(packed, from, to - from);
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

  private static int endOf(byte[] packed, int block) {
    return intAt(packed, headerBytes(block));
  }

  private static int intAt(byte[] bytes, int at) {
    return ByteBuffer.wrap(bytes).getInt(at);
  }
}
