package org.branchgraph.core.merge.base;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Descent;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;

/**
 * Works out which merged snapshots can still become a base, from one version of the catalog. A pin
 * serves the target's stamps until a later merge replaces it: those that retention keeps, and those
 * that were forked, tagged or merged. A pin released too early costs a refusal, never a wrong
 * merge.
 */
public final class PinSweep {
  /** Without a limit, two branches that take turns would keep all their merges. */
  private static final int HOPS_MAX = 3;

  /** A fork or a merge chooses its stamp some time before the catalog shows it. */
  private static final long GRACE = 120 * Stamps.SECOND;

  /** Of two branches, how many bases that only retention asks for the catalog has room for. */
  private static final int PAST_BASES_MAX = 32;

  private final CatalogView catalog;
  private final Ages ages;
  private final long recent;
  private final Set<BasePin> found = new LinkedHashSet<>();
  private final List<Pin> otherPins = new ArrayList<>();
  private final Set<BasePin> kept;

  /** With the pin that each new one comes from. */
  private final Map<BasePin, BasePin> handedOn = new HashMap<>();

  private final SetMultimap<Integer, BasePin> byTarget = LinkedHashMultimap.create();
  private final SetMultimap<String, BasePin> byPair = LinkedHashMultimap.create();

  /** For each copy that is gone, the mirrors in which its branch goes on. */
  private final SetMultimap<Integer, Integer> successors = HashMultimap.create();

  public PinSweep(CatalogView catalog, long now) {
    this.catalog = catalog;
    findSuccessors();
    ages = Ages.at(catalog, now);
    recent = Math.max(catalog.horizon(), ages.ago(GRACE));
    catalog
        .rows(CatalogTable.PINS, "")
        .forEach(
            (key, row) -> {
              BasePin pin = BasePin.in(catalog, key);
              if (pin != null && SourcePin.isDecided(catalog, pin)) {
                found.add(pin);
              } else if (!isGone(row.getBranch())) {
                otherPins.add(row);
              }
            });
    kept = new LinkedHashSet<>(found);
    found.forEach(this::index);
    handOn();
    int before;
    do {
      before = kept.size();
      release();
    } while (kept.size() < before);
  }

  /** Changes nothing of a pin that has changed since. */
  public void applyTo(Catalog.Update update) {
    for (BasePin pin : kept) {
      BasePin origin = handedOn.get(pin);
      if (origin != null && update.get(CatalogTable.PINS, origin.key()) != null) {
        pin.put(update);
      }
    }
    Set<String> keptKeys = kept.stream().map(BasePin::key).collect(Collectors.toSet());
    for (BasePin pin : found) {
      if (!keptKeys.contains(pin.key()) && pin.equals(BasePin.in(update, pin.key()))) {
        pin.remove(update);
        // The burial that followed the purge had to leave it.
        if (catalog.branch(pin.source()) instanceof Branch source && Purges.covers(source)) {
          Purges.callForBurial(update);
        }
      }
    }
  }

  /** The first sync from a restored cluster replaces the original's mirrors by new ones. */
  private void findSuccessors() {
    Descents descents = new Descents(catalog);
    SetMultimap<GlobalBranch, Integer> continued = HashMultimap.create();
    List<Branch> mirrors = catalog.branches().filter(Branch::getMirror).toList();
    for (Branch mirror : mirrors) {
      if (!isGone(mirror.getId())) {
        descents
            .of(mirror)
            .getOwnList()
            .forEach(own -> continued.put(GlobalBranch.of(own), mirror.getId()));
      }
    }
    for (Branch copy : catalog.branches().filter(Descents::isCopied).toList()) {
      // A restore makes a deleted branch of a mirror that was replaced, and adds a segment to it.
      Descent copied = copy.getMirror() ? descents.of(copy) : copy.getDescent();
      if (isGone(copy.getId()) && copied.getOwnCount() > 0) {
        GlobalBranch last = GlobalBranch.of(copied.getOwnList().getLast());
        successors.putAll(copy.getId(), continued.get(last));
      }
    }
  }

  private void index(BasePin pin) {
    byTarget.put(pin.target(), pin);
    byPair.put(BasePin.pair(pin.source(), pin.target()), pin);
  }

  private Set<BasePin> between(int source, int target) {
    return byPair.get(BasePin.pair(source, target));
  }

  /** What came through a branch that is gone is pinned for those that it went on to. */
  private void handOn() {
    Queue<BasePin> waiting = new ArrayDeque<>(found);
    while (!waiting.isEmpty()) {
      BasePin onward = waiting.remove();
      if (isGone(onward.source())) {
        for (BasePin pin : List.copyOf(byTarget.get(onward.source()))) {
          BasePin heir = new BasePin(pin.source(), pin.stamp(), onward.target(), onward.mergedAt());
          if (pin.mergedAt() <= onward.stamp()
              && onward.stamp() < replacedAt(pin)
              && isNews(heir)) {
            handedOn.put(heir, handedOn.getOrDefault(pin, pin));
            kept.add(heir);
            index(heir);
            waiting.add(heir);
          }
        }
      }
    }
  }

  private boolean isNews(BasePin pin) {
    return pin.source() != pin.target()
        && between(pin.source(), pin.target()).stream()
            .noneMatch(old -> old.stamp() >= pin.stamp() && old.mergedAt() <= pin.mergedAt());
  }

  private void release() {
    TreeMultimap<Integer, Long> held = TreeMultimap.create();
    otherPins.forEach(pin -> held.put(pin.getBranch(), pin.getStamp()));
    holdForkPoints(held);
    SetMultimap<Integer, Integer> takers = takers();
    // If only one branch took a branch that is gone, any base that holds it is a newer one.
    kept.removeIf(pin -> hasEnded(pin.source()) && takers.get(pin.source()).size() < 2);

    Map<BasePin, Long> until = new HashMap<>();
    kept.forEach(pin -> until.put(pin, servesUntil(pin, takers.get(pin.source()))));
    Set<BasePin> needed = basesOfThePast(until);
    for (int hops = 0; hops <= HOPS_MAX; hops++) {
      until.forEach(
          (pin, end) -> {
            Long holder = held.get(pin.target()).ceiling(pin.mergedAt());
            if ((end > recent && !isGone(pin.target())) || (holder != null && holder < end)) {
              needed.add(pin);
            }
          });
      needed.forEach(pin -> held.put(pin.source(), pin.stamp()));
    }
    kept.retainAll(needed);
  }

  /**
   * The replaced pins that serve a stamp within retention. Where the source's retention is as long,
   * a pin matters only from when that lets go of the base until its last stamp expires too. Those
   * go that matter for a moment, and if there are too many, those that matter least long.
   */
  private Set<BasePin> basesOfThePast(Map<BasePin, Long> until) {
    Set<BasePin> needed = new HashSet<>();
    Multiset<String> counts = HashMultiset.create();
    ToLongFunction<BasePin> end = pin -> until.getOrDefault(pin, 0L);
    kept.stream()
        .filter(pin -> end.applyAsLong(pin) <= recent)
        .filter(pin -> !isGone(pin.source()) && !isGone(pin.target()))
        .filter(pin -> end.applyAsLong(pin) > Retention.keptSince(catalog, pin.target(), ages))
        .sorted(Comparator.comparingLong(pin -> pin.stamp() - end.applyAsLong(pin)))
        .forEach(
            pin -> {
              String pair = BasePin.pair(pin.source(), pin.target());
              if (Retention.of(catalog, pin.target()) > Retention.of(catalog, pin.source())
                  || (end.applyAsLong(pin) - pin.stamp() > GRACE
                      && counts.add(pair, 1) < PAST_BASES_MAX)) {
                needed.add(pin);
              }
            });
    return needed;
  }

  /** Those of the branches that stay stored. */
  private void holdForkPoints(TreeMultimap<Integer, Long> held) {
    Set<Integer> pinned = kept.stream().map(BasePin::source).collect(Collectors.toSet());
    for (Branch branch : catalog.branches().toList()) {
      long stamp = Long.MAX_VALUE;
      Branch fork = !isGone(branch.getId()) || pinned.contains(branch.getId()) ? branch : null;
      while (fork != null && fork.getParent() != 0) {
        stamp = Math.min(stamp, fork.getForkedAt());
        fork = held.put(fork.getParent(), stamp) ? catalog.branch(fork.getParent()) : null;
      }
    }
  }

  /** The forks and targets of each branch that are not gone, or have a descendant that is not. */
  private SetMultimap<Integer, Integer> takers() {
    SetMultimap<Integer, Integer> takers = HashMultimap.create();
    for (Branch branch : catalog.branches().filter(each -> !isGone(each.getId())).toList()) {
      Branch fork = branch;
      while (fork != null && takers.put(fork.getParent(), fork.getId())) {
        fork = catalog.branch(fork.getParent());
      }
    }
    Set<Integer> inUse = new HashSet<>(takers.values());
    kept.stream()
        .filter(pin -> inUse.contains(pin.target()))
        .forEach(pin -> takers.put(pin.source(), pin.target()));
    shareAmongCopies(takers);
    return takers;
  }

  /** A deleted branch may lie in several copies, as after a restore from several backups. */
  private void shareAmongCopies(SetMultimap<Integer, Integer> takers) {
    Descents descents = new Descents(catalog);
    SetMultimap<GlobalBranch, Integer> copies = HashMultimap.create();
    catalog
        .branches()
        .filter(each -> Descents.isCopied(each) && isGone(each.getId()))
        .forEach(each -> copies.put(GlobalBranch.of(descents.of(each).getOwn(0)), each.getId()));
    for (Collection<Integer> ofOne : copies.asMap().values()) {
      List<Integer> all = ofOne.stream().flatMap(copy -> takers.get(copy).stream()).toList();
      ofOne.forEach(copy -> takers.putAll(copy, all));
    }
  }

  /** A branch that is gone is no base any more once its takers have it from each other. */
  private long servesUntil(BasePin pin, Set<Integer> takers) {
    long until = replacedAt(pin);
    if (hasEnded(pin.source())) {
      for (BasePin later :
          Sets.filter(byTarget.get(pin.target()), each -> !isGone(each.source()))) {
        for (BasePin other : between(pin.source(), later.source())) {
          boolean isLastOfPair = areOnly(takers, later) && replacedAt(other) == Long.MAX_VALUE;
          if (Math.max(other.mergedAt(), other.stamp()) <= later.stamp()
              && (other.stamp() >= pin.stamp() || isLastOfPair)) {
            until = Math.min(until, later.mergedAt());
          }
        }
      }
    }
    return until;
  }

  private static boolean areOnly(Set<Integer> takers, BasePin merge) {
    return takers.equals(Set.of(merge.source(), merge.target()));
  }

  private long replacedAt(BasePin pin) {
    return Stream.concat(Stream.of(pin.source()), successors.get(pin.source()).stream())
        .flatMap(source -> between(source, pin.target()).stream())
        .filter(later -> later.stamp() > pin.stamp())
        .mapToLong(BasePin::mergedAt)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Gone, with no mirror to bring more of it. */
  private boolean hasEnded(int id) {
    return isGone(id) && !successors.containsKey(id);
  }

  /** Deleted, and past restoring. */
  private boolean isGone(int id) {
    Branch branch = catalog.branch(id);
    return branch == null || Rebases.mayBeErased(branch, catalog);
  }
}
