package org.branchgraph.storage;

import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.branchgraph.core.runtime.Invariants;

/** Compresses one table's blocks, where that halves them: {@code length(4) deflated}. */
final class BlockCompressor implements AutoCloseable {
  /** After a block that would not shrink, since trying is slow and its neighbours are alike. */
  private static final int SKIPPED_MAX = 15;

  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
  private int failures;
  private int toSkip;

  /** In place. Returns the block's new length, which is the same if it is left as it was. */
  int pack(byte[] bytes, int from, int length) {
    if (toSkip > 0) {
      toSkip--;
      return length;
    }
    ByteBuffer packed = ByteBuffer.allocate(length / 2).putInt(length);
    deflater.reset();
    deflater.setInput(bytes, from, length);
    deflater.finish();
    deflater.deflate(packed);
    if (!deflater.finished()) {
      toSkip = Math.min(failures++, SKIPPED_MAX);
      return length;
    }
    failures = 0;
    packed.get(0, bytes, from, packed.position());
    return packed.position();
  }

  static int unpackedLength(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes).getInt(from);
  }

  /** The block's first bytes, as many as are wanted. */
  static byte[] unpack(byte[] bytes, int from, int length, int wanted) {
    byte[] block = new byte[wanted];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(bytes, from + Integer.BYTES, length - Integer.BYTES);
      Invariants.check(inflater.inflate(block) == wanted, "a block that unpacks far enough");
      return block;
    } catch (DataFormatException e) {
      throw new IllegalStateException("a block matches its checksum and does not unpack", e);
    }
  }

  @Override
  public void close() {
    deflater.close();
  }
}
