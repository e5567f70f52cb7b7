package org.branchgraph.core.shard;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import java.util.function.LongConsumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.runtime.Fiber;

/**
 * The records that a sync or a restore puts into a layer. They stay compressed on their way through
 * the log, which copies, encrypts and writes each byte several times on every replica.
 */
public final class PackedPuts {
  private static final int COMPRESSION_LEVEL = 1;

  /** A few bytes of log may unpack to megabytes, which must count toward a lane's turn. */
  private static final int BYTES_PER_COUNTED_RECORD = 4096;

  private PackedPuts() {}

  /** Slow: call it off the lane. */
  public static CompressedPuts compress(Page records) {
    long first = Long.MAX_VALUE;
    long last = 0;
    for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
      first = Math.min(first, record.hash());
      last = Math.max(last, record.hash());
    }
    byte[] packed = records.getRecords().toByteArray();
    return CompressedPuts.newBuilder()
        .setFrame(UnsafeByteOperations.unsafeWrap(Zstd.compress(packed, COMPRESSION_LEVEL)))
        .setBytes(packed.length)
        .setFirstHash(first)
        .setLastHash(last)
        .build();
  }

  public static PageCursor of(Rewrite rewrite) {
    if (!rewrite.hasCompressedPuts()) {
      return PageCursor.of(rewrite.getPackedPuts());
    }
    CompressedPuts puts = rewrite.getCompressedPuts();
    byte[] packed = Zstd.decompress(puts.getFrame().toByteArray(), puts.getBytes());
    Fiber.countRecords(packed.length / BYTES_PER_COUNTED_RECORD);
    return new PageCursor(packed, 0, packed.length);
  }

  static boolean areIn(Rewrite rewrite) {
    return rewrite.hasCompressedPuts() || !rewrite.getPackedPuts().isEmpty();
  }

  /** What the command grows by when it is applied. */
  public static int bytesSaved(AdminCommand command) {
    CompressedPuts puts = command.getRewrite().getCompressedPuts();
    return puts.getBytes() - puts.getFrame().size();
  }

  /** Gives positions among which are the lowest and the highest. */
  public static void forOuterPositions(Rewrite rewrite, LongConsumer consumer) {
    long start = Keys.firstPosition(rewrite.getLayer());
    if (rewrite.hasCompressedPuts()) {
      consumer.accept(start | rewrite.getCompressedPuts().getFirstHash());
      consumer.accept(start | rewrite.getCompressedPuts().getLastHash());
    }
    for (PageCursor put = PageCursor.of(rewrite.getPackedPuts()); put.valid(); put.next()) {
      consumer.accept(start | put.hash());
    }
  }
}
