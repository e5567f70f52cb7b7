package org.branchgraph.core.merge;

import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * What a parent has changed between a branch's old and new fork points. The branch's late commits
 * can be merged on top of its earlier ones only if they have nothing to do with these. Otherwise a
 * value that was changed and changed back, say, would override the parent's.
 */
final class ParentChanges {
  private static final int SPANS_AT_ONCE = 32;

  private final Router router;
  private final ViewReader reader;
  private final Supplier<Deadline> deadline;
  private final ViewDiff changes;
  private @Nullable Boolean undoesStructure;

  ParentChanges(Router router, ViewReader reader, View from, View to, Supplier<Deadline> deadline) {
    this.router = router;
    this.reader = reader;
    this.deadline = deadline;
    changes = new ViewDiff(router, reader, from, to, Part::isMerged).withRemains();
  }

  /**
   * Whether they bear on what the branch has changed between these two views.
   *
   * @param disputed whether settling a conflict may have dropped a link or an entity
   */
  boolean bearOn(View earlier, View later, boolean disputed) {
    ViewDiff late = new ViewDiff(router, reader, earlier, later, Part::isMerged).withRemains();
    return StoredReader.pages(late, deadline).anyMatch(page -> bearOn(page.list(), disputed));
  }

  private boolean bearOn(List<RecordChange> late, boolean disputed) {
    // A merge moves the base. Routes and reachability depend on links that may lie anywhere.
    if (late.stream().anyMatch(change -> change.part() == Part.MERGED)
        || (late.stream().anyMatch(ParentChanges::isStructure)
            && (disputed || undoesStructure()))) {
      return true;
    }
    List<Span> affected = late.stream().flatMap(LargeMerge::affected).distinct().toList();
    return Parallel.map(router.lane(), affected, SPANS_AT_ONCE, this::mayTouch).contains(true);
  }

  /** Not by a memoizing supplier, since a fiber must not wait while it holds a monitor. */
  private boolean undoesStructure() {
    if (undoesStructure == null) {
      undoesStructure =
          StoredReader.pages(changes, deadline)
              .flatMap(page -> page.list().stream())
              .anyMatch(
                  change ->
                      isStructure(change) && (change.before() != null || change.hasRemains()));
    }
    return undoesStructure;
  }

  private boolean mayTouch(Span span) {
    ChangePage first = changes.page(span, 1, deadline.get());
    return !first.list().isEmpty() || !first.resume().isEmpty();
  }

  private static boolean isStructure(RecordChange change) {
    return change.part() != Part.PROP && change.part() != Part.CONTENT;
  }
}
