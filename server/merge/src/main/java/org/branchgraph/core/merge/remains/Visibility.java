package org.branchgraph.core.merge.remains;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;

/**
 * Decides what readers see of an outcome whose values are settled.
 *
 * @param changes the source's, with their remains
 */
public record Visibility(
    MergeKind kind,
    Sides sides,
    StoredSides stored,
    Iterable<ChangePage> changes,
    Resurrection revival,
    Outcome outcome) {
  public void expectArrivals(Picks picks) {
    MergeSide written = outcome.written();
    for (ChangePage page : changes) {
      List<String> ids = new ArrayList<>(new Arrivals(kind, stored).among(page));
      ids.removeAll(picks.entitiesLeftOut(ids));
      revival.expect(ids, written);
    }
  }

  public void revive(CollectedLinkConflicts collectedLinkConflicts, boolean isLimited) {
    if (!isLimited && (kind == MergeKind.MERGE || kind == MergeKind.REBASE)) {
      changes.forEach(page -> collectedLinkConflicts.inSource(page, outcome.written()));
    }
    revival.settle(outcome, collectedLinkConflicts);
  }

  /** Notes what the source has collected or marked as deleted, and the target lacks. */
  public void markPassedOver(Incarnations incarnations) {
    MergeSide merged = sides.target().under(outcome.written());
    for (ChangePage page : changes) {
      List<String> absent =
          merged.missing(
              page.list().stream()
                  .filter(
                      each ->
                          ((each.part() == Part.HEADER && each.before() != null)
                                  || Rebirth.isDeletion(each.key()))
                              && !each.remainsAfter().isEmpty())
                  .map(each -> Keys.entity(each.key()))
                  .toList());
      absent.removeAll(sides.targetAbsences().unexplainedEntities(absent));
      incarnations.passedOver(absent);
    }
  }

  public void rebury(StoredReader reads, View source, Edits edits, WalkMemory memory) {
    Uncollected whole = new Uncollected(reads.reader());
    Supplier<Deadline> deadline = reads.deadline();
    new ReplayedCollection(
            kind,
            sides,
            stored,
            (spans, limit, content) -> whole.read(source, spans, limit, content, deadline.get()),
            remains -> whole.withContent(source, remains, deadline.get()),
            outcome.written(),
            edits)
        .settle(changes, revival.revived(), memory);
  }
}
