package org.branchgraph.core.view;

import java.util.ArrayList;
import java.util.Iterator;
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
  private Iterator<@Nullable Page> ahead;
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
    ahead = firstPages.iterator();
  }

  public boolean hasNext() {
    return next < spans.size();
  }

  /** Hands over each page of the next span, with the part of the span that was left before it. */
  public void next(BiConsumer<Span, Page> visitor) {
    Span span = spans.get(next);
    Page page = ahead.hasNext() ? ahead.next() : null;
    if (page == null || page.getResume().equals(span.getFrom())) {
      List<Page> pages =
          source.apply(spans.subList(next, Math.min(spans.size(), next + SPANS_PER_READ)));
      page = pages.getFirst();
      ahead = new ArrayList<@Nullable Page>(pages.subList(1, pages.size())).iterator();
    }
    next++;
    visitor.accept(span, page);
    for (Span rest = Spans.after(span, page); rest != null; rest = Spans.after(rest, page)) {
      page = source.apply(List.of(rest)).getFirst();
      visitor.accept(rest, page);
    }
  }
}
