package org.branchgraph.core.view;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;

/** Reads spans to their ends, one after another, and holds no more than one reply at a time. */
public final class SpanReader {
  private static final int SPANS_PER_READ = 1024;

  private final List<Span> spans;
  private final Function<List<Span>, List<Page>> source;

  /** The first pages of the spans from one on. */
  private List<? extends @Nullable Page> ahead;

  private int aheadFrom;
  private int next;

  /** The source gives one page for each span, as {@link ViewReader#read} does. */
  public SpanReader(List<Span> spans, Function<List<Span>, List<Page>> source) {
    this(spans, source, List.of());
  }

  /**
   * @param firstPages of the first spans, as far as they have been read already
   */
  public SpanReader(
      List<Span> spans, Function<List<Span>, List<Page>> source, List<@Nullable Page> firstPages) {
    this.spans = spans;
    this.source = source;
    ahead = firstPages;
  }

  public boolean hasNext() {
    return next < spans.size();
  }

  /** Hands over each page of the next span, with the part of the span that was left before it. */
  public void next(BiConsumer<Span, Page> visitor) {
    Span span = spans.get(next);
    Page page = next - aheadFrom < ahead.size() ? ahead.get(next - aheadFrom) : null;
    if (page == null || page.isUnread(span)) {
      int end = Math.min(spans.size(), next + SPANS_PER_READ);
      List<Page> pages =
          source.apply(end - next == spans.size() ? spans : spans.subList(next, end));
      page = pages.getFirst();
      ahead = pages;
      aheadFrom = next;
    }
    next++;
    visitor.accept(span, page);
    for (Span rest = Spans.after(span, page); rest != null; rest = Spans.after(rest, page)) {
      page = source.apply(List.of(rest)).getFirst();
      visitor.accept(rest, page);
    }
  }
}
