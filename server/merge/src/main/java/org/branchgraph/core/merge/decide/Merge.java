package org.branchgraph.core.merge.decide;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Selector;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.base.AmbiguousChanges;
import org.branchgraph.core.merge.base.Ancestry;
import org.branchgraph.core.merge.base.MergeBase;
import org.branchgraph.core.merge.base.MergeReceipts;
import org.branchgraph.core.merge.base.Replay;
import org.branchgraph.core.merge.base.SourcePin;
import org.branchgraph.core.merge.remains.CollectedLinkConflicts;
import org.branchgraph.core.merge.remains.Incarnations;
import org.branchgraph.core.merge.remains.PrunableRemains;
import org.branchgraph.core.merge.remains.Repeats;
import org.branchgraph.core.merge.remains.Resurrection;
import org.branchgraph.core.merge.remains.UndoneDeletions;
import org.branchgraph.core.merge.remains.Visibility;
import org.branchgraph.core.merge.route.JunctionRoutes;
import org.branchgraph.core.merge.route.MovedLinks;
import org.branchgraph.core.merge.route.Reroutes;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.ChangePager;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.LaterSteps;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.PaidChanges;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.sync.send.ShardMarker;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Works out one merge, from a snapshot of the source into one of the target. */
public final class Merge {

  public interface Factory {
    Merge create(
        MergeRequest request,
        SourcePin source,
        MergeSide target,
        Supplier<View> targetRead,
        UnaryOperator<MergeSide> checked,
        Supplier<Deadline> deadline);
  }

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final MergeRequest request;
  private final Snapshot from;
  private final @Nullable Replay replay;
  private final MergeKind kind;
  private final LaterSteps deadline;
  private final ChangePager pager;
  private final MergeSide target;
  private final Supplier<View> targetRead;
  private final UnaryOperator<MergeSide> checked;
  private final Uncollected uncollected;
  private final StoredReader reads;
  private final OpenSides.Opener opener;
  private final Conflicts conflicts = new Conflicts();
  private final CutSearch cutSearch;
  private boolean sourceHasCommits;
  private int basesCount = 1;

  private @Nullable MergeResult earlier;

  private @Nullable LateTargetProps lateProps;

  /** Set if the merge removes a link or releases an entity. */
  private @Nullable Sides cutting;

  /**
   * @param targetRead the snapshot at which the target has been read so far
   * @param checked has the commit check what a side reads of the target
   * @param deadline each read may take until the next that is supplied
   */
  public Merge(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      MergeRequest request,
      SourcePin source,
      MergeSide target,
      Supplier<View> targetRead,
      UnaryOperator<MergeSide> checked,
      Supplier<Deadline> deadline) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.request = request;
    from = source.snapshot();
    replay = source.replay();
    boolean intoDraft =
        catalog.view().branchNamed(request.getTarget()) instanceof Branch row
            && !BranchStatus.of(row).hasName();
    kind = MergeKind.of(request, replay != null, intoDraft);
    this.target = target;
    this.targetRead = targetRead;
    this.checked = checked;
    uncollected = new Uncollected(reader);
    cutSearch = new CutSearch(heap);
    this.deadline = new LaterSteps(heap, deadline);
    reads = new StoredReader(router, reader, this.deadline);
    opener = new OpenSides.Opener(catalog, clock, views, reads, uncollected);
    pager = new ChangePager(heap, request, deadline);
  }

  /** Whether this request has been merged before, so that the result has its stamp already. */
  public boolean isRepeat() {
    return earlier != null;
  }

  public boolean isStopped() {
    return conflicts.any() && request.getPrefer() == MergeRequest.Side.NEITHER;
  }

  /** Whether the outcome is to be committed. */
  public boolean isWanted() {
    return !isRepeat() && !isStopped() && !request.getDryRun();
  }

  /** Whether committing makes the source's snapshot the base of later merges. */
  public boolean marks() {
    return isWanted() && sourceHasCommits && !isPartial();
  }

  /** The log shows a replay or a rebase even if the merge has nothing to change. */
  public boolean writes() {
    return isWanted() && (sourceHasCommits || kind != MergeKind.MERGE);
  }

  private boolean isLimited() {
    return !Selector.takesAll(request.getOnly());
  }

  /** Whether the source has changes that the target lacks and is not given. */
  private boolean isPartial() {
    return isLimited() || replay != null;
  }

  public float shareDone() {
    return Math.min(1, (float) pager.hashesDone() / Spans.HASHES / basesCount);
  }

  /**
   * Returns the result, which has no stamp unless it is a repeat.
   *
   * @param targetView asked for once the target has been read
   * @param fibers how many may read the target at once
   */
  public MergeResult decide(Supplier<View> targetView, int fibers, Outcome outcome) {
    View source = Snapshots.view(catalog.view(), from);
    MergeReceipts receipts = new MergeReceipts(target, from.getBranch(), request.getRequestId());
    earlier = receipts.find();
    if (earlier != null) {
      return earlier;
    }
    Edits edits =
        replay == null
            ? mergeAll(source, targetView.get(), fibers, outcome)
            : replay(source, replay.base(), fibers, outcome);
    MergeResult.Builder result = conflicts.result();
    if (!isStopped()) {
      result.setEntities(edits.entities()).setLinks(edits.links());
    }
    if (writes()) {
      receipts.issue(result.build(), catalog, clock).forEach(outcome::write);
    }
    return result.build();
  }

  private Edits mergeAll(View source, View into, int fibers, Outcome outcome) {
    ShardMarker.checkAncestors(catalog, clock, router, source, deadline.get());
    ShardMarker.checkAncestors(catalog, clock, router, into, deadline.get());
    Ancestry ancestry = new Ancestry(catalog, router, views, reader, deadline);
    Supplier<CatalogView> fresh = () -> catalog.refresh(deadline.get());
    MergeBase search = MergeBase.between(ancestry, source, into, target, fresh);
    Map<GlobalBranch, Long> offered = search.offered();
    Map<GlobalBranch, Long> held = search.held();
    offered.keySet().forEach(branch -> outcome.keep(Markers.key(branch)));
    List<View> bases = search.find(request);
    long exchangedUntil = request.getFromForkPoint() ? search.lastExchange(target) : 0;
    Edits edits =
        search.reading(fresh, () -> compare(source, bases, exchangedUntil, fibers, outcome));
    new OwnValues(reads, target, outcome).carry(kind, bases.getFirst(), source);
    if (!request.getFromForkPoint() && search.mayBeTooOld(bases)) {
      long partedAt = ancestry.partedAt(List.of(source, into));
      forEachDifference(source, doubts(source, partedAt, 0)::requireNone);
    }
    // Commits that cancel out count too, since another branch may have taken only the first.
    sourceHasCommits = sourceHasCommits || (isWanted() && ancestry.addsCommits(source, held));
    requireRetained(bases);
    if (marks()) {
      offered.forEach(
          (branch, stamp) -> {
            if (stamp > held.getOrDefault(branch, 0L)) {
              outcome.write(Markers.of(branch.at(stamp)));
            }
          });
    }
    return edits;
  }

  private Edits replay(View source, @Nullable Snapshot base, int fibers, Outcome outcome) {
    List<View> bases = base == null ? List.of() : List.of(Snapshots.view(catalog.view(), base));
    for (View view : Iterables.concat(bases, List.of(source))) {
      if (!MergeSide.of(reader, view, deadline).missing(List.of(Keys.ROOT)).isEmpty()) {
        throw EXPIRED.because(
            "the stamp is from before the cluster was founded; choose a later one");
      }
    }
    Edits edits =
        base == null ? reset(source, outcome) : compare(source, bases, 0, fibers, outcome);
    requireRetained(bases);
    return edits;
  }

  private Edits reset(View source, Outcome outcome) {
    Edits edits = new Edits(outcome);
    BranchReset reset =
        new BranchReset(
            MergeSide.of(reader, source, deadline),
            stored(targetRead).shown(),
            new CollectedLinkConflicts.Side(reads, uncollected, stored(() -> source), () -> source),
            remains -> uncollected.withContent(source, remains, deadline.get()),
            undoneDeletions(),
            incarnations(source, 0, edits),
            edits);
    try (PaidChanges changes =
        pager.records(reads.delta(targetRead.get(), source, Part::isOwned))) {
      reset.write(changes);
    }
    if (CatalogScalar.REVIVALS.in(catalog.view()) > 0) {
      reset.mendIncoming(
          reads.changes(targetRead.get(), source, Part.IN::equals), outcome.written());
    }
    return edits;
  }

  private Incarnations incarnations(View source, long doubtedUntil, Edits edits) {
    return new Incarnations(
        reads.past(() -> source),
        reads.past(targetRead),
        ClusterVersion.marksRebirths(catalog.view()),
        doubtedUntil,
        clock.now(),
        edits);
  }

  private UndoneDeletions undoneDeletions() {
    return new UndoneDeletions(
        stored(targetRead),
        Suppliers.memoize(
            () -> {
              View into = targetRead.get();
              return new Descents(catalog.view()).name(into.top().id(), into.stamp() + 1);
            }));
  }

  private void requireRetained(List<View> bases) {
    List<Snapshot> read = new ArrayList<>(List.of(from));
    bases.stream()
        .filter(base -> !base.layers().isEmpty())
        .forEach(base -> read.add(Snapshots.of(base.top().id(), base.stamp())));
    new Snapshots(catalog, views).reading(read, deadline.get(), catalog -> catalog);
  }

  /** Whether the target's later changes, together with the outcome, cut off what both reach. */
  public boolean cutsOffWith(ChangePage changes, View later, Outcome outcome) {
    return cutting != null
        && cutSearch.run(
            cutting.withTarget(side(() -> later)), outcome, cuts -> cuts.mayLoseBy(changes));
  }

  public LaterSteps laterSteps() {
    return deadline;
  }

  /** Null for a reset. */
  public LateTargetProps.@Nullable Step propsBetween(View earlier, View later, Outcome outcome) {
    return lateProps == null
        ? null
        : lateProps
        .new Step(
            side(() -> earlier), side(() -> later), outcome.written(), this::decidesPropsSingly);
  }

  /** Whether no later step has a say in them. */
  private boolean decidesPropsSingly() {
    return basesCount == 1
        && !isLimited()
        && !request.getFromForkPoint()
        && !uncollected.metReturn()
        && (replay == null || !uncollected.metRemains());
  }

  /** The result, with what the target's late props have made of it. */
  public MergeResult restated(MergeResult result) {
    return lateProps == null ? result : lateProps.restated(result);
  }

  public Version receipt(MergeResult result) {
    return MergeReceipts.of(from.getBranch(), request.getRequestId(), result);
  }

  /** Whether any of the entities would have too many props, with the outcome on a later target. */
  public boolean overfillsAny(List<String> ids, View later, Outcome outcome) {
    return Iterators.any(
        side(() -> later).under(outcome.written()).states(ids),
        state ->
            state != null
                && (state.getSummarized() || !Limits.fit(PropsSize.of(state.getPropsList()))));
  }

  /** The sides may have exchanged changes that the bases lack until that stamp. */
  private Edits compare(
      View source, List<View> views, long exchangedUntil, int fibers, Outcome outcome) {
    basesCount = views.size();
    Edits edits = new Edits(outcome);
    try (WalkMemory memory = new WalkMemory(heap);
        deadline) {
      OpenSides comparison =
          opener.open(kind, request.getPrefer(), views, source, targetRead, checked, memory);
      Sides sides = comparison.sides();
      PrunableRemains prunableRemains = comparison.prunableRemains();
      Incarnations incarnations =
          incarnations(source, prunableRemains.doubtedInSourceAlone(), edits);
      lateProps = new LateTargetProps(sides, conflicts, edits);
      Picks picks = Picks.of(request.getOnly(), sides);
      listDoubts(source, views.getFirst(), exchangedUntil, picks);
      ChunkMerger chunks = new ChunkMerger(sides, picks, target, conflicts, edits, memory);
      ThreeWay threeWay =
          new ThreeWay(
              sides,
              conflicts,
              edits,
              memory,
              reroutes(source, views, sides, picks, edits, memory),
              incarnations,
              collectedLinkConflicts(source, sides, prunableRemains, edits),
              chunks,
              Bases.lackOldImports(catalog.view(), source, views));
      List<Version> formerLinks = new ArrayList<>();
      Counterparts counterparts = new Counterparts(sides, picks, conflicts, edits, memory);
      SourceChanges changes = comparison.changes();
      changes.forEach(
          pager,
          fibers,
          chunks::without,
          link -> {
            memory.take(link.getSerializedSize());
            formerLinks.add(Records.detached(link));
          },
          (page, paid) -> {
            Difference.Slice picked = picks.among(page);
            counterparts.note(page, picked);
            threeWay.decide(picked, paid);
          });
      if (isLimited()) {
        counterparts.settle(
            each ->
                changes.forEach(
                    pager, fibers, chunks::without, _ -> {}, (page, _) -> each.accept(page)),
            threeWay::decideUnselected);
      }
      sourceHasCommits |= changes.metAny();
      deadline.begin();
      threeWay.finish(outcome);
      prunableRemains.listUnproven(picks, conflicts);
      if (uncollected.metReturn() && !isStopped()) {
        carryRepeats(source, views, sides, picks, edits, outcome);
      }
      if (edits.cuts() > 0 && !isStopped()) {
        settleCuts(sides, views.getFirst(), threeWay.dropsSourcesLink(), edits, outcome);
      }
      boolean filled = sides.sourceAbsences().hasFilled() || sides.targetAbsences().hasFilled();
      // An entity that a limited merge brings back may have links to others that it does not.
      if (!isStopped() && (uncollected.metRemains() || filled || isPartial())) {
        Visibility visibility = visibility(source, views, sides, outcome, edits, memory);
        revive(visibility, picks, collectedLinkConflicts(source, sides, prunableRemains, edits));
        visibility.revival().handOn(isPartial() ? List.of() : formerLinks, outcome.written());
        if (kind != MergeKind.MERGE && !isLimited() && !isStopped()) {
          visibility.rebury(reads, source, edits, memory);
        }
        incarnations.handOnDoubts(visibility.revival().revived());
        comparison.formerLinks().markUndone(outcome.written(), edits);
        if (!isPartial()) {
          visibility.markPassedOver(incarnations);
        }
      }
    }
    return edits;
  }

  private void revive(Visibility visibility, Picks picks, CollectedLinkConflicts linkConflicts) {
    if (uncollected.metRemains() && picks.takesWholeEntities()) {
      visibility.expectArrivals(picks);
    }
    visibility.revive(linkConflicts, isLimited());
  }

  private Visibility visibility(
      View source, List<View> bases, Sides sides, Outcome outcome, Edits edits, WalkMemory memory) {
    UnaryOperator<List<Version>> naming =
        replay == null ? UnaryOperator.identity() : undoneDeletions()::rename;
    MergeSide live = MergeSide.of(reader, source, deadline);
    return new Visibility(
        kind,
        sides,
        sides.stored(),
        reads.changes(bases, () -> source, Part::isOwned),
        new Resurrection(sides, live, sides.stored().source(), target, naming, edits, memory),
        outcome);
  }

  private void carryRepeats(
      View source, List<View> bases, Sides sides, Picks picks, Edits edits, Outcome outcome) {
    MergeSide live = MergeSide.of(reader, source, deadline);
    Repeats repeats = new Repeats(sides, live, target, outcome.written(), edits);
    deadline.close();
    for (View base : bases) {
      pager.pageAll(
          router.lane(),
          new Difference(router, reader, base, source),
          1,
          (changes, _) -> repeats.carry(picks.among(changes)));
    }
    deadline.begin();
  }

  private CollectedLinkConflicts collectedLinkConflicts(
      View source, Sides sides, PrunableRemains prunableRemains, Edits edits) {
    return new CollectedLinkConflicts(
        sides,
        prunableRemains,
        new CollectedLinkConflicts.Side(reads, uncollected, sides.stored().source(), () -> source),
        new CollectedLinkConflicts.Side(reads, uncollected, sides.stored().target(), targetRead),
        conflicts,
        edits);
  }

  private Reroutes reroutes(
      View source, List<View> bases, Sides sides, Picks picks, Edits edits, WalkMemory memory) {
    Iterable<ChangePage> ours = reads.changes(bases, () -> source, Part.OUT::equals);
    Iterable<ChangePage> theirs = reads.changes(bases, targetRead, Part.OUT::equals);
    return new Reroutes(
        sides,
        picks,
        conflicts,
        edits,
        new JunctionRoutes(router.lane(), ours, theirs, sides.target(), edits, memory),
        new MovedLinks(router.lane(), ours, theirs, sides, memory),
        memory);
  }

  private void listDoubts(View source, View forkPoint, long exchangedUntil, Picks picks) {
    if (!forkPoint.layers().isEmpty() && exchangedUntil > forkPoint.stamp()) {
      AmbiguousChanges doubts = doubts(source, forkPoint.stamp(), exchangedUntil);
      forEachDifference(source, differences -> doubts.list(picks.among(differences), conflicts));
    }
  }

  private AmbiguousChanges doubts(View source, long forkedAt, long exchangedUntil) {
    return new AmbiguousChanges(stored(() -> source), stored(targetRead), forkedAt, exchangedUntil);
  }

  private void forEachDifference(View source, Consumer<Difference.Slice> slices) {
    Difference all = new Difference(router, reader, targetRead.get(), source, uncollected);
    new ChangePager(heap, request, deadline).page(all, Spans.all(), (it, _) -> slices.accept(it));
  }

  private void settleCuts(
      Sides sides, View base, boolean droppedLink, Edits edits, Outcome outcome) {
    cutting = sides;
    Iterable<ChangePage> targetChanges = reads.changes(List.of(base), targetRead, Part::isOwned);
    // Settling a conflict, or a limit, may have dropped a link that the source added.
    boolean settled = droppedLink || conflicts.any() || isLimited();
    cutSearch.run(
        sides,
        outcome,
        cuts -> {
          cuts.find(edits.cuts(), settled ? null : targetChanges, outcome::expectLongSearch);
          cuts.lost().forEach(conflicts::unreachable);
          if (!isStopped()) {
            cuts.mend(edits);
          }
          return isStopped();
        });
  }

  private MergeSide side(Supplier<View> view) {
    return opener.side(view);
  }

  private MergeSide stored(Supplier<View> view) {
    return reads.side(view);
  }
}
