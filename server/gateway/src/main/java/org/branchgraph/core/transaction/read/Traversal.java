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
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.plan.RecordSource;

/** A breadth-first walk along links, which reads many entities of a level at once. */
final class Traversal implements LinkSource.Progress {
  /** An id is held as text, and in both bounds of its span. */
  private static final int BYTES_PER_CHARACTER = 3;

  private static final int OVERHEAD_BYTES_PER_ID = 150;

  private final GraphReader reader;
  private final Traverse query;
  private final LinkSource links;
  private final Account memory;
  private final long limit;
  private final long starts;
  private final Set<String> seen = new HashSet<>();
  private Deque<String> level = new ArrayDeque<>();
  private Deque<String> nextLevel = new ArrayDeque<>();

  /** What pages have left of the links of this level's entities. */
  private final Deque<Span> unfinished = new ArrayDeque<>();

  /** It doubles with each read, since any number of links may lead to nothing new. */
  private int leastWanted = 1;

  private long depth;

  /** Of the links in the page under way. */
  private long linkBytes;

  Traversal(GraphReader reader, Traverse query, Account memory) {
    Limits.checkId(query.getStart());
    query.getOtherStartsList().forEach(Limits::checkId);
    Limits.checkName("link type", query.getType());
    this.reader = reader;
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
    return page;
  }

  @Override
  public boolean hasReached(String id) {
    return seen.contains(id);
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
    List<String> ids = new ArrayList<>();
    List<Span> spans = new ArrayList<>();
    String type = query.hasType() ? query.getType() : null;
    while (!isLevelDone() && spans.size() < Math.min(wanted, RecordSource.SPANS_PER_READ)) {
      if (level.isEmpty()) {
        spans.add(unfinished.remove());
      } else {
        ids.add(level.remove());
        spans.add(Spans.links(ids.getLast(), query.getIncoming(), type));
      }
    }
    List<Page> pages =
        reader.withSourcesRescued(links.read(ids, spans, wanted), query.getIncoming());
    long bytes = 0;
    for (int i = 0; i < spans.size(); i++) {
      for (PageCursor link = PageCursor.of(pages.get(i));
          link.valid() && reached() < limit;
          link.next()) {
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
      Span rest = Spans.after(spans.get(i), pages.get(i));
      if (rest != null) {
        unfinished.add(rest);
      }
    }
    memory.keep(bytes);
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
