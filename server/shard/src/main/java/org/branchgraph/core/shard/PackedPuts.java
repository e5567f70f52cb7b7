package org.branchgraph.core.shard;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.function.LongConsumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.PackedContent;

/**
 * The records that a sync or a restore puts into a layer. They stay compressed on their way through
 * the log, which copies, encrypts and writes each byte several times on every replica. Content is
 * compressed once, as the stores will keep it.
 */
public final class PackedPuts {
  private static final int COMPRESSION_LEVEL = 1;

  /** A few bytes of log may unpack to megabytes, which must count toward a lane's turn. */
  private static final int BYTES_PER_COUNTED_RECORD = 4096;

  private PackedPuts() {}

  /** Slow: call it off the lane. */
  public static CompressedPuts compress(Page records) {
    CompressedPuts.Builder puts = CompressedPuts.newBuilder().setFirstHash(Long.MAX_VALUE);
    PageWriter bare = new PageWriter();
    for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
      puts.setFirstHash(Math.min(puts.getFirstHash(), record.hash()));
      puts.setLastHash(Math.max(puts.getLastHash(), record.hash()));
      if (record.part() != Part.CONTENT) {
        bare.add(record);
      } else if (record.content().isEmpty()) {
        bare.add(record);
        puts.addContents(ByteString.EMPTY);
      } else {
        bare.add(record.version().toBuilder().clearContent().build());
        puts.addContents(unsafeWrap(PackedContent.pack(record.content().toByteArray())));
      }
    }
    byte[] packed = bare.packed().toByteArray();
    return puts.setFrame(unsafeWrap(Zstd.compress(packed, COMPRESSION_LEVEL)))
        .setBytes(packed.length)
        .build();
  }

  public static void store(Rewrite rewrite, Batch batch) {
    int layer = rewrite.getLayer();
    StoredValues.putAll(batch, layer, PageCursor.of(rewrite.getPackedPuts()));
    if (!rewrite.hasCompressedPuts()) {
      return;
    }
    CompressedPuts puts = rewrite.getCompressedPuts();
    byte[] packed = Zstd.decompress(puts.getFrame().toByteArray(), puts.getBytes());
    Fiber.countRecords(packed.length / BYTES_PER_COUNTED_RECORD);
    Iterator<ByteString> contents = puts.getContentsList().iterator();
    for (var record = new PageCursor(packed, 0, packed.length); record.valid(); record.next()) {
      byte[] key = record.storedKey(layer, record.stamp());
      batch.put(Column.GRAPH, key, StoredValues.of(record));
      ByteString content = record.part() == Part.CONTENT ? contents.next() : ByteString.EMPTY;
      if (!content.isEmpty()) {
        batch.putPacked(key, content.toByteArray());
      }
    }
  }

  static boolean areIn(Rewrite rewrite) {
    return rewrite.hasCompressedPuts() || !rewrite.getPackedPuts().isEmpty();
  }

  /** What the command would grow by if nothing in it were compressed. */
  public static long bytesSaved(AdminCommand command) {
    CompressedPuts puts = command.getRewrite().getCompressedPuts();
    long saved = puts.getBytes() - puts.getFrame().size();
    for (int i = 0; i < puts.getContentsCount(); i++) {
      ByteString packed = puts.getContents(i);
      if (!packed.isEmpty()) {
        byte[] head = packed.substring(0, Integer.BYTES).toByteArray();
        saved += PackedContent.contentBytes(head) - packed.size();
      }
    }
    return saved;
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
