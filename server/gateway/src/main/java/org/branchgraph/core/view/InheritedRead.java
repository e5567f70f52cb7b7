package org.branchgraph.core.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.jspecify.annotations.Nullable;

/** One read of the layers below a branch. It asks them all at once, for what the cache lacks. */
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

    Promise<LayerPages> ask(Layer layer, List<Span> spans, int limit);
  }

  private record Asked(int depth, List<Integer> indexes, Promise<LayerPages> reply) {}

  private final List<Layer> layers;
  private final List<Span> wanted;
  private final @Nullable InheritedCache cache;

  /** One cached page of an entity's body and outgoing links serves its reads and its edits. */
  private final Span[] spans;

  private final Page[] pages;
  private final List<Asked> asked = new ArrayList<>(0);
  private long cachedBytes;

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
    int last = layers.size() - 1;
    for (int depth = 0; depth < last && !missing.isEmpty(); depth++) {
      askIfAny(depth, missing, limit, source);
    }
    if (last > 0) {
      missing.removeIf(index -> takeFromCache(last, index));
    }
    if (!missing.isEmpty() && !layers.get(last).isUnborn()) {
      ask(last, missing, limit, source);
      if (cache != null && spans[missing.getFirst()].isWithinEntity()) {
        source.missed(layers.get(last));
      }
    }
  }

  long cachedWeight() {
    return Pages.COPIES * cachedBytes;
  }

  /** Asks for those of the spans that the layer may have records in. */
  private void askIfAny(int depth, List<Integer> missing, int limit, Source source) {
    Layer layer = layers.get(depth);
    LayerFilters.Filter filter = layer.isUnborn() ? null : source.filter(layer);
    if (filter != null && !filter.isEmpty()) {
      List<Integer> indexes = new ArrayList<>(missing);
      indexes.removeIf(index -> !filter.mayHave(spans[index]));
      if (!indexes.isEmpty()) {
        ask(depth, indexes, limit, source);
      }
    }
  }

  private void ask(int depth, List<Integer> indexes, int limit, Source source) {
    List<Span> some = new ArrayList<>(indexes.size());
    boolean widened = false;
    for (int index : indexes) {
      some.add(spans[index]);
      widened |= isWidened(index);
    }
    Promise<LayerPages> reply =
        source.ask(layers.get(depth), some, widened ? WIDENED_LIMIT : limit);
    asked.add(new Asked(depth, indexes, reply));
  }

  /** Waits for the layers, and returns one page of live records for each span. */
  public List<Page> await() {
    while (!asked.isEmpty()) {
      Asked each = asked.removeLast();
      LayerPages reply = each.reply().await();
      for (int i = 0; i < each.indexes().size(); i++) {
        int index = each.indexes().get(i);
        Page own = reply.pages().get(i);
        pages[index] = Pages.visible(Pages.inheritable(own), pages[index]);
        remember(each.depth(), index, own, reply.validUntil());
      }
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
