package org.branchgraph.core.view;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.shard.LayerPages;
import org.jspecify.annotations.Nullable;

/** One read of the layers below a branch. It asks them for what the cache lacks. */
public final class InheritedRead {
  /** In a larger read, such as an import's checks, the rest of each entity is unlikely to help. */
  private static final int WIDENED_SPANS_MAX = 16;

  /** Keeps a look at a header from reading all the links of an entity that has many. */
  private static final int WIDENED_LIMIT = 256;

  /** As with a shard's reply, the spans after so many bytes are left for the next read. */
  private static final int CACHED_BYTES_MAX = 2 << 20;

  /** Where the layers' records come from. */
  interface Source {
    LayerFilters.Filter filter(Layer layer);

    /** Says that single entities were not in the cache, and are being read from the last layer. */
    void missed(Layer layer);

    ScanQueue.Scan scan(Layer layer, List<Span> spans, int limit);

    ScanQueue start(Iterator<ScanQueue.Scan> scans);
  }

  private record Asked(int depth, List<Integer> indexes) {}

  private final List<Layer> layers;
  private final List<Span> wanted;
  private final @Nullable InheritedCache cache;

  /** One cached page of an entity's body and outgoing links serves its reads and its edits. */
  private final Span[] spans;

  private final Page[] pages;
  private final Queue<Asked> asked = new ArrayDeque<>(0);

  /** Null if the cache had everything. */
  private final @Nullable ScanQueue replies;

  private long cachedBytes;
  private long repliedBytes;

  InheritedRead(
      List<Layer> layers,
      List<Span> wanted,
      int limit,
      @Nullable InheritedCache cache,
      Source source) {
    this.layers = layers;
    this.wanted = wanted;
    this.cache = cache;
    spans = new Span[wanted.size()];
    pages = new Page[wanted.size()];
    List<Integer> missing = new ArrayList<>(0);
    for (int i = 0; i < spans.length; i++) {
      spans[i] = wanted.get(i);
      pages[i] = Pages.EMPTY;
      boolean inherits = !layers.isEmpty() && !spans[i].isOwn() && !Spans.isCollectors(spans[i]);
      if (inherits && !takeFromCache(0, i)) {
        missing.add(i);
      }
    }
    replies = missing.isEmpty() ? null : start(missing, limit, source);
  }

  long cachedWeight() {
    return Pages.COPIES * cachedBytes;
  }

  /** What the layers have sent in all, of which the nearer ones may hide much. */
  public long repliedBytes() {
    return repliedBytes;
  }

  private @Nullable ScanQueue start(List<Integer> missing, int limit, Source source) {
    int last = layers.size() - 1;
    List<Integer> missingInLast = last == 0 ? missing : new ArrayList<>(missing);
    if (last > 0) {
      missingInLast.removeIf(index -> takeFromCache(last, index));
    }
    Iterator<ScanQueue.Scan> scans =
        new AbstractIterator<>() {
          private int depth = layers.size();

          @Override
          protected ScanQueue.@Nullable Scan computeNext() {
            while (--depth >= 0) {
              Layer layer = layers.get(depth);
              List<Integer> indexes =
                  layer.isUnborn()
                      ? List.of()
                      : depth == last ? missingInLast : mayBeIn(source.filter(layer), missing);
              if (!indexes.isEmpty()) {
                return scan(depth, indexes, limit, source);
              }
            }
            return endOfData();
          }
        };
    ScanQueue started = scans.hasNext() ? source.start(scans) : null;
    if (cache != null
        && !missingInLast.isEmpty()
        && !layers.get(last).isUnborn()
        && spans[missingInLast.getFirst()].isWithinEntity()) {
      source.missed(layers.get(last));
    }
    return started;
  }

  /** Those of the spans that the layer may have records in, unless they are left unread anyway. */
  private List<Integer> mayBeIn(LayerFilters.Filter filter, List<Integer> missing) {
    if (filter.isEmpty()) {
      return List.of();
    }
    List<Integer> indexes = new ArrayList<>(missing);
    indexes.removeIf(index -> !filter.mayHave(spans[index]) || pages[index].isUnread(spans[index]));
    return indexes;
  }

  /** Asks only as far as the farther layers have been read. */
  private ScanQueue.Scan scan(int depth, List<Integer> indexes, int limit, Source source) {
    List<Span> some = new ArrayList<>(indexes.size());
    boolean widened = false;
    for (int index : indexes) {
      some.add(Spans.covered(spans[index], pages[index]));
      widened |= isWidened(index);
    }
    asked.add(new Asked(depth, indexes));
    return source.scan(layers.get(depth), some, widened ? WIDENED_LIMIT : limit);
  }

  /** Waits for the layers, and returns one page of live records for each span. */
  public List<Page> await() {
    while (replies != null && replies.hasNext()) {
      LayerPages reply = replies.next();
      Asked each = asked.remove();
      for (int i = 0; i < each.indexes().size(); i++) {
        int index = each.indexes().get(i);
        Page own = reply.pages().get(i);
        repliedBytes += own.bytes();
        pages[index] = Pages.visible(Pages.inheritable(own), pages[index]);
        remember(each.depth(), index, own, reply.validUntil());
      }
      replies.folded(Arrays.asList(pages), Arrays.asList(spans));
    }
    for (int i = 0; i < pages.length; i++) {
      if (isWidened(i)) {
        spans[i] = wanted.get(i);
        pages[i] = Pages.within(pages[i], spans[i]);
      }
    }
    return Arrays.asList(pages);
  }

  /** The live records of the branch itself, given its own layer's pages. */
  public List<Page> under(List<Page> own) {
    List<Page> below = await();
    List<Page> visible = new ArrayList<>(own.size());
    for (int i = 0; i < own.size(); i++) {
      visible.add(wanted.get(i).isOwn() ? own.get(i) : Pages.visible(own.get(i), below.get(i)));
    }
    return visible;
  }

  @SuppressWarnings("ReferenceEquality") // A span that stays as it is keeps its identity.
  private boolean isWidened(int index) {
    return spans[index] != wanted.get(index);
  }

  /** The first miss widens the span, and all layers are then asked for the wider one. */
  private boolean takeFromCache(int depth, int index) {
    Layer layer = layers.get(depth);
    // What is cached for a time before a layer's birth is of an earlier branch with its id.
    if (cache == null || layer.isUnborn()) {
      return false;
    }
    Span span = spans[index];
    if (cachedBytes >= CACHED_BYTES_MAX && index > 0) {
      spans[index] = wanted.get(index);
      pages[index] = Pages.unread(spans[index]);
      return true;
    }
    Page page = null;
    if (depth == 0 && spans.length <= WIDENED_SPANS_MAX) {
      spans[index] = Spans.widenedToOwned(span);
      page = isWidened(index) ? cache.getWithin(layer, spans[index], span) : null;
    }
    page = page == null ? cache.get(layer, span) : page;
    if (page == null && depth == layers.size() - 1 && span.isWithinEntity()) {
      Span bucket = cache.readAhead.bucketOf(layer, span);
      // Taken out at its widest, so that one entry serves all uses of the entity.
      Page whole = bucket == null ? null : cache.getWithin(layer, bucket, spans[index]);
      page = whole == null ? null : Pages.within(whole, span);
    }
    if (page != null) {
      spans[index] = span;
      pages[index] = page;
      cachedBytes += page.bytes();
      Fiber.countRecords(1 + page.getCount());
    }
    return page != null;
  }

  /** The nearest layer answers a repeated read in one look-up; the farthest serves all forks. */
  private void remember(int depth, int index, Page own, long validUntil) {
    Span span = spans[index];
    if (cache != null
        && (depth == 0 || depth == layers.size() - 1)
        && span.isWithinEntity()
        && !pages[index].isUnread(span)) {
      long below = depth + 1 < layers.size() ? layers.get(depth + 1).stamp() : 0;
      long from = Math.max(below, Pages.newest(own));
      cache.offer(layers.get(depth), span, pages[index], from, validUntil);
    }
  }
}
