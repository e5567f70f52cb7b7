package org.branchgraph.core.view;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Pages of what forks inherit, which never changes. A page is kept with the stamps between which it
 * is known to hold, so that forks made at different stamps share it. One for each node, and
 * thread-safe.
 *
 * <p>An entry lies in a {@link ByteCache}, in chunks. The key of the first is a hash of the layer
 * and the span, plus a small number that tells its versions apart. The other chunks are keyed by a
 * serial number that no other entry has, so an entry is read whole or not at all.
 *
 * <pre>
 * entry = from(8) until(8) serial(8) layer(4) count(4) four offsets(4 each) span resume records
 * </pre>
 */
public final class InheritedCache {
  /** The filters are evicted at random, which no simulated run may come to. */
  private static final int FILTER_BYTES_MIN = 4 << 20;

  private static final int FILTERS_SHARE = 24;
  private static final int VERSIONS_MAX = 8;
  private static final int USUAL_ENTRY_BYTES = 256;
  private static final int CHUNK_BYTES = 2 << 10;
  private static final int CHUNK_BITS = 12;
  private static final int ENTRY_BYTES_MAX = 4 << 20;
  private static final int LARGEST_ENTRIES_MIN = 16;

  /** A part is worth an entry of its own if each use would copy so much more without. */
  private static final int SURPLUS_BYTES_MAX = 1024;

  private static final int FROM = 0;
  private static final int UNTIL = 8;
  private static final int SERIAL = 16;
  private static final int LAYER = 24;
  private static final int COUNT = 28;
  private static final int SPAN_TO = 32;
  private static final int RESUME = 36;
  private static final int RECORDS = 40;
  private static final int END = 44;
  private static final int HEADER_BYTES = 48;

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  final LayerFilters filters;
  final ReadAhead readAhead;
  private final int entryBytesMax;
  private final AtomicLong serials = new AtomicLong();
  private volatile long forgottenSerial;

  /** Made on first use, since most nodes of a large cluster serve no forks. */
  private final Supplier<ByteCache> chunks;

  private final Supplier<Doorkeeper> doorkeeper;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(Math.max(FILTER_BYTES_MIN, bytes / FILTERS_SHARE));
    readAhead = new ReadAhead(this, bytes);
    entryBytesMax = (int) Math.min(ENTRY_BYTES_MAX, bytes / LARGEST_ENTRIES_MIN);
    chunks =
        Suppliers.memoize(
            () -> new ByteCache(Arena.ofAuto(), bytes, CHUNK_BYTES, USUAL_ENTRY_BYTES));
    int entries = HashCommon.nextPowerOfTwo(Math.clamp(bytes / USUAL_ENTRY_BYTES, 8, 1 << 28));
    doorkeeper = Suppliers.memoize(() -> new Doorkeeper(entries / 2));
  }

  /** A revival may have taken back commits that the pages show. */
  public void forgetPages() {
    forgottenSerial = serials.get();
  }

  /** The span as seen from the layer, with all that lies below it. */
  @Nullable Page get(Layer layer, Span span) {
    return getWithin(layer, span, span);
  }

  /** As {@link #get}, from the page of a span that contains this one. */
  @Nullable Page getWithin(Layer layer, Span outer, Span span) {
    Scratch scratch = SCRATCH.get();
    long hash = hash(layer, outer);
    for (int version = 0; version < VERSIONS_MAX; version++) {
      if (!chunks.get().read(hash + version, true, scratch.clear())) {
        return null;
      }
      byte[] first = scratch.array();
      if (isOf(first, layer, outer)
          && longAt(first, FROM) <= layer.stamp()
          && layer.stamp() <= longAt(first, UNTIL)) {
        return cut(scratch, layer, outer, span);
      }
    }
    return null;
  }

  /** Given an entry's first chunk, which often has all of the span. */
  private @Nullable Page cut(Scratch first, Layer layer, Span outer, Span span) {
    byte[] entry = first.array();
    Page part = Pages.copyIfPassed(entry, intAt(entry, RECORDS), first.size(), span);
    if (part != null) {
      return part;
    }
    int end = intAt(entry, END);
    if (end > first.size() && (entry = withOtherChunks(first)) == null) {
      return null;
    }
    int resume = intAt(entry, RESUME);
    int records = intAt(entry, RECORDS);
    ByteString next = ByteString.copyFrom(entry, resume, records - resume);
    part = Pages.within(Pages.of(entry, records, end, intAt(entry, COUNT), next), span);
    part = end > first.size() ? part : Pages.detached(part);
    if (!outer.isWithinEntity() && end - records - part.bytes() > SURPLUS_BYTES_MAX) {
      put(layer, span, part, longAt(entry, FROM), longAt(entry, UNTIL));
    }
    return part;
  }

  private byte @Nullable [] withOtherChunks(Scratch first) {
    Scratch entry = new Scratch();
    entry.extend(intAt(first.array(), END));
    entry.clear().append(first.array(), 0, first.size());
    while (entry.size() < entry.array().length) {
      if (!chunks.get().read(chunkKey(entry.array(), entry.size()), true, entry)) {
        return null;
      }
    }
    return entry.array();
  }

  /** As {@link #put}, unless the cache is full and the span has not been missed before. */
  void offer(Layer layer, Span span, Page page, long from, long until) {
    long hash = hash(layer, span);
    if (!chunks.get().isFull(hash) || doorkeeper.get().admits(hash)) {
      put(layer, span, page, from, until);
    }
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    int spanTo = HEADER_BYTES + span.getFrom().size();
    int resume = spanTo + span.getTo().size();
    int records = resume + page.getResume().size();
    if (records > CHUNK_BYTES || page.bytes() > entryBytesMax - records) {
      return;
    }
    ByteBuffer entry = ByteBuffer.allocate(records + page.bytes());
    entry.putLong(from).putLong(until).putLong(serials.incrementAndGet());
    entry.putInt(layer.id()).putInt(page.getCount());
    entry.putInt(spanTo).putInt(resume).putInt(records).putInt(entry.capacity());
    span.getFrom().copyTo(entry);
    span.getTo().copyTo(entry);
    page.getResume().copyTo(entry);
    page.getRecords().copyTo(entry);
    byte[] bytes = entry.array();
    for (int at = (bytes.length - 1) & -CHUNK_BYTES; at >= 0; at -= CHUNK_BYTES) {
      long key = at == 0 ? placeFor(layer, span, from, until) : chunkKey(bytes, at);
      chunks.get().put(key, bytes, at, Math.min(bytes.length, at + CHUNK_BYTES));
    }
  }

  /** That of an entry of the same version, or else a free one, or else that of the oldest. */
  private long placeFor(Layer layer, Span span, long from, long until) {
    Scratch other = SCRATCH.get();
    long hash = hash(layer, span);
    long oldest = hash;
    long oldestSerial = Long.MAX_VALUE;
    for (int version = 0; version < VERSIONS_MAX; version++) {
      if (!chunks.get().read(hash + version, false, other.clear())
          || !isOf(other.array(), layer, span)
          || (from <= longAt(other.array(), FROM) && longAt(other.array(), UNTIL) <= until)) {
        return hash + version;
      } else if (longAt(other.array(), SERIAL) < oldestSerial) {
        oldestSerial = longAt(other.array(), SERIAL);
        oldest = hash + version;
      }
    }
    return oldest;
  }

  private boolean isOf(byte[] entry, Layer layer, Span span) {
    return longAt(entry, SERIAL) > forgottenSerial
        && intAt(entry, LAYER) == layer.id()
        && span.hasBounds(entry, HEADER_BYTES, intAt(entry, SPAN_TO), intAt(entry, RESUME));
  }

  /** Negative, as no hash is. */
  private static long chunkKey(byte[] entry, int offset) {
    return ~(longAt(entry, SERIAL) << CHUNK_BITS | offset / CHUNK_BYTES);
  }

  private static long hash(Layer layer, Span span) {
    return HashCommon.murmurHash3(span.wideHash() + layer.id()) >>> 2;
  }

  private static int intAt(byte[] entry, int offset) {
    return (int) Slice.INT.get(entry, offset);
  }

  private static long longAt(byte[] entry, int offset) {
    return (long) Slice.LONG.get(entry, offset);
  }
}
