package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;

import java.util.List;
import org.branchgraph.api.EntityChange;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Checks that nothing is lost with the branch that a restore replaces. */
record UnusedBranch(Catalog catalog, Router router, Views views, ViewReader reader) {
  void require(Branch main, Deadline deadline) {
    long stamp = new Snapshots(catalog, views).settle(List.of(main), deadline);
    View view = Snapshots.view(catalog.view(), main, stamp);
    for (Span span = Spans.all(); span != null; ) {
      Difference.Slice slice =
          new Difference(router, reader, ViewDiff.NOTHING, view).page(span, 16, deadline);
      if (!slice.links().isEmpty()
          || !slice.entities().stream().allMatch(UnusedBranch::isBareRoot)) {
        throw ALREADY_EXISTS.because(
            "'main' holds data; restore into a new cluster, or use `sync --apply` for mirrors");
      }
      span = slice.resume().isEmpty() ? null : Spans.between(slice.resume(), span.getTo());
    }
    requireNoPast(view.top(), deadline);
  }

  /** Retention or a tag may keep what has been deleted. */
  private void requireNoPast(Layer layer, Deadline deadline) {
    int values = 0;
    for (Span span = Spans.all(); span != null; ) {
      Page page = ViewDiff.history(router, reader, layer.spec(1000, false), span, deadline);
      for (Version version : Pages.versions(page)) {
        values += version.hasValue() && Keys.part(version.getKey()).isData() ? 1 : 0;
      }
      // The root's header is the only one of a new branch.
      if (values > 1) {
        throw ALREADY_EXISTS.because(
            "'main' holds data in its past; restore into a new cluster, or one branch with --branch");
      }
      span = Spans.after(span, page);
    }
  }

  private static boolean isBareRoot(EntityChange entity) {
    return entity.getId().equals(Keys.ROOT)
        && entity.getAfter().getPropsCount() == 0
        && entity.getAfter().getContentSize() == 0;
  }
}
