package org.branchgraph.core.view;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.jspecify.annotations.Nullable;

/**
 * Pages of what forks inherit, which never changes. A page is kept with the stamps between which it
 * is known to hold, so that forks made at different stamps share it. One for each node, and
 * thread-safe.
 *
 * <p>The pages lie in a ring off the heap, where they cost the garbage collector nothing. One that
 * is used shortly before it would be overwritten is appended again.
 */
public final class InheritedCache {
  /** The filters are evicted at random, which no simulated run may come to. */
  private static final int FILTER_BYTES_MIN = 4 << 20;

  private static final int FILTERS_SHARE = 24;

  /** A page's slot is one of so many, which share a cache line. */
  private static final int WAYS = 8;

  private static final int BYTES_PER_SLOT = 512;

  /** A slot is a position in the ring, followed by this many bits of the page's hash. */
  private static final int TAG_BITS = 10;

  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  /** A part is worth an entry of its own if each use would copy so much more without. */
  private static final int SURPLUS_BYTES_MAX = 1024;

  // An entry starts with these fields. Then come the span's ends, the key to resume at, and the
  // records; the last three fields say where all but the first of those start.
  private static final int FROM = 0;
  private static final int UNTIL = 8;
  private static final int LAYER = 16;
  private static final int COUNT = 20;
  private static final int SPAN_TO = 24;
  private static final int RESUME = 28;
  private static final int RECORDS = 32;
  private static final int HEADER_BYTES = 36;

  final LayerFilters filters;
  final ReadAhead readAhead;

  private final ByteRing ring;

  /** Made on first use, since most nodes of a large cluster serve no forks. */
  private final Supplier<AtomicLongArray> slots;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(Math.max(FILTER_BYTES_MIN, bytes / FILTERS_SHARE));
    ring = new ByteRing(bytes);
    readAhead = new ReadAhead(this, ring.capacity());
    int count = HashCommon.nextPowerOfTwo(Math.clamp(bytes / BYTES_PER_SLOT, WAYS, 1 << 28));
    slots = Suppliers.memoize(() -> new AtomicLongArray(count));
  }

  /** The span as seen from the layer, with all that lies below it. */
  @Nullable Page get(Layer layer, Span span) {
    ByteBuffer entry = find(layer, span);
    return entry == null ? null : page(entry);
  }

  /** As {@link #get}, from the page of a span that contains this one. */
  @Nullable Page getWithin(Layer layer, Span outer, Span span) {
    ByteBuffer entry = find(layer, outer);
    if (entry == null) {
      return null;
    }
    Page part = Pages.within(page(entry), span);
    if (entry.capacity() - part.getRecords().size() > SURPLUS_BYTES_MAX) {
      put(layer, span, part, entry.getLong(FROM), entry.getLong(UNTIL));
    }
    return part;
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    int spanTo = HEADER_BYTES + span.getFrom().size();
    int resume = spanTo + span.getTo().size();
    int records = resume + page.getResume().size();
    if (!ring.takes((long) records + page.getRecords().size())) {
      return;
    }
    ByteBuffer entry = ByteBuffer.allocate(records + page.getRecords().size());
    entry.putLong(from).putLong(until).putInt(layer.id()).putInt(page.getCount());
    entry.putInt(spanTo).putInt(resume).putInt(records);
    span.getFrom().copyTo(entry);
    span.getTo().copyTo(entry);
    page.getResume().copyTo(entry);
    page.getRecords().copyTo(entry);

    AtomicLongArray table = slots.get();
    long hash = hash(layer, span);
    int first = firstSlot(table, hash);
    int oldest = first;
    for (int slot = first + 1; slot < first + WAYS; slot++) {
      oldest = table.get(slot) < table.get(oldest) ? slot : oldest;
    }
    append(entry.array(), oldest, hash);
  }

  private void append(byte[] entry, int slot, long hash) {
    slots.get().set(slot, ring.append(entry) << TAG_BITS | (hash & TAG_MASK));
  }

  private @Nullable ByteBuffer find(Layer layer, Span span) {
    AtomicLongArray table = slots.get();
    long hash = hash(layer, span);
    int first = firstSlot(table, hash);
    for (int slot = first; slot < first + WAYS; slot++) {
      long value = table.get(slot);
      long position = value >>> TAG_BITS;
      if (position != 0 && ((value ^ hash) & TAG_MASK) == 0 && holds(position, layer)) {
        byte[] entry = ring.read(position, Integer.MAX_VALUE);
        if (entry != null && isOf(entry, span)) {
          if (ring.isOld(position)) {
            append(entry, slot, hash);
          }
          return ByteBuffer.wrap(entry);
        }
      }
    }
    return null;
  }

  private boolean holds(long position, Layer layer) {
    byte[] start = ring.read(position, HEADER_BYTES);
    if (start == null) {
      return false;
    }
    ByteBuffer header = ByteBuffer.wrap(start);
    return header.getInt(LAYER) == layer.id()
        && header.getLong(FROM) <= layer.stamp()
        && layer.stamp() <= header.getLong(UNTIL);
  }

  private static boolean isOf(byte[] entry, Span span) {
    ByteBuffer header = ByteBuffer.wrap(entry);
    return Slice.of(span.getFrom()).matches(entry, HEADER_BYTES, header.getInt(SPAN_TO))
        && Slice.of(span.getTo()).matches(entry, header.getInt(SPAN_TO), header.getInt(RESUME));
  }

  private static Page page(ByteBuffer entry) {
    int resume = entry.getInt(RESUME);
    int records = entry.getInt(RECORDS);
    ByteString next = UnsafeByteOperations.unsafeWrap(entry.array(), resume, records - resume);
    return Pages.of(entry.array(), records, entry.capacity(), entry.getInt(COUNT), next);
  }

  private static int firstSlot(AtomicLongArray table, long hash) {
    return (int) (hash >>> TAG_BITS) & (table.length() - WAYS);
  }

  /** Spans that start alike get the same slots, since a read that misses one tries another. */
  private static long hash(Layer layer, Span span) {
    long start = HashCommon.murmurHash3(Slice.of(span.getFrom()).hash() + layer.id());
    return start ^ (span.getTo().byteAt(span.getTo().size() - 1) & TAG_MASK);
  }
}
