package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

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
  private final List<Revision> newestFirst = new ArrayList<>();

  /** The page has all revisions from this stamp on. */
  private long before;

  private boolean cut;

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
    before = request.getBefore() == 0 ? Long.MAX_VALUE : request.getBefore();
  }

  Revisions of(View present, Deadline deadline) {
    Deadline enough = deadline.halfWithin(PAGE_MILLIS);
    for (View view = present; before > 1 && newestFirst.size() <= limit && !cut; ) {
      RebaseChanges rebase = lastRebase(view);
      long rebasedAt = rebase == null ? 0 : rebase.heir().getRebasedAt();
      if (rebase == null || before > rebasedAt + 1) {
        replayDownTo(rebasedAt, view, deadline);
      } else {
        if (before > rebasedAt) {
          add(revisionBy(rebase, deadline), view, deadline);
        }
        view = rebase.before();
      }
      cut |=
          before > 1
              && !newestFirst.isEmpty()
              && (enough.passed()
                  || newestFirst.stream().mapToLong(Revision::getSerializedSize).sum()
                      > PAGE_BYTES);
    }
    return Revisions.newBuilder()
        .addAllRevisions(Iterables.limit(newestFirst, limit))
        .setMore(cut || newestFirst.size() > limit)
        .build();
  }

  /** The revisions before it are those of the branch that it replaced. */
  private @Nullable RebaseChanges lastRebase(View view) {
    CatalogView catalogView = catalog.view();
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalogView, layer.id());
      if (branch.getRebasedAt() != 0 && branch.getRebasedAt() <= layer.stamp()) {
        return RebaseChanges.of(catalogView, router, reader, branch);
      }
    }
    return null;
  }

  private void replayDownTo(long since, View view, Deadline deadline) {
    VersionReplay replay =
        new VersionReplay(catalog, router, reader, request.getId(), before, limit + SPARE_VERSIONS);
    List<Revision> found = replay.run(view, deadline);
    List<Revision> wanted = found.stream().filter(each -> each.getStamp() > since).toList();
    add(wanted, view, deadline);
    before = Math.max(replay.reached(), since + 1);
    cut = replay.isCut() && wanted.size() == found.size();
  }

  private List<Revision> revisionBy(RebaseChanges rebase, Deadline deadline) {
    Branch heir = rebase.heir();
    return rebase.firstIn(Entities.body(request.getId()), deadline).stream()
        .flatMap(page -> page.entities().stream())
        .map(change -> VersionReplay.revision(catalog.view(), heir, heir.getRebasedAt(), change))
        .toList();
  }

  private void add(List<Revision> older, View view, Deadline deadline) {
    List<Revision> shown = older.subList(0, Math.min(older.size(), limit + 1 - newestFirst.size()));
    newestFirst.addAll(new Attribution(catalog, router).of(shown, view, deadline));
  }
}
