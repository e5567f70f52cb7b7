package org.branchgraph.core.merge.decide;

import java.util.List;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.PageRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.Reviewer;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Opens a merge's snapshots for each page of its {@link Review}. */
public record Reviews(
    Catalog catalog, Clock clock, Router router, Views views, ViewReader reader, HeapBudget heap)
    implements Reviewer {
  @Override
  public DiffPage.Builder page(
      List<View> bases,
      View source,
      @Nullable View target,
      PageRequest request,
      Span span,
      int limit,
      Deadline deadline) {
    View into = target == null ? bases.getFirst() : target;
    StoredReader reads = new StoredReader(router, reader, () -> deadline);
    Uncollected uncollected = new Uncollected(reader);
    try (WalkMemory memory = new WalkMemory(heap)) {
      OpenSides comparison =
          new OpenSides.Opener(catalog, clock, views, reads, uncollected)
              .open(
                  MergeKind.MERGE,
                  MergeRequest.Side.NEITHER,
                  bases,
                  source,
                  () -> into,
                  side -> side,
                  memory);
      Picks picks = Picks.of(request.getOnly(), comparison.sides());
      ReturningEntities returning =
          new ReturningEntities(
              comparison.sides(),
              picks,
              MergeSide.of(reader, source, () -> deadline),
              MergeSide.of(reader, into, () -> deadline));
      Review review = new Review(reads, uncollected, bases, source, comparison, picks, returning);
      if (target == null) {
        return review.withoutTarget(span, limit);
      }
      return request.getReturningCount() == 0
          ? review.page(span, limit)
          : returning.page(request.getReturningList(), span, deadline);
    }
  }
}
