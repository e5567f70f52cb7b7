package org.branchgraph.core.image;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;

/**
 * For a reader that the image cannot answer, such as one of {@code main} itself. The image only
 * predicts where the walk goes, and all those lists are read from the shards in one round, not in
 * one for each level. A wrong prediction costs time only.
 */
final class PredictedWalk {
  private static final int ROUNDS_MAX = 16;
  private static final long HELD_BYTES_MAX = 4 << 20;
  private static final int ENTRY_BYTES = 200;

  /** A list that was read on a guess may be a hub's, and the walk may end before it. */
  private static final int LINKS_MAX = 256;

  private final Transaction transaction;
  private final Scout scout;
  private final Traverse query;
  private final Account memory;
  private final Map<String, Page> ahead = new HashMap<>();
  private long heldBytes;

  PredictedWalk(Transaction transaction, Scout scout, Traverse query, Account memory) {
    this.transaction = transaction;
    this.scout = scout;
    this.query = query;
    this.memory = memory;
  }

  /** The pages that it can give, by id. */
  Map<String, Page> pages(List<String> ids) {
    List<SplitId> starts = ids.stream().map(SplitId::of).toList();
    if (heldBytes < HELD_BYTES_MAX && !ahead.keySet().containsAll(ids)) {
      readAhead(starts);
    }
    starts.forEach(scout::take);
    Map<String, Page> pages = HashMap.newHashMap(ids.size());
    for (String id : ids) {
      if (ahead.remove(id) instanceof Page page) {
        heldBytes -= bytesOf(id, page);
        memory.giveBack(bytesOf(id, page));
        if (page.isLast()) {
          pages.put(id, page);
        }
      }
    }
    return pages;
  }

  private void readAhead(List<SplitId> starts) {
    List<Scout.Stop> route = scout.route(starts);
    for (int round = 0; round < ROUNDS_MAX && scout.fetch(route, transaction.deadline()); round++) {
      route = scout.route(starts);
    }
    List<String> ids =
        route.stream()
            .map(stop -> stop.id().text())
            .filter(id -> !ahead.containsKey(id))
            .limit(RecordSource.SPANS_PER_READ)
            .toList();
    String type = query.hasType() ? query.getType() : null;
    List<Span> spans = ids.stream().map(id -> Spans.links(id, query.getIncoming(), type)).toList();
    List<Page> pages = transaction.read(spans, LINKS_MAX, false);
    for (int i = 0; i < ids.size(); i++) {
      Page page = pages.get(i).isLast() ? Pages.detached(pages.get(i)) : Pages.unread(spans.get(i));
      long bytes = bytesOf(ids.get(i), page);
      if (heldBytes < HELD_BYTES_MAX && memory.tryTake(bytes)) {
        ahead.put(ids.get(i), page);
        heldBytes += bytes;
      }
    }
  }

  private static long bytesOf(String id, Page page) {
    return ENTRY_BYTES + (long) Pages.TEXT_GROWTH * id.length() + page.bytes();
  }
}
