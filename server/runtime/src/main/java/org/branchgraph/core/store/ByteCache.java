package org.branchgraph.core.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Short values by 64-bit keys, outside the heap and within a fixed size, the index included. What
 * has not been read lately makes room. Thread-safe.
 */
public final class ByteCache {
  public static final int VALUE_BYTES_MAX = 8 << 10;
  public static final int STRIPES_MAX = 64;

  private static final int SHORT_VALUE_BYTES = 64;
  private static final long STRIPE_BYTES_MIN = 1 << 20;

  private final CacheStripe[] stripes;
  private final AtomicLong owners = new AtomicLong();

  /** Takes the memory from the arena as it fills. */
  public ByteCache(SegmentAllocator arena, long bytes) {
    this(arena, bytes, VALUE_BYTES_MAX, SHORT_VALUE_BYTES);
  }

  /**
   * @param longest no value has more bytes; a power of two
   * @param usual the index has room for values that take at least so many bytes on average
   */
  public ByteCache(SegmentAllocator arena, long bytes, int longest, int usual) {
    stripes =
        new CacheStripe
            [Integer.highestOneBit(Math.clamp(bytes / STRIPE_BYTES_MIN, 1, STRIPES_MAX))];
    // All stripes fill at one rate, and must not all grow at one moment.
    Arrays.setAll(
        stripes,
        i ->
            new CacheStripe(
                arena, bytes / stripes.length, longest, usual, 0.3 + 0.4 * i / stripes.length));
  }

  /** A number that nobody has had, to make keys with. Giving it up drops all its values at once. */
  public long newOwner() {
    return owners.incrementAndGet();
  }

  public long lastOwner() {
    return owners.get();
  }

  /**
   * Appends the value, and returns whether there is one.
   *
   * @param use whether this keeps the value from being evicted
   */
  public boolean read(long key, boolean use, Scratch into) {
    return stripe(key).read(key, use, into);
  }

  /** A copy of the value. Counts as a use. */
  public byte @Nullable [] get(long key) {
    return copy(key, true);
  }

  /** As {@link #get}, but does not keep the value from being evicted. */
  public byte @Nullable [] peek(long key) {
    return copy(key, false);
  }

  private byte @Nullable [] copy(long key, boolean use) {
    Scratch value = new Scratch();
    return read(key, use, value) ? value.array() : null;
  }

  public void put(long key, byte[] value) {
    put(key, value, 0, value.length);
  }

  public void put(long key, byte[] value, int from, int to) {
    stripe(key).put(key, value, from, to - from);
  }

  /** Goes through one of {@link #STRIPES_MAX} parts, so that a caller can spread the work. */
  public void removeIf(int stripe, LongPredicate isUnwanted) {
    if (stripe < stripes.length) {
      stripes[stripe].removeIf(isUnwanted);
    }
  }

  /** Whether a new value under this key would push others out. */
  public boolean isFull(long key) {
    return stripe(key).isFull();
  }

  public void remove(long key) {
    stripe(key).remove(key);
  }

  /** The key's value as words, whichever value it has at the time of each access. */
  public CachedWords words(long key) {
    return new CachedWords(stripe(key), key);
  }

  private CacheStripe stripe(long key) {
    return stripes[(int) HashCommon.murmurHash3(key) & (stripes.length - 1)];
  }
}
