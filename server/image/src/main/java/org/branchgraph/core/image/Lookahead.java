package org.branchgraph.core.image;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.read.LinkSource;
import org.jspecify.annotations.Nullable;

/**
 * For what a walk must read from the shards even though there is an image: all links of {@code
 * main} itself, and a fork's own. The image predicts where the walk goes, and all of that is read
 * in one round, not in one for each level. A wrong prediction costs time only.
 */
final class Lookahead {
  /** A walk that fans out ends before this, and a prediction would take as many rounds as it. */
  private static final int DEPTH_MIN = 12;

  private static final int ROUNDS_MAX = 16;
  private static final long HELD_BYTES_MAX = 4 << 20;
  private static final int ENTRY_BYTES = 200;

  /** A list that was read on a guess may be a hub's, and the walk may end before it. */
  private static final int LINKS_MAX = 256;

  /** Reads a page for each span. */
  interface Reader {
    List<Page> read(List<Span> spans, int limit);
  }

  private final Transaction transaction;
  private final Reader reader;
  private final Scout scout;
  private final LinkSource.Progress progress;
  private final Account memory;
  private final Map<Span, Page> ahead = new HashMap<>();
  private long heldBytes;

  Lookahead(
      Transaction transaction,
      Reader reader,
      Scout scout,
      LinkSource.Progress progress,
      Account memory) {
    this.transaction = transaction;
    this.reader = reader;
    this.scout = scout;
    this.progress = progress;
    this.memory = memory;
  }

  /** A strong transaction would conflict over what was read in vain. */
  boolean predicts() {
    return progress.depth() >= DEPTH_MIN && !transaction.isStrong();
  }

  /** As the reader's pages for these spans, which are those of the entities. */
  List<Page> pages(List<SplitId> ids, List<Span> spans, int limit) {
    if (!predicts()) {
      return reader.read(spans, limit);
    } else if (heldBytes < HELD_BYTES_MAX && !ahead.keySet().containsAll(spans)) {
      readAhead(ids);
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

  private void readAhead(List<SplitId> starts) {
    List<Scout.Stop> route = scout.route(starts);
    for (int round = 0;
        round < ROUNDS_MAX && scout.ask(route, transaction.deadline()).await();
        round++) {
      route = scout.route(starts);
    }
    List<Span> spans =
        route.stream()
            .map(stop -> progress.spanOf(stop.id().text()))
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
