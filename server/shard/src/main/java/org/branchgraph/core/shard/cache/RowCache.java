package org.branchgraph.core.shard.cache;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.branchgraph.core.store.ByteCache;
import org.jspecify.annotations.Nullable;

/**
 * A node's memory for rows, which all its replicas share, so that it goes to those that are read.
 * Nearly all is outside the heap. Only the few long rows, which are edited in place, are on it.
 * Thread-safe; a key and its row belong to one lane.
 *
 * <p>A key has room for only the low 29 bits of its owner's number, so those go round in a ring. An
 * owner expires after a quarter of a turn, and while one quarter is given out, the next is cleared
 * of its former owners' entries. The quarter in between lets an expired owner's last loads end.
 */
public final class RowCache {
  private static final int KIND_BITS = 3;
  private static final int OWNER_BITS = Integer.SIZE - KIND_BITS;
  private static final int QUARTERS = 4;
  private static final int OWNERS_PER_QUARTER = (1 << OWNER_BITS) / QUARTERS;
  private static final int OWNERS_PER_STRIPE = OWNERS_PER_QUARTER / ByteCache.STRIPES_MAX;
  private static final int LONG_ROW_OVERHEAD_BYTES = 256;

  /** What an entry holds. */
  enum Kind {
    STATE_ROW,
    OUTGOING_ROW,
    INCOMING_ROW,
    /** The key of a live header, which is a fraction of its row. */
    HEADER_KEY,
    /** A page of a {@link LayerFilter}. */
    FILTER,
    /** An entry of an {@link AnswerCache}. */
    ANSWER
  }

  private record Weighed(ChunkedRow row, int bytes) {}

  final ByteCache offHeap;

  /** The longest unread first. */
  private final Long2ObjectLinkedOpenHashMap<Weighed> longRows =
      new Long2ObjectLinkedOpenHashMap<>();

  private final long heapBytesMax;
  private long heapBytes;

  public RowCache(ByteCache offHeap, long heapBytesMax) {
    this.offHeap = offHeap;
    this.heapBytesMax = heapBytesMax;
  }

  /** A number that nobody has had. Its holder must give it up once it {@link #hasExpired}. */
  public long newOwner() {
    long owner = offHeap.newOwner();
    if (owner % OWNERS_PER_STRIPE == 0) {
      long next = (owner / OWNERS_PER_QUARTER + 1) % QUARTERS;
      LongPredicate isInNext =
          key -> (key >>> (Long.SIZE - OWNER_BITS)) / OWNERS_PER_QUARTER == next;
      offHeap.removeIf((int) (owner % OWNERS_PER_QUARTER / OWNERS_PER_STRIPE), isInNext);
      synchronized (this) {
        LongStream.of(longRows.keySet().toLongArray()).filter(isInNext).forEach(this::removeLong);
      }
    }
    return owner;
  }

  boolean hasExpired(long owner) {
    return offHeap.lastOwner() - owner >= OWNERS_PER_QUARTER;
  }

  @SuppressWarnings("EnumOrdinal") // Never stored.
  static long key(int owner, Kind kind, long hash) {
    return (long) (owner << KIND_BITS | kind.ordinal()) << Integer.SIZE | hash;
  }

  synchronized @Nullable ChunkedRow getLong(long key, boolean use) {
    Weighed held = use ? longRows.getAndMoveToLast(key) : longRows.get(key);
    return held == null ? null : held.row();
  }

  /** Call it again whenever the row has changed. The last row stays, even if it is over budget. */
  synchronized void putLong(long key, ChunkedRow row) {
    Weighed held = new Weighed(row, LONG_ROW_OVERHEAD_BYTES + row.bytes());
    Weighed former = longRows.put(key, held);
    heapBytes += held.bytes() - (former == null ? 0 : former.bytes());
    while (heapBytes > heapBytesMax && longRows.size() > 1) {
      heapBytes -= longRows.removeFirst().bytes();
    }
  }

  synchronized void removeLong(long key) {
    Weighed former = longRows.remove(key);
    heapBytes -= former == null ? 0 : former.bytes();
  }
}
