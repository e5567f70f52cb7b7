package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** One page of an entity's revisions. */
final class RevisionPage {
  private static final int LIMIT_DEFAULT = 100;
  private static final int LIMIT_MAX = 10_000;

  /** Beyond either of these, no further replay is begun. */
  private static final int PAGE_BYTES = 4 << 20;

  private static final long PAGE_MILLIS = 3000;

  /** A version that changes nothing makes no revision. */
  private static final int SPARE_VERSIONS = 100;

  private final Catalog catalog;
  private final Router router;
  private final ViewReader reader;
  private final HistoryRequest request;
  private final int limit;

  RevisionPage(Catalog catalog, Router router, ViewReader reader, HistoryRequest request) {
    Limits.checkId(request.getId());
    if (Integer.compareUnsigned(request.getLimit(), LIMIT_MAX) > 0) {
      throw INVALID_ARGUMENT.because("ask for at most 10,000 revisions, and page with `before`");
    }
    this.catalog = catalog;
    this.router = router;
    this.reader = reader;
    this.request = request;
    limit = request.getLimit() == 0 ? LIMIT_DEFAULT : request.getLimit();
  }

  Revisions of(View view, Deadline deadline) {
    List<Revision> newestFirst = new ArrayList<>();
    long before = request.getBefore() == 0 ? Long.MAX_VALUE : request.getBefore();
    boolean cut = false;
    Deadline enough = deadline.halfWithin(PAGE_MILLIS);
    while (before > 1 && newestFirst.size() <= limit && !cut) {
      VersionReplay replay =
          new VersionReplay(
              catalog, router, reader, request.getId(), before, limit + SPARE_VERSIONS);
      newestFirst.addAll(replay.run(view, deadline));
      before = replay.reached();
      cut =
          replay.isCut()
              || (before > 1
                  && !newestFirst.isEmpty()
                  && (enough.passed()
                      || newestFirst.stream().mapToLong(Revision::getSerializedSize).sum()
                          > PAGE_BYTES));
    }
    Revisions page =
        Revisions.newBuilder()
            .addAllRevisions(Iterables.limit(newestFirst, limit))
            .setMore(cut || newestFirst.size() > limit)
            .build();
    return new Attribution(catalog, router).of(page, view, deadline);
  }
}
