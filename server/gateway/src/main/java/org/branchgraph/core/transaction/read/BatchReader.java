package org.branchgraph.core.transaction.read;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.view.SpanReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads a transaction's records for a query, and rescues from the collector all that it returns.
 */
public final class BatchReader {
  public static final int SPANS_MAX = RecordSource.SPANS_PER_READ;

  private final Transaction transaction;
  private final GraphReader reader;
  private final RecordSource source;

  public BatchReader(Transaction transaction, GraphReader reader) {
    this.transaction = transaction;
    this.reader = reader;
    source =
        RecordSource.paidBy(
            transaction.requestBudget(), spans -> transaction.read(spans, 0, false));
  }

  /** The records, without links, of as many of the first entities as fit: of one at least. */
  public List<Page> entities(List<String> ids) {
    List<Span> spans =
        ids.stream()
            .limit(SPANS_MAX)
            .map(id -> Spans.entity(id, Part.HEADER, Part.CONDEMNED))
            .toList();
    List<Page> pages = source.readLeading(spans, Part.OUT);
    transaction.readBarrier().rescue(pages);
    return pages;
  }

  /** The first page of links of as many of the first spans as fit: of one at least. */
  public List<Page> links(List<Span> spans, boolean incoming) {
    List<Page> pages = reader.linkPages(spans, incoming, GraphReader.PAGE_RECORDS);
    int read = 1;
    while (read < pages.size() && !pages.get(read).isUnread(spans.get(read))) {
      read++;
    }
    return pages.subList(0, read);
  }

  /**
   * How many links have an end among these entities. That does not count as a read of the links, or
   * a hub that keeps getting new ones could never be deleted.
   */
  public long countLinksOf(Set<String> ids) {
    LongAdder count = new LongAdder();
    SpanReader links =
        new SpanReader(
            ids.stream().map(id -> Spans.entity(id, Part.OUT, Part.IN)).toList(),
            spans -> transaction.withEdits(spans, transaction.readAtSnapshot(spans)));
    while (links.hasNext()) {
      links.next((_, page) -> count.add(countOnce(page, ids)));
    }
    return count.sum();
  }

  /** A link between two of the entities counts at its source. */
  private int countOnce(Page links, Set<String> ids) {
    transaction.deadline().giveWay("counting the deleted relationships");
    int count = 0;
    for (PageCursor link = PageCursor.of(links); link.valid(); link.next()) {
      ByteString key = link.key();
      count += Keys.part(key) == Part.OUT || !ids.contains(Keys.link(key).getSource()) ? 1 : 0;
    }
    return count;
  }

  /** Whether a {@link #scan} for the type would leap over the other entities. */
  public boolean isRare(String type) {
    return TypeSearch.isRare(transaction, Spans.all(), type);
  }

  /** Lists the entities of a type, or all, within a range of hashes. */
  public Scan scan(@Nullable String type, Span span) {
    return new Scan(type, span);
  }

  /** A listing of entities that is under way. */
  public final class Scan {
    private final @Nullable String type;
    private final Deque<String> toRead = new ArrayDeque<>();
    private @Nullable Span rest;
    private @Nullable Boolean rare;

    private Scan(@Nullable String type, Span span) {
      this.type = type;
      rest = span;
    }

    public boolean isDone() {
      return rest == null && toRead.isEmpty();
    }

    /** The records, without links, of each of the next entities. There may be none. */
    public List<Page> next() {
      if (rest == null || !toRead.isEmpty()) {
        List<Page> pages = entities(List.copyOf(toRead));
        pages.forEach(_ -> toRead.remove());
        return pages.stream().filter(this::isWanted).toList();
      }
      Span span = rest;
      if (rare == null) {
        rare = type != null && TypeSearch.isRare(transaction, span, type);
      }
      boolean narrowed = rare && type != null;
      Page page =
          transaction
              .read(
                  List.of(rare && type != null ? TypeSearch.narrowed(span, type) : span),
                  GraphReader.PAGE_RECORDS,
                  false)
              .getFirst();
      rest = page.isLast() ? null : span.startingAt(GraphReader.nextHeader(page.getResume()));
      List<Page> whole = new ArrayList<>();
      for (Page records : Pages.byEntity(page)) {
        if (isWanted(records)) {
          ByteString header = PageCursor.of(records).key();
          if (narrowed || Keys.sameEntity(header, page.getResume())) {
            toRead.add(Keys.entity(header));
          } else {
            whole.add(Pages.within(records, Spans.upTo(header, Part.CONDEMNED)));
          }
        }
      }
      transaction.readBarrier().rescue(whole);
      return whole;
    }

    private boolean isWanted(Page records) {
      return Messages.exists(records)
          && (type == null || Records.type(PageCursor.of(records).value()).equals(type));
    }
  }
}
