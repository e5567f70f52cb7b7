package org.branchgraph.core.merge.decide;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.merge.base.Ancestry;
import org.branchgraph.core.merge.remains.FormerLinks;
import org.branchgraph.core.merge.remains.PrunableRemains;
import org.branchgraph.core.merge.remains.RemainsUnseenByReplay;
import org.branchgraph.core.merge.remains.SweptSnapshot;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.MissingRecords;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.UsersDeletions;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.Views;

/** The snapshots of a merge, as both the merge and its review read them. */
record OpenSides(
    Sides sides, PrunableRemains prunableRemains, FormerLinks formerLinks, SourceChanges changes) {

  /** Opens one comparison, since it tells the reader which remains count. */
  record Opener(
      Catalog catalog, Clock clock, Views views, StoredReader reads, Uncollected uncollected) {
    /**
     * @param checked has a commit check what a side reads of the target
     */
    OpenSides open(
        MergeKind kind,
        MergeRequest.Side prefer,
        List<View> bases,
        View source,
        Supplier<View> target,
        UnaryOperator<MergeSide> checked,
        WalkMemory memory) {
      StoredSides stored =
          new StoredSides(
              bases.stream().map(view -> reads.side(() -> view)).toList(),
              reads.side(() -> source),
              checked.apply(reads.side(target)));
      PrunableRemains prunable = prunableRemains(bases, source, target, prefer);
      uncollected.ignore(new RemainsUnseenByReplay(kind, stored, prunable)::among);
      MissingRecords inSource = absences(side(() -> source), () -> source, bases);
      MissingRecords inTarget = absences(checked.apply(side(target)), target, bases);
      boolean lackMarks =
          bases.stream().anyMatch(view -> !view.withUnkeptImports(catalog.view()).isEmpty());
      Bases base = new Bases(bases.stream().map(view -> side(() -> view)).toList(), lackMarks);
      Sides sides =
          new Sides(base, inSource.side(), inTarget.side(), stored, inSource, inTarget, prefer);
      FormerLinks formerLinks = new FormerLinks(kind, stored, prunable, memory);
      uncollected.removeFormerLinks(formerLinks::removedAmong);
      return new OpenSides(
          sides,
          prunable,
          formerLinks,
          new SourceChanges(reads, uncollected, source, bases, sides, prunable));
    }

    /** Reads the view as if nothing had been collected. */
    MergeSide side(Supplier<View> view) {
      return (spans, limit, content) ->
          uncollected.read(view.get(), spans, limit, content, reads.deadline().get());
    }

    private PrunableRemains prunableRemains(
        List<View> bases, View source, Supplier<View> target, MergeRequest.Side prefer) {
      Ancestry ancestry =
          new Ancestry(catalog, reads.router(), views, reads.reader(), reads.deadline());
      View into = target.get();
      return new PrunableRemains(
          bases.stream()
              .map(view -> new SweptSnapshot(ancestry, view, reads.side(() -> view)))
              .toList(),
          new SweptSnapshot(ancestry, source, reads.side(() -> source)),
          new SweptSnapshot(ancestry, into, reads.side(target)),
          ancestry.partedAt(Stream.concat(bases.stream(), Stream.of(source, into)).toList()),
          prefer);
    }

    private MissingRecords absences(MergeSide side, Supplier<View> view, List<View> bases) {
      MissingRecords.Trust trust =
          MissingRecords.Trust.of(catalog.view(), view.get(), bases, clock.now());
      return new MissingRecords(
          side,
          reads.side(view),
          side(bases::getFirst),
          trust.forgotten().stream().map(each -> reads.side(() -> each)).toList(),
          trust.forgotten().stream()
              .flatMap(
                  each -> UsersDeletions.since(each, view, catalog.view(), reads::side).stream())
              .toList(),
          trust);
    }
  }
}
