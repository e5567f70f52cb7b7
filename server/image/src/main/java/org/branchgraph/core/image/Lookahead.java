package org.branchgraph.core.image;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.read.LinkSource;
import org.jspecify.annotations.Nullable;

/**
 * For what a walk must read from the shards even though there is an image: all links of {@code
 * main} itself, and a fork's own. The image predicts where the walk goes, and each round reads all
 * that it has predicted so far, not just one level. A wrong prediction costs time only.
 */
final class Lookahead {
  private static final long HELD_BYTES_MAX = 4 << 20;
  private static final int ENTRY_BYTES = 200;

  /** A list that was read on a guess may be a hub's, and the walk may end before it. */
  private static final int LINKS_MAX = 256;

  /** Reads a page for each span. */
  interface Reader {
    List<Page> read(List<Span> spans, int limit);
  }

  private final Reader reader;
  private final LinkSource.Progress progress;
  private final Account memory;
  private final Map<Span, Page> ahead = new HashMap<>();
  private long heldBytes;

  Lookahead(Reader reader, LinkSource.Progress progress, Account memory) {
    this.reader = reader;
    this.progress = progress;
    this.memory = memory;
  }

  /** Whether it would read these now, and could read more with them. */
  boolean wantsRoute(List<Span> spans) {
    // The start is often a hub, of which more is wanted than of a guess.
    return progress.depth() > 0 && heldBytes < HELD_BYTES_MAX && !ahead.keySet().containsAll(spans);
  }

  /** As the reader's pages for these spans, which are those of the route's starts. */
  List<Page> pages(List<Span> spans, int limit, List<Scout.Stop> route) {
    if (route.size() > spans.size() && wantsRoute(spans)) {
      readAhead(route);
    }
    return ImageSource.withOthers(
        spans, index -> take(spans.get(index)), others -> reader.read(others, limit));
  }

  private @Nullable Page take(Span span) {
    Page page = ahead.remove(span);
    if (page == null) {
      return null;
    }
    heldBytes -= bytesOf(span, page);
    memory.giveBack(bytesOf(span, page));
    return page.isLast() ? page : null;
  }

  private void readAhead(List<Scout.Stop> route) {
    List<Span> spans =
        route.stream()
            .map(stop -> progress.spanOf(stop.id))
            .filter(span -> !ahead.containsKey(span))
            .limit(RecordSource.SPANS_PER_READ)
            .toList();
    List<Page> pages = reader.read(spans, LINKS_MAX);
    for (int i = 0; i < spans.size(); i++) {
      Page page = pages.get(i).isLast() ? Pages.detached(pages.get(i)) : Pages.unread(spans.get(i));
      long bytes = bytesOf(spans.get(i), page);
      if (heldBytes < HELD_BYTES_MAX && memory.tryTake(bytes)) {
        ahead.put(spans.get(i), page);
        heldBytes += bytes;
      }
    }
  }

  private static long bytesOf(Span span, Page page) {
    return ENTRY_BYTES + 2L * span.getFrom().size() + page.bytes();
  }
}
