package org.branchgraph.core.query.graph;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * One query's unfinished listings of records, of which a path has one for each step. Their pages
 * are paid for. Past a bound the oldest listings drop theirs, and read on from there if asked.
 */
final class Listings {
  private static final int BYTES_MAX = 2 * PageCache.BYTES_MAX;
  private static final int BYTES_PER_LISTING = 512;

  private final SequencedSet<Listing<?>> holders = new LinkedHashSet<>();
  private final QueryMemory memory;

  Listings(QueryMemory memory) {
    this.memory = memory;
  }

  /** Lists the span, whose first page is given. The caller may stop at any point. */
  <T> Iterator<T> of(
      Span span, Page first, Function<Span, Page> read, Function<PageCursor, T> decode) {
    Listing<T> listing = new Listing<>(span, read, decode);
    listing.hold(first);
    return listing;
  }

  private final class Listing<T> extends AbstractIterator<T> {
    private final Span span;
    private final Function<Span, Page> read;
    private final Function<PageCursor, T> decode;
    private PageCursor record = PageCursor.of(Pages.EMPTY);

    /** What follows the records in hand. */
    private @Nullable Span rest;

    private long paid;

    Listing(Span span, Function<Span, Page> read, Function<PageCursor, T> decode) {
      this.span = span;
      this.read = read;
      this.decode = decode;
    }

    @Override
    protected @Nullable T computeNext() {
      while (!record.valid()) {
        dropPage();
        if (rest == null) {
          return endOfData();
        }
        hold(Pages.detached(read.apply(rest)));
      }
      T next = decode.apply(record);
      record.next();
      return next;
    }

    void hold(Page page) {
      paid = (long) BYTES_PER_LISTING + page.bytes();
      while (memory.bytes() + paid > BYTES_MAX && !holders.isEmpty()) {
        holders.getFirst().dropPage();
      }
      memory.add(paid);
      holders.add(this);
      record = PageCursor.of(page);
      rest = Spans.after(span, page);
    }

    private void dropPage() {
      if (record.valid()) {
        rest = span.startingAt(record.key());
      }
      record = PageCursor.of(Pages.EMPTY);
      holders.remove(this);
      memory.add(-paid);
      paid = 0;
    }
  }
}
