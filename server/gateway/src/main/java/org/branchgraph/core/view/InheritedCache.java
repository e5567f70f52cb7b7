package org.branchgraph.core.view;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.branchgraph.core.graph.CompactPage;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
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
 * and the span. The other chunks are keyed by a serial number that no other entry has, so an entry
 * is read whole or not at all.
 *
 * <p>Forks that were made one by one may each see another version of a busy entity. Those after the
 * first are keyed by the stamp from which they hold as well, and a directory lists these stamps.
 *
 * <pre>
 * entry = from(8) until(8) serial(8) layer(4) length of the entry(4) bounds page
 * </pre>
 */
public final class InheritedCache {
  /** The filters are evicted at random, which no simulated run may come to. */
  private static final int FILTER_BYTES_MIN = 4 << 20;

  private static final int FILTERS_SHARE = 24;
  private static final int VERSIONS_MAX = 256;
  private static final int USUAL_ENTRY_BYTES = 192;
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
  private static final int LENGTH = 28;
  private static final int BOUNDS = 32;

  /** Set in the key of a directory, and in no hash. */
  private static final long DIRECTORY = 1L << 62;

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  final LayerFilters filters;
  final ReadAhead readAhead;
  private final long bytesMax;

  private final int entryBytesMax;
  private final AtomicLong serials = new AtomicLong();
  private volatile long forgottenSerial;

  /** Made on first use, since most nodes of a large cluster serve no forks. */
  private volatile Supplier<ByteCache> chunks;

  private final Supplier<Doorkeeper> doorkeeper;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(Math.max(FILTER_BYTES_MIN, bytes / FILTERS_SHARE));
    readAhead = new ReadAhead(this, bytes);
    entryBytesMax = (int) Math.min(ENTRY_BYTES_MAX, bytes / LARGEST_ENTRIES_MIN);
    bytesMax = bytes;
    chunks = chunksOf(bytes);
    int entries = HashCommon.nextPowerOfTwo(Math.clamp(bytes / USUAL_ENTRY_BYTES, 8, 1 << 28));
    doorkeeper = Suppliers.memoize(() -> new Doorkeeper(entries / 4));
  }

  private static Supplier<ByteCache> chunksOf(long bytes) {
    return Suppliers.memoize(
        () -> new ByteCache(Arena.ofAuto(), bytes, CHUNK_BYTES, USUAL_ENTRY_BYTES));
  }

  /** What it may take together with the parts of images that its node holds. */
  public long bytesMax() {
    return bytesMax;
  }

  /** Empties it, and has it take so much from now on. */
  public void resize(long bytes) {

    chunks = chunksOf(bytes);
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
    Scratch first = SCRATCH.get();
    byte[] bounds = outer.packedBounds();
    long hash = hash(layer, bounds);
    if (!chunks.get().read(hash, true, first.clear())) {
      return null;
    }
    boolean found =
        serves(first, layer, bounds)
            || (readOtherVersion(hash, layer.stamp(), first) && serves(first, layer, bounds));
    return found ? cut(first, BOUNDS + bounds.length, layer, outer, span) : null;
  }

  /** Reads the first chunk of the last version that began at or before the stamp. */
  private boolean readOtherVersion(long hash, long stamp, Scratch into) {
    if (!chunks.get().read(hash | DIRECTORY, true, into.clear())) {
      return false;
    }
    long best = -1;
    for (int at = 0; at < into.size(); at += Long.BYTES) {
      long from = longAt(into.array(), at);
      best = from <= stamp ? Math.max(best, from) : best;
    }
    return best >= 0 && chunks.get().read(versionKey(hash, best), true, into.clear());
  }

  /** Given an entry's first chunk, which often has all of the span. */
  private @Nullable Page cut(Scratch first, int pageAt, Layer layer, Span outer, Span span) {
    byte[] entry = first.array();
    int length = intAt(entry, LENGTH);
    Page part = new CompactPage(entry, pageAt, first.size()).expandPart(outer, span);
    if (part == null && withOtherChunks(first) instanceof byte[] whole) {
      part = new CompactPage(whole, pageAt, length).expandPart(outer, span);
    }
    if (part != null && !outer.isWithinEntity() && length - part.bytes() > SURPLUS_BYTES_MAX) {
      put(layer, span, part, longAt(entry, FROM), longAt(entry, UNTIL));
    }
    return part;
  }

  private byte @Nullable [] withOtherChunks(Scratch first) {
    Scratch entry = new Scratch();
    entry.extend(intAt(first.array(), LENGTH));
    entry.clear().append(first.array(), 0, first.size());
    while (entry.size() < entry.array().length) {
      if (!chunks.get().read(chunkKey(entry.array(), entry.size()), true, entry)) {
        return null;
      }
    }
    return entry.array();
  }

  /** False if the cache is full, and the span has not been missed before. */
  boolean admits(Layer layer, Span span) {
    long hash = hash(layer, span.packedBounds());
    return !chunks.get().isFull(hash) || doorkeeper.get().admits(hash);
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    if (page.bytes() <= entryBytesMax) {
      put(layer, span, CompactPage.of(page, span), from, until);
    }
  }

  void put(Layer layer, Span span, CompactPage page, long from, long until) {
    byte[] bounds = span.packedBounds();
    int pageAt = BOUNDS + bounds.length;
    if (pageAt > CHUNK_BYTES || page.bytes() > entryBytesMax - pageAt) {
      return;
    }
    ByteBuffer entry = ByteBuffer.allocate(pageAt + page.bytes());
    entry.putLong(from).putLong(until).putLong(serials.incrementAndGet());
    page.copyTo(entry.putInt(layer.id()).putInt(entry.capacity()).put(bounds));

    byte[] bytes = entry.array();
    for (int at = (bytes.length - 1) & -CHUNK_BYTES; at >= 0; at -= CHUNK_BYTES) {
      long key = at == 0 ? placeFor(layer, bounds, from, until) : chunkKey(bytes, at);
      chunks.get().put(key, bytes, at, Math.min(bytes.length, at + CHUNK_BYTES));
    }
  }

  /** The span's own key, unless another version has that. */
  private long placeFor(Layer layer, byte[] bounds, long from, long until) {
    Scratch other = SCRATCH.get();
    long hash = hash(layer, bounds);
    if (!chunks.get().read(hash, false, other.clear())
        || !isOf(other, layer, bounds)
        || (from <= longAt(other.array(), UNTIL) && longAt(other.array(), FROM) <= until)) {
      return hash;
    }
    addToDirectory(hash, from);
    return versionKey(hash, from);
  }

  /** The latest comes first. Threads may race, which costs a miss at worst. */
  private void addToDirectory(long hash, long from) {
    Scratch before = SCRATCH.get().clear();
    chunks.get().read(hash | DIRECTORY, false, before);
    int bytes = Math.min(before.size() + Long.BYTES, VERSIONS_MAX * Long.BYTES);
    ByteBuffer stamps = ByteBuffer.allocate(bytes).putLong(from);
    for (int at = 0; at < before.size() && stamps.hasRemaining(); at += Long.BYTES) {
      if (longAt(before.array(), at) != from) {
        stamps.putLong(longAt(before.array(), at));
      }
    }
    chunks.get().put(hash | DIRECTORY, stamps.array(), 0, stamps.position());
  }

  private boolean serves(Scratch entry, Layer layer, byte[] bounds) {
    return isOf(entry, layer, bounds)
        && longAt(entry.array(), FROM) <= layer.stamp()
        && layer.stamp() <= longAt(entry.array(), UNTIL);
  }

  private boolean isOf(Scratch first, Layer layer, byte[] bounds) {
    byte[] entry = first.array();
    int end = BOUNDS + bounds.length;
    return longAt(entry, SERIAL) > forgottenSerial
        && intAt(entry, LAYER) == layer.id()
        && end <= first.size()
        && Arrays.equals(entry, BOUNDS, end, bounds, 0, bounds.length);
  }

  private static long versionKey(long hash, long from) {
    return HashCommon.murmurHash3(hash ^ HashCommon.murmurHash3(from)) >>> 2;
  }

  /** Negative, as no hash is. */
  private static long chunkKey(byte[] entry, int offset) {
    return ~(longAt(entry, SERIAL) << CHUNK_BITS | offset / CHUNK_BYTES);
  }

  private static long hash(Layer layer, byte[] bounds) {
    return HashCommon.murmurHash3(Keys.wideHash(bounds, 0, bounds.length) + layer.id()) >>> 2;
  }

  private static int intAt(byte[] entry, int offset) {
    return (int) Slice.INT.get(entry, offset);
  }

  private static long longAt(byte[] entry, int offset) {
    return (long) Slice.LONG.get(entry, offset);
  }
}
