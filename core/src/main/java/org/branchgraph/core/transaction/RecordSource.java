package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** Somewhere to read live records from. */
@FunctionalInterface
interface RecordSource {
  int SPANS_PER_READ = 1024;

  /** One page for each span. */
  List<Page> read(List<Span> spans);

  /**
   * Reads the first of these spans of single entities, at least one, each until it ends or has
   * reached the given part.
   */
  default List<Page> readLeading(List<Span> spans, Part farEnough) {
    return extend(spans, read(spans.subList(0, Math.min(spans.size(), SPANS_PER_READ))), farEnough);
  }

  /** As {@link #readLeading}, given the spans' first pages. */
  default List<Page> extend(List<Span> spans, List<Page> pages, Part farEnough) {
    List<Page> leading = new ArrayList<>(pages.size());
    for (Page page : pages) {
      Span span = spans.get(leading.size());
      if (page.getResume().equals(span.getFrom())) {
        break;
      }
      while (!hasReached(page.getResume(), farEnough)) {
        Span rest = Spans.between(page.getResume(), span.getTo());
        page = Pages.join(page, read(List.of(rest)).getFirst());
      }
      leading.add(page);
    }
    return leading;
  }

  /** As {@link #readLeading}, for all the spans. */
  default List<Page> readAll(List<Span> spans, Part farEnough) {
    List<Page> pages = new ArrayList<>(spans.size());
    while (pages.size() < spans.size()) {
      pages.addAll(readLeading(spans.subList(pages.size(), spans.size()), farEnough));
    }
    return pages;
  }

  private static boolean hasReached(ByteString resume, Part part) {
    return resume.isEmpty() || Keys.part(resume).compareTo(part) >= 0;
  }
}
