package org.branchgraph.core.view;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.shard.LayerPages;
import org.jspecify.annotations.Nullable;

/**
 * Reads the farthest inherited layer into the cache in key order, which costs an entity about a
 * hundredth of what a miss does. It is cached in buckets, equal ranges of hashes, which also tell
 * that an id is free.
 *
 * <p>Misses pay for it, a page for every few, so it stops when they do. Ids are hashed, so the
 * first page tells the layer's size, and of a layer far larger than the cache no more is read.
 */
final class ReadAhead {
  private static final int PAGE_RECORDS = 4096;

  private static final int MISSES_BEFORE_FIRST_PAGE = 32;
  private static final int MISSES_PER_PAGE = 2;

  /** Forks that are newer than a pass get another once they have missed so often for each page. */
  private static final int MISSES_PER_PAGE_TO_REPEAT = 8;

  private static final int MISSES_TO_REPEAT_MIN = 4096;
  private static final int BUCKET_BYTES = 4096;
  private static final int BUCKETS_PER_PAGE_MAX = 1024;
  private static final int LAYER_TO_CACHE_MAX = 4;

  private final InheritedCache cache;
  private final long cacheBytes;
  private final Map<Integer, Pass> passes = new ConcurrentHashMap<>();

  ReadAhead(InheritedCache cache, long cacheBytes) {
    this.cache = cache;
    this.cacheBytes = cacheBytes;
  }

  /** The bucket that holds a span within an entity, if that part of the layer has been read. */
  @Nullable Span bucketOf(Layer layer, Span span) {
    Pass pass = passes.get(layer.id());
    long hash = span.hash();
    if (pass == null || hash >= pass.next) {
      return null;
    }
    long from = hash & -pass.width;
    return Spans.hashes(from, from + pass.width);
  }

  void missed(Layer layer, SpareReader reader) {
    Pass pass = passes.computeIfAbsent(layer.id(), unused -> new Pass());
    if (pass.isWorthRepeating(layer)) {
      passes.replace(layer.id(), pass, new Pass());
    } else if (pass.claimPage()) {
      reader
          .start(account -> pass.readPage(layer, reader, account))
          .onDone(unused -> pass.endPage());
    }
  }

  /** One walk through a layer. Only the fiber that has claimed a page changes its position. */
  private final class Pass {
    /** The hashes in a bucket: a power of two, known once {@link #next} has left zero. */
    private volatile long width = Spans.HASHES;

    private volatile long next;
    private long bytes;
    private long newestStamp;
    private int pages;
    private boolean tooLarge;

    private int missesDue = MISSES_BEFORE_FIRST_PAGE;
    private boolean reading;
    private boolean over;

    synchronized boolean isWorthRepeating(Layer layer) {
      return over && layer.stamp() > newestStamp && --missesDue <= 0;
    }

    synchronized boolean claimPage() {
      if (over || --missesDue > 0 || reading) {
        return false;
      }
      missesDue = MISSES_PER_PAGE;
      reading = true;
      return true;
    }

    synchronized void endPage() {
      reading = false;
      // A quarter of the cache is left to the entities in use.
      over = tooLarge || next == Spans.HASHES || bytes >= cacheBytes - cacheBytes / 4;
      if (over) {
        missesDue = Math.max(MISSES_TO_REPEAT_MIN, MISSES_PER_PAGE_TO_REPEAT * pages);
      }
    }

    void readPage(Layer layer, SpareReader reader, Account account) {
      LayerPages reply = reader.page(layer, Spans.hashes(next, pageEnd()), PAGE_RECORDS, account);
      Page stored = reply.pages().getFirst();
      long reached = stored.isLast() ? pageEnd() : Keys.hash(stored.getResume());
      pages++;
      newestStamp = Math.max(newestStamp, layer.stamp());
      if (next == 0) {
        chooseWidth(stored, reached);
      }
      if (!tooLarge) {
        long end = Math.min(pageEnd(), reached & -width);
        PageCursor records = PageCursor.of(stored);
        for (long from = next; from < end; from += width) {
          Span bucket = Spans.hashes(from, from + width);
          Page own = Pages.within(records, bucket, ByteString.EMPTY);
          Page live = Pages.visible(Pages.inheritable(own), Pages.EMPTY);
          cache.put(layer, bucket, live, Pages.newest(own), reply.validUntil());
          bytes += live.bytes();
        }
        // A bucket that does not end within a page has a hub in it, or the end of a shard.
        next = Math.max(end, next + width);
      }
    }

    private long pageEnd() {
      return Math.min(Spans.HASHES, next + BUCKETS_PER_PAGE_MAX * width);
    }

    /** Leaves out the entity at which the page ends, which may be a hub. */
    private void chooseWidth(Page first, long reached) {
      long sample = Pages.within(first, Spans.hashes(0, reached)).bytes();
      long layerBytes = Math.max(1, sample) * Spans.HASHES / Math.max(1, reached);
      tooLarge = layerBytes > LAYER_TO_CACHE_MAX * cacheBytes;
      width =
          Long.highestOneBit(Math.max(1, Spans.HASHES / Math.ceilDiv(layerBytes, BUCKET_BYTES)));
    }
  }
}
