package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;

/** A breadth-first walk along links, which reads many entities of a level at once. */
final class Traversal {
  private static final int BYTES_PER_ID = 400;
  private static final long IDS_MAX = Runtime.getRuntime().maxMemory() / BYTES_PER_ID;

  private final GraphReader reader;
  private final Traverse query;
  private final long limit;
  private final Set<String> seen = new HashSet<>();
  private final Deque<Span> level = new ArrayDeque<>();
  private final List<String> nextLevel = new ArrayList<>();
  private long depth;

  Traversal(GraphReader reader, Traverse query) {
    Limits.checkId(query.getStart());
    Limits.checkName("link type", query.getType());
    this.reader = reader;
    this.query = query;
    limit = query.getLimit() <= 0 ? Long.MAX_VALUE : query.getLimit();
    seen.add(query.getStart());
    nextLevel.add(query.getStart());
    descend();
  }

  boolean isDone() {
    return level.isEmpty() || reached() >= limit;
  }

  /** Walks on until it has a page of ids, or has used a good part of its time. */
  IdPage.Builder next(Deadline deadline) {
    Deadline pause = deadline.within(deadline.millisLeft() / 4);
    IdPage.Builder page = IdPage.newBuilder();
    while (!isDone()) {
      step(page);
      if (level.isEmpty()) {
        descend();
      }
      if (page.getIdsCount() >= GraphReader.PAGE_RECORDS || pause.passed()) {
        break;
      }
    }
    return page;
  }

  private void step(IdPage.Builder found) {
    // No more entities are read than could still be needed.
    int wanted = (int) Math.min(limit - reached(), GraphReader.PAGE_RECORDS);
    List<Span> spans = new ArrayList<>();
    while (!level.isEmpty() && spans.size() < Math.min(wanted, RecordSource.SPANS_PER_READ)) {
      spans.add(level.remove());
    }
    List<Page> pages = reader.linkPages(spans, query.getIncoming(), wanted);
    for (int i = 0; i < spans.size(); i++) {
      for (Version link : pages.get(i).getVersionsList()) {
        String id = Keys.rest(link.getKey()).get(1);
        if (reached() < limit && seen.add(id)) {
          found.addIds(id);
          nextLevel.add(id);
        }
      }
      Span rest = Spans.after(spans.get(i), pages.get(i));
      if (rest != null) {
        level.add(rest);
      }
    }
    if (seen.size() > IDS_MAX) {
      throw INVALID_ARGUMENT.because(
          "the traversal reaches more than the %d entities that this node has memory for; narrow it by type or depth"
              .formatted(IDS_MAX));
    }
  }

  private void descend() {
    if (!query.hasMaxDepth() || ++depth <= Integer.toUnsignedLong(query.getMaxDepth())) {
      String type = query.hasType() ? query.getType() : null;
      nextLevel.forEach(id -> level.add(Spans.links(id, query.getIncoming(), type)));
    }
    nextLevel.clear();
  }

  private long reached() {
    return seen.size() - 1L;
  }
}
