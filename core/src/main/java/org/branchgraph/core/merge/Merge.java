package org.branchgraph.core.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Works out one merge, from a snapshot of the source into one of the target. */
final class Merge {
  private static final int PAGE_RECORDS_MAX = 2500;
  private static final int PAGE_BYTES = 4 << 20;

  /** A small change can bring a large entity with it, so pages start small. */
  private static final int FIRST_PAGE_RECORDS = 64;

  private final Gateway gateway;
  private final MergeRequest request;
  private final Snapshot from;
  private final Supplier<Deadline> deadline;
  private final Side target;
  private final Conflicts conflicts = new Conflicts();
  private boolean sourceHasChanges;
  private long hashesDone;
  private @Nullable MergeResult earlier;

  /** Each read may take until the next deadline that is supplied. */
  Merge(
      Gateway gateway,
      MergeRequest request,
      Snapshot from,
      Side target,
      Supplier<Deadline> deadline) {
    this.gateway = gateway;
    this.request = request;
    this.from = from;
    this.target = target;
    this.deadline = deadline;
  }

  /** Whether this request has been merged before, so that the result has its stamp already. */
  boolean isRepeat() {
    return earlier != null;
  }

  boolean isStopped() {
    return conflicts.any() && request.getPrefer() == MergeRequest.Side.NEITHER;
  }

  /** Whether the outcome is to be committed. */
  boolean isWanted() {
    return !isRepeat() && !isStopped() && !request.getDryRun();
  }

  /** Whether committing makes the source's snapshot the base of later merges. */
  boolean marks() {
    return isWanted() && sourceHasChanges;
  }

  float shareDone() {
    return (float) hashesDone / Spans.HASHES;
  }

  /**
   * Returns the result, which has no stamp unless it is a repeat.
   *
   * @param targetView asked for once the target has been read
   * @param fibers how many may read the target at once
   */
  MergeResult decide(Supplier<View> targetView, int fibers, Outcome outcome) {
    View source = Snapshots.view(gateway.catalog().view(), from);
    List<Span> markers = MergeBase.markersOf(source);
    List<List<Version>> inTarget = target.read(markers);
    Receipts receipts = new Receipts(target, from.getBranch());
    earlier = receipts.find(request.getRequestId());
    if (earlier != null) {
      return earlier;
    }
    markers.forEach(marker -> outcome.keep(marker.getFrom()));
    View base = base(source, targetView.get(), inTarget);
    Sides sides = new Sides(side(base), side(source), target, request.getPrefer());
    ThreeWay threeWay = new ThreeWay(sides, conflicts, outcome);
    List<Snapshot> read = new ArrayList<>(List.of(from));
    if (!base.layers().isEmpty()) {
      read.add(Snapshots.of(base.top().id(), base.stamp()));
    }
    Difference difference = new Difference(gateway, base, source);
    Parallel.forEach(
        gateway.lane(), Slices.of(fibers), fibers, span -> decide(difference, span, threeWay));
    new Snapshots(gateway).reading(read, deadline.get(), catalog -> catalog);

    MergeResult.Builder result = conflicts.result();
    if (!isStopped()) {
      result.setEntities(threeWay.entities()).setLinks(threeWay.links());
    }
    if (marks()) {
      MergeBase.markers(source, base, inTarget).forEach(outcome::write);
      receipts
          .issue(request.getRequestId(), result.build(), gateway.clock().now())
          .forEach(outcome::write);
    }
    return result.build();
  }

  private void decide(Difference difference, Span whole, ThreeWay threeWay) {
    int most = Math.min(PAGE_RECORDS_MAX, SmallMerge.recordsMax(request));
    int records = Math.min(FIRST_PAGE_RECORDS, most);
    for (Span span = whole; span != null; ) {
      Difference.Slice changes = difference.page(span, records, deadline.get());
      sourceHasChanges |= !changes.entities().isEmpty() || !changes.links().isEmpty();
      threeWay.decide(changes);
      long bytes = changes.entities().stream().mapToLong(EntityChange::getSerializedSize).sum();
      records =
          Math.clamp(Math.min(4L * records, (long) records * PAGE_BYTES / (bytes + 1)), 1, most);
      Page page = Page.newBuilder().setResume(changes.resume()).build();
      hashesDone += Slices.hashes(Spans.covered(span, page));
      span = Spans.after(span, page);
    }
  }

  private View base(View source, View targetView, List<List<Version>> inTarget) {
    List<List<Version>> inSource = side(source).read(MergeBase.markersOf(targetView));
    // A marker is written after its pin, which this node's copy of the catalog may not have yet.
    CatalogView catalog = gateway.catalog().refresh(deadline.get());
    return MergeBase.find(catalog, source, inSource, targetView, inTarget);
  }

  private Side side(View view) {
    return Side.of(gateway, view, deadline);
  }
}
