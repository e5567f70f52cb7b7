package org.branchgraph.core.compare;

import java.util.Optional;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/** What a rebase has changed: the difference between the branch that it replaced and its heir. */
public record RebaseChanges(Branch heir, View before, Difference difference) {
  private static final int PAGE_RECORDS = 1000;

  /** Null if the branch has replaced none, or that one is no longer kept. */
  public static @Nullable RebaseChanges of(
      CatalogView catalog, Router router, ViewReader reader, Branch heir) {
    Branch replaced = Rebases.replacedIfKept(catalog, heir);
    if (replaced == null) {
      return null;
    }
    View before = Snapshots.view(catalog, replaced, heir.getRebasedAt() - 1);
    View after = Snapshots.view(catalog, heir, heir.getRebasedAt());
    return new RebaseChanges(heir, before, new Difference(router, reader, before, after));
  }

  /** The first page of the span that has a change. */
  public Optional<Difference.Slice> firstIn(Span whole, Deadline deadline) {
    for (Span span = whole; span != null; ) {
      Difference.Slice page = difference.page(span, PAGE_RECORDS, deadline);
      if (!page.entities().isEmpty() || !page.links().isEmpty()) {
        return Optional.of(page);
      }
      span = Spans.after(span, Pages.EMPTY.resumingAt(page.resume()));
    }
    return Optional.empty();
  }
}
