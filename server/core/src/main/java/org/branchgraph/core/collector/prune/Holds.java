package org.branchgraph.core.collector.prune;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.collector.prune.Relatives.Relative;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.graph.Keys;

/**
 * The stamps below the horizon at which each layer can still be read: fork points, pins, and a
 * mirror's published stamps. The catalog takes a new hold below its horizon only where there is one
 * already, so one view's holds and horizon stay safe to prune by for ever. Immutable.
 */
final class Holds {
  private final CatalogView catalog;
  private final NavigableMap<Integer, LongSortedSet> stamps = new TreeMap<>();

  /** Of each branch that is no fork. */
  private final Map<Integer, Relatives> relatives = new HashMap<>();

  private final Relatives merged;

  private final List<Branch> trunks = new ArrayList<>();

  Holds(CatalogView catalog) {
    this.catalog = catalog;
    List<Relative> merging = new ArrayList<>();

    for (Branch branch : catalog.branches().toList()) {
      if (!Burials.isErased(catalog, branch)) {
        if (branch.getParent() != 0) {
          add(branch.getParent(), branch.getForkedAt());

        } else {
          trunks.add(branch);
        }
        branch.getPublishedList().forEach(published -> add(branch.getId(), published.getStamp()));
      }
    }
    catalog
        .rows(Table.PINS, "")
        .forEach(
            (key, pin) -> {
              add(pin.getBranch(), pin.getStamp());

              BasePin base = BasePin.in(catalog, key);
              if (base != null) {
                for (int end : List.of(base.source(), base.target())) {
                  merging.add(relative(end, base.mergedAt()));
                }
              }
            });
    catalog.rows(Pins.LINGERING, "").values().forEach(pin -> add(pin.getBranch(), pin.getStamp()));
    merged = new Relatives(merging.stream());
    for (Branch trunk : trunks) {
      Stream<Relative> others = merging.stream().filter(each -> each.layer() != trunk.getId());
      // It stands for all that the mirror's source has.
      Relative source = new Relative(0, trunk.getDescent().getRemainsKeptAfter(), Long.MAX_VALUE);
      relatives.put(
          trunk.getId(),
          new Relatives(trunk.getMirror() ? Stream.concat(others, Stream.of(source)) : others));
    }
  }

  /** The stamp is 0 if it is not known. */
  private Relative relative(int layer, long mergedAt) {
    return new Relative(layer, firstFork(layer), mergedAt == 0 ? Long.MAX_VALUE : mergedAt);
  }

  /** When the branch's line left a branch that is no fork; 0 if it is such a one. */
  private long firstFork(int layer) {
    long stamp = 0;
    for (Branch branch = catalog.branch(layer);
        branch != null && branch.getParent() != 0;
        branch = catalog.branch(branch.getParent())) {
      stamp = branch.getForkedAt();
    }
    return stamp;
  }

  private Relatives relatives(Branch branch) {
    return relatives.getOrDefault(branch.getId(), merged);
  }

  /** What the layer had by this stamp, a parent, a source or the original's partners had too. */
  private long sharedUntil(Branch branch) {
    if (branch.getParent() != 0 && branch.getMirror()) {
      return Long.MAX_VALUE;
    } else if (isHeld(branch.getId(), branch.getRestoredAt())) {
      return branch.getRestoredAt();
    }
    return branch.getParent() == 0 ? -1 : branch.getForkedAt();
  }

  private void add(int layer, long stamp) {
    Branch branch = catalog.branch(layer);
    while (branch != null) {
      stamps.computeIfAbsent(branch.getId(), unused -> new LongRBTreeSet()).add(stamp);
      // Before it was forked, a branch is its parent.
      branch = stamp < branch.getForkedAt() ? catalog.branch(branch.getParent()) : null;
    }
  }

  CatalogView catalog() {
    return catalog;
  }

  /** What to keep of the layer, when the shard refuses reads below that horizon. */
  Needs needs(int layer, long horizon) {
    Branch branch = catalog.branch(layer);
    LongSortedSet held = stamps.getOrDefault(layer, LongSortedSets.EMPTY_SET);
    if (branch == null) {
      return new Needs(0, held, Long.MAX_VALUE, merged, 0, 0);
    }
    return new Needs(
        branch.getMirror() ? lastPublished(branch, horizon) : horizon,
        held,
        sharedUntil(branch),
        relatives(branch),
        Figure.REMAINS_SINCE.in(catalog),
        0);
  }

  /** A mirror's stamps are another cluster's; what counts is when they settled here. */
  private static long lastPublished(Branch mirror, long settledBy) {
    return mirror.getPublishedList().stream()
        .filter(published -> published.getSettledAt() <= settledBy)
        .mapToLong(Published::getStamp)
        .max()
        .orElse(0);
  }

  /**
   * Sums up the holds that a pruning of the shard to that horizon honoured. If a later view gives
   * another sum, one has been let go, and versions may be unneeded that no commit has touched.
   */
  long digest(Shard shard, long horizon) {
    return layersOf(shard).mapToLong(layer -> digest(layer, horizon)).sum();
  }

  /** As {@link #digest}, of what frees versions that no {@link HeldVersions} lead to. */
  long untrackedDigest(Shard shard, long horizon) {
    long digest =
        layersOf(shard).filter(this::isMirror).mapToLong(layer -> digest(layer, horizon)).sum();
    for (Branch trunk : trunks) {
      boolean isHere =
          Keys.firstPosition(trunk.getId()) < shard.getTo()
              && Keys.firstPosition(trunk.getId() + 1) > shard.getFrom();
      digest +=
          isHere
              ? HashCommon.murmurHash3(
                  (relatives(trunk).oldest() + sharedUntil(trunk)) ^ trunk.getId())
              : 0;
    }
    return digest;
  }

  boolean isMirror(int layer) {
    Branch branch = catalog.branch(layer);
    return branch != null && branch.getMirror();
  }

  boolean isHeld(int layer, long stamp) {
    return stamps.getOrDefault(layer, LongSortedSets.EMPTY_SET).contains(stamp);
  }

  private IntStream layersOf(Shard shard) {
    int first = Keys.layerAt(shard.getFrom());
    return stamps.subMap(first, true, Keys.layerAt(shard.getTo() - 1), true).keySet().stream()
        .mapToInt(Integer::intValue);
  }

  private long digest(int layer, long horizon) {
    Needs needs = needs(layer, horizon);
    long digest = 0;
    for (long stamp : needs.held().headSet(needs.from() + 1).toLongArray()) {
      digest += HashCommon.murmurHash3(stamp + HashCommon.murmurHash3((long) layer));
    }
    return digest;
  }
}
