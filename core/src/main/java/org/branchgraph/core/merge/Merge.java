package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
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
  private boolean sourceHasCommits;
  private int basesCount = 1;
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
    return isWanted() && sourceHasCommits;
  }

  float shareDone() {
    return (float) hashesDone / Spans.HASHES / basesCount;
  }

  /**
   * Returns the result, which has no stamp unless it is a repeat.
   *
   * @param targetView asked for once the target has been read
   * @param fibers how many may read the target at once
   */
  MergeResult decide(Supplier<View> targetView, int fibers, Outcome outcome) {
    View source = Snapshots.view(gateway.catalog().view(), from);
    Receipts receipts = new Receipts(target, from.getBranch());
    earlier = receipts.find(request.getRequestId());
    if (earlier != null) {
      return earlier;
    }
    View into = targetView.get();
    Ancestry ancestry = new Ancestry(gateway, deadline);
    Map<Integer, Long> offered =
        ancestry.beyond(
            source, Ancestry.held(into, target, Lists.transform(source.layers(), Layer::id)));
    Map<Integer, Long> held = Ancestry.held(into, target, offered.keySet());
    offered.keySet().forEach(branch -> outcome.keep(Ancestry.markerKey(branch)));
    List<View> bases =
        request.getFromForkPoint()
            ? List.of(Delta.common(source, into))
            : new MergeBase(ancestry, gateway.catalog().refresh(deadline.get()))
                .find(offered, held);
    ThreeWay threeWay = compare(source, bases, fibers, outcome);
    // Commits that cancel out count too, since another branch may have taken only the first.
    sourceHasCommits = sourceHasCommits || (isWanted() && !ancestry.addsNothing(source, held));
    List<Snapshot> read = new ArrayList<>(List.of(from));
    bases.stream()
        .filter(base -> !base.layers().isEmpty())
        .forEach(base -> read.add(Snapshots.of(base.top().id(), base.stamp())));
    new Snapshots(gateway).reading(read, deadline.get(), catalog -> catalog);

    MergeResult.Builder result = conflicts.result();
    if (!isStopped()) {
      result.setEntities(threeWay.entities()).setLinks(threeWay.links());
    }
    if (marks()) {
      offered.forEach(
          (branch, stamp) -> {
            if (stamp > held.getOrDefault(branch, 0L)) {
              outcome.write(Ancestry.marker(branch, stamp));
            }
          });
      receipts
          .issue(request.getRequestId(), result.build(), gateway.clock().now())
          .forEach(outcome::write);
    }
    return result.build();
  }

  private ThreeWay compare(View source, List<View> views, int fibers, Outcome outcome) {
    basesCount = views.size();
    Bases bases = new Bases(views.stream().map(this::side).toList());
    Sides sides = new Sides(bases, side(source), target, request.getPrefer());
    ThreeWay threeWay = new ThreeWay(sides, conflicts, outcome);
    for (int i = 0; i < views.size(); i++) {
      int base = i;
      Difference difference = new Difference(gateway, views.get(base), source);
      Parallel.forEach(
          gateway.lane(),
          Slices.of(fibers),
          fibers,
          span ->
              page(difference, span, changes -> threeWay.decide(bases.sinceAll(base, changes))));
    }
    return threeWay;
  }

  private void page(Difference difference, Span whole, Consumer<Difference.Slice> decide) {
    int most = Math.min(PAGE_RECORDS_MAX, SmallMerge.recordsMax(request));
    int records = Math.min(FIRST_PAGE_RECORDS, most);
    for (Span span = whole; span != null; ) {
      Difference.Slice changes = difference.page(span, records, deadline.get());
      sourceHasCommits |= !changes.entities().isEmpty() || !changes.links().isEmpty();
      decide.accept(changes);
      long bytes = changes.entities().stream().mapToLong(EntityChange::getSerializedSize).sum();
      records =
          Math.clamp(Math.min(4L * records, (long) records * PAGE_BYTES / (bytes + 1)), 1, most);
      Page page = Page.newBuilder().setResume(changes.resume()).build();
      hashesDone += Slices.hashes(Spans.covered(span, page));
      span = Spans.after(span, page);
    }
  }

  private Side side(View view) {
    return Side.of(gateway, view, deadline);
  }
}
