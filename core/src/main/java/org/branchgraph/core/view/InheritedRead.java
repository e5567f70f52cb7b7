package org.branchgraph.core.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReadReply;
import org.jspecify.annotations.Nullable;

/** One read of the layers below a branch. It asks them all at once, for what the cache lacks. */
public final class InheritedRead {
  /** In a larger read, such as an import's checks, the rest of each entity is unlikely to help. */
  private static final int WIDENED_SPANS_MAX = 16;

  /** Keeps a look at a header from reading all the links of an entity that has many. */
  private static final int WIDENED_LIMIT = 256;

  /** Where the layers' records come from. */
  interface Source {
    /** False only if the layer has no record in the span. */
    boolean mayHave(Layer layer, Span span);

    Promise<ReadReply> ask(Layer layer, List<Span> spans, int limit);
  }

  private record Asked(int depth, List<Integer> indexes, Promise<ReadReply> reply) {}

  private final List<Layer> layers;
  private final List<Span> wanted;
  private final @Nullable InheritedCache cache;

  /** One cached page of an entity's body and outgoing links serves its reads and its edits. */
  private final Span[] spans;

  private final Page[] pages;
  private final List<Asked> asked = new ArrayList<>(0);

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
    boolean widens = cache != null && spans.length <= WIDENED_SPANS_MAX;
    List<Integer> missing = new ArrayList<>(0);
    for (int i = 0; i < spans.length; i++) {
      spans[i] = wanted.get(i);
      pages[i] = Pages.EMPTY;
      if (!layers.isEmpty() && !Spans.isCollectors(spans[i])) {
        spans[i] = widens ? Spans.widenedToOwned(spans[i]) : spans[i];
        if (!takeFromCache(0, i)) {
          missing.add(i);
        }
      }
    }
    for (int depth = 0; depth < layers.size() && !missing.isEmpty(); depth++) {
      ask(depth, missing, limit, source);
    }
  }

  private void ask(int depth, List<Integer> missing, int limit, Source source) {
    Layer layer = layers.get(depth);
    boolean farthest = depth == layers.size() - 1;
    if (farthest && depth > 0) {
      missing.removeIf(index -> takeFromCache(depth, index));
    }
    List<Integer> indexes = new ArrayList<>(0);
    List<Span> some = new ArrayList<>(0);
    boolean widened = false;
    for (int index : layer.isUnborn() ? List.<Integer>of() : missing) {
      if (farthest || source.mayHave(layer, spans[index])) {
        indexes.add(index);
        some.add(spans[index]);
        widened |= isWidened(index);
      }
    }
    if (!some.isEmpty()) {
      asked.add(
          new Asked(depth, indexes, source.ask(layer, some, widened ? WIDENED_LIMIT : limit)));
    }
  }

  /** Waits for the layers, and returns one page of live records for each span. */
  public List<Page> await() {
    while (!asked.isEmpty()) {
      Asked each = asked.removeLast();
      ReadReply reply = each.reply().await();
      for (int i = 0; i < each.indexes().size(); i++) {
        int index = each.indexes().get(i);
        Page own = reply.getPages(i);
        pages[index] = Pages.visible(Pages.inheritable(own), pages[index]);
        remember(each.depth(), index, own, reply.getValidUntil());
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
      visible.add(Pages.visible(own.get(i), below.get(i)));
    }
    return visible;
  }

  @SuppressWarnings("ReferenceEquality") // A span that stays as it is keeps its identity.
  private boolean isWidened(int index) {
    return spans[index] != wanted.get(index);
  }

  private boolean takeFromCache(int depth, int index) {
    Page page = cache == null ? null : cache.get(layers.get(depth), spans[index]);
    if (page != null) {
      pages[index] = page;
    }
    return page != null;
  }

  /** The nearest layer answers a repeated read in one look-up; the farthest serves all forks. */
  private void remember(int depth, int index, Page own, long validUntil) {
    Span span = spans[index];
    if (cache != null
        && (depth == 0 || depth == layers.size() - 1)
        && Spans.isWithinEntity(span)
        && !pages[index].getResume().equals(span.getFrom())) {
      long below = depth + 1 < layers.size() ? layers.get(depth + 1).stamp() : 0;
      long from = Math.max(below, Pages.newest(own));
      cache.put(layers.get(depth), span, pages[index], from, validUntil);
    }
  }
}
