package org.branchgraph.core.transaction.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.Link;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.jspecify.annotations.Nullable;

/** A breadth-first walk along links, which reads many entities of a level at once. */
final class Traversal implements LinkSource.Progress {
  /** An id is held as text, and in both bounds of its span. */
  private static final int BYTES_PER_CHARACTER = 3;

  private static final int OVERHEAD_BYTES_PER_ID = 150;

  private static final int SPARE_SPANS = 32;
  private static final int UNCHECKED_BYTES_MAX = 128 << 10;

  /** With so much waiting for its turn, only the first entity's links are read on. */
  private static final int HELD_BYTES_MAX = 1 << 20;

  /** What is left of one entity's links, and their next page if that has been read. */
  private static final class Listing {
    final Span span;
    @Nullable Page page;
    boolean isFirstPage;
    boolean isHeld;

    Listing(Span span) {
      this.span = span;
    }
  }

  private final GraphReader reader;
  private final Transaction transaction;
  private final Part direction;
  private final Traverse query;
  private final LinkSource links;
  private final Account memory;
  private final long limit;
  private final long starts;
  private final Set<String> seen = new HashSet<>();
  private Deque<String> level = new ArrayDeque<>();
  private Deque<String> nextLevel = new ArrayDeque<>();

  /**
   * The entities of the last read whose links are yet to be followed. Each waits for all links of
   * those before it, so that the order does not depend on where a source ends its pages.
   */
  private final Deque<Listing> unfinished = new ArrayDeque<>();

  private long heldBytes;

  /** It doubles with each read, since any number of links may lead to nothing new. */
  private int leastWanted = 1;

  private long depth;

  /** Of the links in the page under way. */
  private long linkBytes;

  /** Links of the page under way whose sources may have to be rescued from the collector. */
  private final List<Page> unchecked = new ArrayList<>();

  private long uncheckedBytes;
  private long entitiesRead;

  Traversal(GraphReader reader, Traverse query, Account memory) {
    Limits.checkId(query.getStart());
    query.getOtherStartsList().forEach(Limits::checkId);
    Limits.checkName("link type", query.getType());
    this.reader = reader;
    transaction = reader.transaction();
    direction = query.getIncoming() ? Part.IN : Part.OUT;
    this.query = query;
    this.memory = memory;
    limit = query.getLimit() <= 0 ? Long.MAX_VALUE : query.getLimit();
    memory.keep(query.getOtherStartsList().stream().mapToLong(Traversal::bytesFor).sum());
    seen.add(query.getStart());
    nextLevel.add(query.getStart());
    query.getOtherStartsList().stream().filter(seen::add).forEach(nextLevel::add);
    starts = seen.size();
    descend();
    links = reader.linksFor(query, this);
  }

  boolean isDone() {
    return isLevelDone() || reached() >= limit;
  }

  /** Walks on until it has a page of ids, or has used a good part of its time. */
  IdPage.Builder next(Deadline deadline) {
    Deadline pause = deadline.within(deadline.millisLeft() / 4);
    IdPage.Builder page = IdPage.newBuilder();
    linkBytes = 0;
    while (!isDone()) {
      step(page);
      if (isLevelDone()) {
        descend();
      }
      if (page.getIdsCount() >= GraphReader.PAGE_RECORDS
          || linkBytes >= RecordSource.LEADING_BYTES
          || pause.passed()) {
        break;
      }
    }
    rescueSources();
    return page;
  }

  @Override
  public boolean hasReached(String id) {
    return seen.contains(id);
  }

  /** The collector's flag lies next to an entity's links, so one span can have both. */
  @Override
  public Span spanOf(String id) {
    if (!readsFlags()) {
      return Spans.links(id, query.getIncoming(), query.hasType() ? query.getType() : null);
    }
    return query.getIncoming()
        ? Spans.entity(id, Part.IN, Part.SOURCES_CONDEMNED)
        : Spans.entity(id, Part.CONDEMNED, Part.OUT);
  }

  private boolean readsFlags() {
    return !query.hasType() && !transaction.isStrong() && transaction.isPlain();
  }

  @Override
  public long idsLeft() {
    return limit - reached();
  }

  @Override
  public long depth() {
    return depth - 1;
  }

  @Override
  public long levelsLeft() {
    return query.hasMaxDepth()
        ? Integer.toUnsignedLong(query.getMaxDepth()) - depth
        : Long.MAX_VALUE;
  }

  void close() {
    links.close();
    memory.close();
  }

  private void step(IdPage.Builder found) {
    // At first, no more is read than could still be needed.
    int wanted = Math.clamp(idsLeft(), leastWanted, GraphReader.PAGE_RECORDS);
    leastWanted = Math.min(2 * leastWanted, GraphReader.PAGE_RECORDS);
    if (unfinished.isEmpty()) {
      List<String> ids = take(level, Math.min(wanted, entitiesNeeded()));
      ids.forEach(id -> unfinished.add(new Listing(spanOf(id))));
      read(ids, List.copyOf(unfinished), wanted);
      entitiesRead += ids.size();
    } else {
      int most = heldBytes < HELD_BYTES_MAX ? wanted : 1;
      read(
          List.of(),
          unfinished.stream().filter(each -> each.page == null).limit(most).toList(),
          wanted);
    }
    while (reached() < limit
        && !unfinished.isEmpty()
        && unfinished.element().page instanceof Page page) {
      followFirst(page, found);
    }
    holdWaitingPages();
    if (unchecked.size() >= RecordSource.SPANS_PER_READ || uncheckedBytes >= UNCHECKED_BYTES_MAX) {
      rescueSources();
    }
  }

  private void read(List<String> ids, List<Listing> listings, int wanted) {
    List<Page> pages = links.read(ids, listings.stream().map(each -> each.span).toList(), wanted);
    for (int i = 0; i < listings.size(); i++) {
      Listing listing = listings.get(i);
      listing.page = pages.get(i).isUnread(listing.span) ? null : pages.get(i);
      listing.isFirstPage = !ids.isEmpty();
    }
  }

  private void followFirst(Page page, IdPage.Builder found) {
    Listing first = unfinished.remove();
    Page followed = Pages.retain(page, record -> record.part() == direction);
    follow(followed, found);
    boolean unflagged =
        first.isFirstPage
            && readsFlags()
            && page.isLast()
            && followed.getCount() == page.getCount();
    if (!unflagged && followed.getCount() > 0 && transaction.holdsWhatItReads()) {
      unchecked.add(Pages.detached(followed));
      uncheckedBytes += followed.bytes();
    }
    if (first.isHeld) {
      heldBytes -= page.bytes();
      memory.giveBack(page.bytes());
    }
    if (Spans.after(first.span, page) instanceof Span rest) {
      unfinished.addFirst(new Listing(rest));
    }
  }

  /** They may outlast the request that paid for their reply. */
  private void holdWaitingPages() {
    for (Listing listing : unfinished) {
      if (!listing.isHeld && listing.page instanceof Page page && !isDone()) {
        memory.keep(page.bytes());
        heldBytes += page.bytes();
        listing.page = Pages.detached(page);
        listing.isHeld = true;
      }
    }
  }

  /** A quarter more than would reach the limit, if each leads to as many as those so far did. */
  private int entitiesNeeded() {
    double each = (double) entitiesRead / Math.max(1, reached());
    return entitiesRead == 0 ? Integer.MAX_VALUE : (int) (SPARE_SPANS + 1.25 * each * idsLeft());
  }

  private static <T> List<T> take(Deque<T> from, int most) {
    List<T> taken = new ArrayList<>();
    while (!from.isEmpty() && taken.size() < Math.min(most, RecordSource.SPANS_PER_READ)) {
      taken.add(from.remove());
    }
    return taken;
  }

  private void follow(Page page, IdPage.Builder found) {
    long bytes = 0;
    for (PageCursor link = PageCursor.of(page); link.valid() && reached() < limit; link.next()) {
      if (query.getLinks()) {
        Link followed = Records.link(link.version());
        found.addLinks(followed);
        linkBytes += followed.getSerializedSize();
      }
      String id = link.farEnd().toStringUtf8();
      if (seen.add(id)) {
        found.addIds(id);
        nextLevel.add(id);
        bytes += bytesFor(id);
      }
    }
    memory.keep(bytes);
  }

  /** Once for many levels, and always before the client sees them. */
  private void rescueSources() {
    if (!unchecked.isEmpty()) {
      reader.withSourcesRescued(unchecked, query.getIncoming());
    }
    unchecked.clear();
    uncheckedBytes = 0;
  }

  private static long bytesFor(String id) {
    return OVERHEAD_BYTES_PER_ID + (long) BYTES_PER_CHARACTER * id.length();
  }

  private void descend() {
    depth++;
    if (levelsLeft() >= 0) {
      level = nextLevel;
    }
    nextLevel = new ArrayDeque<>();
  }

  private boolean isLevelDone() {
    return level.isEmpty() && unfinished.isEmpty();
  }

  private long reached() {
    return seen.size() - starts;
  }
}
