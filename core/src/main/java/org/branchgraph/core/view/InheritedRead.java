package org.branchgraph.core.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReadReply;
import org.jspecify.annotations.Nullable;

/** One read of the layers below a branch. It asks them all at once, for what the cache lacks. */
public final class InheritedRead {
  private record Asked(int depth, List<Integer> indexes, Promise<ReadReply> reply) {}

  private final List<Layer> layers;
  private final List<Span> spans;
  private final @Nullable InheritedCache cache;
  private final Page[] pages;
  private final List<Asked> asked = new ArrayList<>(0);

  InheritedRead(
      List<Layer> layers,
      List<Span> spans,
      @Nullable InheritedCache cache,
      BiPredicate<Layer, Span> mayHave,
      BiFunction<Layer, List<Span>, Promise<ReadReply>> ask) {
    this.layers = layers;
    this.spans = spans;
    this.cache = cache;
    pages = new Page[spans.size()];
    Arrays.fill(pages, Page.getDefaultInstance());
    List<Integer> wanted = new ArrayList<>(spans.size());
    for (int i = 0; i < spans.size() && !layers.isEmpty(); i++) {
      if (!Spans.isCollectors(spans.get(i))) {
        wanted.add(i);
      }
    }
    for (int depth = 0; depth < layers.size() && !wanted.isEmpty(); depth++) {
      Layer layer = layers.get(depth);
      if (isCached(depth)) {
        wanted.removeIf(index -> takeFromCache(layer, index));
      }
      boolean farthest = depth == layers.size() - 1;
      List<Integer> missing = new ArrayList<>(0);
      for (int index : layer.isUnborn() ? List.<Integer>of() : wanted) {
        if (farthest || mayHave.test(layer, spans.get(index))) {
          missing.add(index);
        }
      }
      if (!missing.isEmpty()) {
        asked.add(
            new Asked(depth, missing, ask.apply(layer, missing.stream().map(spans::get).toList())));
      }
    }
  }

  /** Waits for the layers, and returns one page of live records for each span. */
  public List<Page> await() {
    for (Asked each : asked.reversed()) {
      ReadReply reply = each.reply().await();
      for (int i = 0; i < each.indexes().size(); i++) {
        int index = each.indexes().get(i);
        Page own = reply.getPages(i);
        pages[index] = Pages.visible(Pages.inheritable(own), pages[index]);
        remember(each.depth(), index, own, reply.getValidUntil());
      }
    }
    asked.clear();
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

  /** The nearest layer answers a repeated read in one look-up; the farthest serves all forks. */
  private boolean isCached(int depth) {
    return depth == 0 || depth == layers.size() - 1;
  }

  private boolean takeFromCache(Layer layer, int index) {
    Page page = cache == null ? null : cache.get(layer, spans.get(index));
    if (page != null) {
      pages[index] = page;
    }
    return page != null;
  }

  private void remember(int depth, int index, Page own, long validUntil) {
    Span span = spans.get(index);
    if (cache == null
        || !isCached(depth)
        || !Spans.isWithinEntity(span)
        || pages[index].getResume().equals(span.getFrom())) {
      return;
    }
    long from = depth + 1 < layers.size() ? layers.get(depth + 1).stamp() : 0;
    from = Math.max(from, Pages.newest(own));
    cache.put(layers.get(depth), span, pages[index], from, validUntil);
  }
}
