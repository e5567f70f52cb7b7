package org.branchgraph.core.shard.cache;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.branchgraph.core.graph.CompactPage;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.shard.PointAnswer.Found;
import org.branchgraph.core.shard.PointRead;
import org.branchgraph.core.store.ByteCache;
import org.jspecify.annotations.Nullable;

/**
 * The answers that one replica has given to point reads. What is too rare for any one gateway's
 * cache is still asked for by many gateways. An answer names the stamps at which it holds, so no
 * write outdates it. It shares the rows' memory, and belongs to the replica's lane.
 *
 * <pre>
 * entry = from(8) until(8) layer, or its complement if tombstones are left out(4)
 *         length of bounds(4) bounds page
 * </pre>
 */
public final class AnswerCache {
  private static final int UNTIL = 8;
  private static final int LAYER = 16;
  private static final int BOUNDS_LENGTH = 20;
  private static final int BOUNDS = 24;

  private final RowCache memory;

  /** Taken on first use. */
  private long owner;

  public AnswerCache(RowCache memory) {
    this.memory = memory;
  }

  /** For when the replica's state is replaced. */
  public void forget() {
    owner = 0;
  }

  public @Nullable Found get(PointRead read, long forgottenIn) {
    byte[] entry = memory.offHeap.get(key(read));
    byte[] bounds = read.bounds();
    int page = BOUNDS + bounds.length;
    if (entry == null
        || (int) Slice.INT.get(entry, LAYER) != layerOf(read)
        || (int) Slice.INT.get(entry, BOUNDS_LENGTH) != bounds.length
        || !Arrays.equals(entry, BOUNDS, page, bounds, 0, bounds.length)) {
      return null;
    }

    long from = (long) Slice.LONG.get(entry, 0);
    long until = (long) Slice.LONG.get(entry, UNTIL);
    return from <= read.stamp() && read.stamp() <= until
        ? new Found(from, until, forgottenIn, new CompactPage(entry, page, entry.length))
        : null;
  }

  /** For a page that has all of its span. */
  public void put(PointRead read, Found answer) {
    int bytes = BOUNDS + read.bounds().length + answer.page().bytes();
    if (bytes <= ByteCache.VALUE_BYTES_MAX) {
      ByteBuffer entry = ByteBuffer.allocate(bytes).putLong(answer.from()).putLong(answer.until());
      entry.putInt(layerOf(read)).putInt(read.bounds().length).put(read.bounds());
      answer.page().copyTo(entry);
      memory.offHeap.put(key(read), entry.array());
    }
  }

  private long key(PointRead read) {
    owner = owner == 0 || memory.hasExpired(owner) ? memory.newOwner() : owner;
    long hash = Keys.wideHash(read.bounds(), 0, read.bounds().length) + layerOf(read);
    return RowCache.key((int) owner, RowCache.Kind.ANSWER, HashCommon.mix(hash) >>> Integer.SIZE);
  }

  private static int layerOf(PointRead read) {
    return read.liveOnly() ? ~read.layer() : read.layer();
  }
}
