package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.merge.base.Ancestry.Stretch;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.LostCopies;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Finds what a merge compares both sides with: the snapshots that both hold, by descent or through
 * any chain of merges, and that no other such snapshot holds. Mostly there is one. It never
 * guesses.
 */
public final class MergeBase {
  /** Each is compared with the source, and with all the others. */
  private static final int BASES_MAX = 32;

  static final String WAY_OUT =
      "; merge with --from-fork-point, which lists what either side may have put back";

  private final Ancestry ancestry;
  private final CatalogView catalog;
  private final Descents descents;
  private final View source;
  private final View target;
  private final Map<GlobalBranch, Long> offered;
  private final Map<GlobalBranch, Long> held;
  private final DamagedSides damaged;
  private final StoredSnapshots stored;
  private final List<GlobalSnapshot> candidates = new ArrayList<>();

  /**
   * Given what the source and the target hold of each branch. The catalog must be newer than the
   * markers that were read, or it may lack their pins.
   */
  private MergeBase(
      Ancestry ancestry,
      CatalogView catalog,
      View source,
      Map<GlobalBranch, Long> offered,
      View target,
      Map<GlobalBranch, Long> held) {
    this.offered = offered;
    this.held = held;
    this.ancestry = ancestry;
    this.catalog = catalog;
    this.source = source;
    this.target = target;
    descents = new Descents(catalog);
    damaged = new DamagedSides(catalog, source, offered, target, held);
    stored = new StoredSnapshots(catalog, source, damaged.layers());
  }

  public static MergeBase between(
      Ancestry ancestry,
      View source,
      View target,
      MergeSide ofTarget,
      Supplier<CatalogView> freshCatalog) {
    Map<GlobalBranch, Long> offered =
        ancestry.beyond(source, ancestry.held(target, ofTarget, ancestry.descent(source).keySet()));
    Set<GlobalBranch> asked = new LinkedHashSet<>(offered.keySet());
    ancestry.damaged().setAside().forEach(marker -> asked.add(GlobalBranch.of(marker.merged())));
    Map<GlobalBranch, Long> held = ancestry.held(target, ofTarget, asked);
    return new MergeBase(ancestry, freshCatalog.get(), source, offered, target, held);
  }

  public static MergeBase between(Ancestry ancestry, View source, View target, Deadline deadline) {
    return between(
        ancestry,
        source,
        target,
        MergeSide.of(ancestry.reader(), target, () -> deadline),
        () -> ancestry.catalog().refresh(deadline));
  }

  public Map<GlobalBranch, Long> offered() {
    return offered;
  }

  public Map<GlobalBranch, Long> held() {
    return held;
  }

  public List<View> find(MergeRequest request) {
    if (request.getFromForkPoint()) {
      addCommon(ancestry.descent(source), ancestry.descent(target));
    } else {
      addCommon(offered, held);
    }
    if (candidates.isEmpty() && request.getAllowUnrelated()) {
      return List.of(ViewDiff.NOTHING);
    } else if (candidates.isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "the two branches have no common history that this cluster knows of; --allow-unrelated"
              + " merges them from an empty base, which sees nothing that either has removed");
    } else if (!request.getFromForkPoint()) {
      requireKnownMerges();
      requireWholeMerges();
      damaged.requireTraceable(WAY_OUT);
    }
    Map<GlobalSnapshot, Map<GlobalBranch, Long>> best = dropHeld();
    for (GlobalSnapshot holder : List.copyOf(candidates)) {
      Map<GlobalBranch, Long> its = best.get(holder);
      if (its != null && candidates.contains(holder)) {
        candidates.removeIf(
            other -> !other.equals(holder) && isHeldInEffect(other, view(holder), its));
      }
    }
    RivalHistories rivals = new RivalHistories(catalog, new Histories(catalog), ancestry, stored);
    for (GlobalSnapshot base : candidates) {
      if (!rivals.sideHad(view(base), source, offered)
          || !rivals.sideHad(view(base), target, held)) {
        if (request.getAllowUnrelated()) {
          return List.of(ViewDiff.NOTHING);
        }
        throw EXPIRED.because(
            ("the sides come from two histories of one cluster, which parted at a return to a copy or a revival,"
                    + " and perhaps only one has all of %s; take what you need with `diff` or `export`,"
                    + " or merge with --allow-unrelated, which makes a conflict of every value that differs"
                    + " and sees nothing that either has removed")
                .formatted(stored.describe(base)));
      }
    }
    return candidates.stream().map(this::view).toList();
  }

  private void addCommon(Map<GlobalBranch, Long> one, Map<GlobalBranch, Long> other) {
    one.forEach(
        (branch, stamp) -> {
          GlobalSnapshot common = branch.at(Math.min(stamp, other.getOrDefault(branch, 0L)));
          if (common.getStamp() > 0 && !ancestry.isOfEarlierBranch(common)) {
            candidates.add(common);
          }
        });
    // The newest mostly holds all the others, but either of two branches may run ahead.
    candidates.sort(
        Comparator.comparingLong(GlobalSnapshot::getStamp)
            .thenComparing(GlobalSnapshot::getBranch)
            .reversed());
  }

  /** Refuses if one side may have merged the other without a marker to show it. */
  private void requireKnownMerges() {
    if (Stream.concat(source.layers().stream(), target.layers().stream())
        .map(layer -> descents.of(Snapshots.branch(catalog, layer.id())))
        .allMatch(descent -> descent.getMergesUnknownUntil() == 0)) {
      return;
    }
    List<Stretch> ours = ancestry.stretches(source, held);
    List<Stretch> theirs =
        ancestry.stretches(target, ancestry.held(source, descents.held(target).keySet()));
    if (mayHaveMerged(ours, theirs) || mayHaveMerged(theirs, ours)) {
      throw EXPIRED.because(
          "the base of this merge is not known: a side comes from a backup or sync by an earlier"
              + " release, which left out its merges"
              + WAY_OUT);
    }
  }

  /** Refuses if the last merge between the sides may be partial, and the one before is unknown. */
  private void requireWholeMerges() {
    for (GlobalSnapshot merged : ancestry.damaged().withoutEarlier()) {
      if (isAboveCommon(merged) && isOfAnAncestor(merged)) {
        throw EXPIRED.because(
            "the base of this merge is not known: a revival may have lost part of the merge of %s%s"
                .formatted(stored.describe(merged), WAY_OUT));
      }
    }
  }

  /** Whether the bases would be later ones if a merge that may be partial was in fact whole. */
  public boolean mayBeTooOld(List<View> bases) {
    return ancestry.damaged().setAside().stream()
        .filter(marker -> bases.stream().noneMatch(base -> includes(base, marker)))
        .anyMatch(marker -> couldBeBase(marker.merged()));
  }

  private boolean couldBeBase(GlobalSnapshot merged) {
    return isAboveCommon(merged)
        && (isOfAnAncestor(merged)
            || isHeldByASide(merged)
            || mayBothHoldMore(GlobalBranch.of(merged)));
  }

  /** Whether both sides hold more of the branch than their bases, if doubtful merges were whole. */
  private boolean mayBothHoldMore(GlobalBranch branch) {
    long ours = offered.getOrDefault(branch, 0L);
    long theirs = held.getOrDefault(branch, 0L);
    return Math.min(
            Math.max(ours, lastDoubtful(source, branch)),
            Math.max(theirs, lastDoubtful(target, branch)))
        > Math.min(ours, theirs);
  }

  private long lastDoubtful(View side, GlobalBranch branch) {
    return ancestry.damaged().setAside().stream()
        .filter(marker -> includes(side, marker) && GlobalBranch.of(marker.merged()).equals(branch))
        .mapToLong(marker -> marker.merged().getStamp())
        .reduce(0, Math::max);
  }

  private static boolean includes(View view, DamagedMarkers.SetAside marker) {
    return ViewDiff.layerOf(view, marker.layer()) instanceof Layer layer
        && layer.stamp() >= marker.stamp();
  }

  private boolean isAboveCommon(GlobalSnapshot merged) {
    return !isIn(offered, merged) || !isIn(held, merged);
  }

  private boolean isHeldByASide(GlobalSnapshot merged) {
    return isIn(offered, merged) || isIn(held, merged);
  }

  private static boolean isIn(Map<GlobalBranch, Long> holds, GlobalSnapshot snapshot) {
    return snapshot.getStamp() <= holds.getOrDefault(GlobalBranch.of(snapshot), 0L);
  }

  private boolean isOfAnAncestor(GlobalSnapshot merged) {
    return Stream.of(source, target)
        .anyMatch(side -> descents.held(side).containsKey(GlobalBranch.of(merged)));
  }

  /** The last stamp at which either side may have merged the other. */
  public long lastExchange(MergeSide ofTarget) {
    MergeSide ofSource = MergeSide.of(ancestry.reader(), source, ancestry.deadline());
    long trusted =
        Math.max(
            ancestry.lastMerge(source, ofSource, offered.keySet()),
            ancestry.lastMerge(target, ofTarget, offered.keySet()));
    return ancestry.damaged().setAside().stream()
        .filter(marker -> couldBeBase(marker.merged()))
        .mapToLong(DamagedMarkers.SetAside::stamp)
        .reduce(trusted, Math::max);
  }

  private boolean mayHaveMerged(List<Stretch> takers, List<Stretch> others) {
    long unknownUntil = 0;
    for (Stretch taker : takers) {
      long until =
          Math.min(taker.layer().stamp(), descents.of(taker.branch()).getMergesUnknownUntil());
      if (until > start(taker)) {
        unknownUntil = Math.max(unknownUntil, until);
      }
    }
    long end = unknownUntil;
    return others.stream()
        .anyMatch(other -> start(other) < end && descents.isShared(other.branch()));
  }

  private static long start(Stretch stretch) {
    return Math.max(stretch.since(), stretch.branch().getForkedAt());
  }

  /** Drops the candidates that another holds. Returns what those that were asked hold. */
  private Map<GlobalSnapshot, Map<GlobalBranch, Long>> dropHeld() {
    Map<GlobalSnapshot, Map<GlobalBranch, Long>> asked = new HashMap<>();
    while (candidates.size() > 1) {
      GlobalSnapshot holder =
          candidates.stream()
              .filter(each -> !asked.containsKey(each) && stored.view(each).isPresent())
              .findFirst()
              .orElse(null);
      if (holder == null) {
        break;
      } else if (candidates.stream().filter(asked::containsKey).count() == BASES_MAX) {
        throw INVALID_ARGUMENT.because(
            "both sides have separately merged more than " + BASES_MAX + " branches" + WAY_OUT);
      }
      Map<GlobalBranch, Long> its = ancestry.held(view(holder), ancestorsOfCandidates());
      asked.put(holder, its);
      candidates.removeIf(
          other ->
              !other.equals(holder)
                  && other.getStamp() <= its.getOrDefault(GlobalBranch.of(other), 0L));
    }
    return asked;
  }

  private Set<GlobalBranch> ancestorsOfCandidates() {
    Set<GlobalBranch> branches = new LinkedHashSet<>();
    for (GlobalSnapshot candidate : candidates) {
      branches.add(GlobalBranch.of(candidate));
      stored.view(candidate).ifPresent(view -> branches.addAll(ancestry.descent(view).keySet()));
    }
    return branches;
  }

  /** Stamps pass without commits, so an earlier stamp of a branch may be the same snapshot. */
  private boolean isHeldInEffect(
      GlobalSnapshot snapshot, View holder, Map<GlobalBranch, Long> held) {
    return stored
        .views(snapshot)
        .filter(
            view ->
                ancestry.lostPart(view).entrySet().stream()
                    .allMatch(lost -> lost.getValue() <= held.getOrDefault(lost.getKey(), 0L)))
        .anyMatch(
            view ->
                ancestry.unheld(view, held).stream()
                    .allMatch(each -> startsWhole(each, holder) && !ancestry.hasCommit(each)));
  }

  /** After a stamp that is not kept, earlier releases may have pruned all trace of a deletion. */
  private boolean startsWhole(Stretch stretch, View holder) {
    Layer inherited = ViewDiff.layerOf(holder, stretch.layer().id());
    long upgradedAt = descents.of(stretch.branch()).getRemainsSince();
    return (upgradedAt != 0 && stretch.since() >= upgradedAt)
        || stretch.since() <= stretch.branch().getForkedAt()
        || (inherited != null && inherited.stamp() == stretch.since())
        || stored.holds(stretch.branch(), stretch.since());
  }

  /** Runs work on the bases that were found, of which one may be erased meanwhile. */
  public <T> T reading(Supplier<CatalogView> freshCatalog, Supplier<T> work) {
    try {
      return work.get();
    } catch (Failure failure) {
      if (failure.kind() != EXPIRED) {
        throw failure;
      }
      StoredSnapshots now = new StoredSnapshots(freshCatalog.get(), source, damaged.layers());
      for (GlobalSnapshot base : candidates) {
        if (stored.view(base).filter(read -> now.views(base).noneMatch(read::equals)).isPresent()) {
          throw now.view(base).isEmpty()
              ? missing(base)
              : Failure.Kind.UNAVAILABLE.because(
                  "the copy of the base that this merge was reading has been erased; try again");
        }
      }
      throw failure;
    }
  }

  private View view(GlobalSnapshot base) {
    return stored.view(base).orElseThrow(() -> missing(base));
  }

  private Failure missing(GlobalSnapshot base) {
    return EXPIRED.because(
        stored.view(LostCopies.alias(base)).filter(stored::isLost).isPresent()
            ? ("the sides come from two histories of one cluster, and only one has what %s may have lost"
                    + " in a revival or a return to a cold"
                    + " copy; merge it on that branch's own cluster first, within retention")
                .formatted(stored.describe(base))
            : "the base of this merge, %s, is no longer stored%s"
                .formatted(stored.describe(base), WAY_OUT));
  }
}
