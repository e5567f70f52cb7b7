package org.branchgraph.core.view;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.jspecify.annotations.Nullable;

/**
 * What forks inherit of single entities, which never changes. A page is kept with the stamps
 * between which it is known to hold, so that forks made at different stamps share it. One for each
 * node, and thread-safe.
 *
 * <p>Every read and commit on a fork looks here, so a page has only a few slots to be in, and a hit
 * takes no lock and writes nothing shared. A general cache cost twice the misses in memory.
 */
public final class InheritedCache {
  /** The filters are evicted at random, which no simulated run may come to. */
  private static final int FILTER_BYTES_MIN = 4 << 20;

  private static final int WAYS = 4;
  private static final int BYTES_PER_SLOT = 400;
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  /** Its bytes are the span's two ends, the key to resume at, and the records. */
  private static final class Entry {
    final int hash;
    final int layer;
    final long from;
    final long until;
    final int count;
    final int spanTo;
    final int resume;
    final int records;
    final byte[] bytes;

    /** Since it was last considered for eviction. Races only cost a page its place. */
    boolean used;

    Entry(Layer layer, Span span, Page page, long from, long until) {
      this.layer = layer.id();
      this.from = from;
      this.until = until;
      hash = hash(layer, span);
      count = page.getCount();
      spanTo = span.getFrom().size();
      resume = spanTo + span.getTo().size();
      records = resume + page.getResume().size();
      ByteBuffer all = ByteBuffer.allocate(records + page.getRecords().size());
      span.getFrom().copyTo(all);
      span.getTo().copyTo(all);
      page.getResume().copyTo(all);
      page.getRecords().copyTo(all);
      bytes = all.array();
    }

    boolean isOf(int wantedHash, Layer wanted, Span span) {
      return hash == wantedHash
          && layer == wanted.id()
          && Slice.of(span.getFrom()).matches(bytes, 0, spanTo)
          && Slice.of(span.getTo()).matches(bytes, spanTo, resume);
    }

    Page page() {
      ByteString next = UnsafeByteOperations.unsafeWrap(bytes, resume, records - resume);
      return Pages.of(bytes, records, bytes.length, count, next);
    }

    boolean takeSecondChance() {
      boolean spared = used;
      used = false;
      return spared;
    }
  }

  final LayerFilters filters;
  private final AtomicReferenceArray<@Nullable Entry> slots;
  private final AtomicLong freeBytes;
  private final AtomicInteger hand = new AtomicInteger();
  private final long entryBytesMax;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(Math.max(FILTER_BYTES_MIN, bytes / 8));
    freeBytes = new AtomicLong(bytes - bytes / 8);
    entryBytesMax = bytes / 16;
    int wanted = Math.clamp(bytes / BYTES_PER_SLOT, WAYS, 1 << 28);
    slots = new AtomicReferenceArray<>(HashCommon.nextPowerOfTwo(wanted));
  }

  /** The span as seen from the layer, with all that lies below it. */
  @Nullable Page get(Layer layer, Span span) {
    int hash = hash(layer, span);
    for (int way = 0; way < WAYS; way++) {
      Entry entry = slots.get(slot(hash, way));
      if (entry != null
          && entry.from <= layer.stamp()
          && layer.stamp() <= entry.until
          && entry.isOf(hash, layer, span)) {
        if (!entry.used) {
          entry.used = true;
        }
        return entry.page();
      }
    }
    return null;
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    if (page.getRecords().size() > entryBytesMax) {
      return;
    }
    Entry entry = new Entry(layer, span, page, from, until);
    replace(placeFor(entry, layer, span), entry);
    while (freeBytes.get() < 0) {
      int slot = hand.getAndIncrement() & (slots.length() - 1);
      Entry passed = slots.get(slot);
      if (passed != null && !passed.takeSecondChance()) {
        replace(slot, null);
      }
    }
  }

  /** The slot of the same page with a shorter life, or else an empty one, or else an unused one. */
  private int placeFor(Entry entry, Layer layer, Span span) {
    int empty = -1;
    for (int way = 0; way < WAYS; way++) {
      Entry known = slots.get(slot(entry.hash, way));
      if (known == null) {
        empty = empty < 0 ? way : empty;
      } else if (known.from == entry.from && known.isOf(entry.hash, layer, span)) {
        return slot(entry.hash, way);
      }
    }
    for (int way = 0; way < WAYS && empty < 0; way++) {
      Entry known = slots.get(slot(entry.hash, way));
      empty = known == null || !known.takeSecondChance() ? way : -1;
    }
    return slot(entry.hash, empty < 0 ? WAYS - 1 : empty);
  }

  private void replace(int slot, @Nullable Entry entry) {
    freeBytes.addAndGet(weight(slots.getAndSet(slot, entry)) - weight(entry));
  }

  private static long weight(@Nullable Entry entry) {
    return entry == null ? 0 : ENTRY_OVERHEAD_BYTES + entry.bytes.length;
  }

  private int slot(int hash, int way) {
    return (hash * WAYS + way) & (slots.length() - 1);
  }

  private static int hash(Layer layer, Span span) {
    return HashCommon.mix(span.getFrom().hashCode() * 31 + layer.id());
  }
}
