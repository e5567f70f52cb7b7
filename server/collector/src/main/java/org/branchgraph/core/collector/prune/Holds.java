package org.branchgraph.core.collector.prune;

import com.google.common.primitives.Longs;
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
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Picked;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.ReadableStamps;
import org.branchgraph.core.catalog.RecordedSweeps;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.Shard;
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
  private final NavigableMap<Integer, LongSortedSet> abroad = new TreeMap<>();

  /** Of each branch that is no fork. */
  private final Map<Integer, Relatives> relatives = new HashMap<>();

  private final Relatives merged;

  /** The last stamp of each layer that a partner may have. */
  private final Map<Integer, Long> lastSent = new HashMap<>();

  /** The same of each trunk together with all its forks. */
  private final Map<Integer, Long> lastSentOfFamily = new HashMap<>();

  private final List<Branch> trunks = new ArrayList<>();

  /** Of the layers with a retention of their own. */
  private final NavigableMap<Integer, Long> ownHorizons;

  /** By shard: from where on its journal has the log of such a layer. */
  private final Map<Integer, Long> logsKeptFrom = new HashMap<>();

  Holds(CatalogView catalog) {
    this.catalog = catalog;
    ownHorizons = Retention.ownHorizons(catalog);
    ownHorizons.forEach(this::keepLog);
    List<Relative> merging = new ArrayList<>();

    for (Branch branch : catalog.branches().toList()) {
      if (!DeletedBranchEraser.isErased(catalog, branch)) {
        if (branch.getParent() != 0) {
          add(branch.getParent(), branch.getForkedAt());

        } else {
          trunks.add(branch);
        }
        long picked = Picked.until(catalog, branch.getId());
        if (picked != 0) {
          // A rebase moves the fork point past sweeps of what the branch had shared before.
          long bornAt = branch.getRebasedAt() == 0 ? firstFork(branch.getId()) : 0;
          merging.add(new Relative(branch.getId(), bornAt, picked));
        }
        branch.getPublishedList().forEach(published -> add(branch.getId(), published.getStamp()));
      }
    }
    catalog
        .rows(CatalogTable.PINS, "")
        .forEach(
            (key, pin) -> {
              add(pin.getBranch(), pin.getStamp());
              if (Pins.isForPartner(key)) {
                noteSent(pin);
              }
              BasePin base = BasePin.in(catalog, key);
              if (base != null) {
                for (int end : List.of(base.source(), base.target())) {
                  merging.add(relative(end, base.mergedAt()));
                }
              }
            });
    catalog.rows(Pins.FORGOTTEN, "").values().forEach(this::noteSent);
    catalog.rows(Pins.LINGERING, "").values().forEach(pin -> add(pin.getBranch(), pin.getStamp()));
    catalog
        .rows(Pins.ABROAD, "")
        .values()
        .forEach(pin -> add(abroad, pin.getBranch(), pin.getStamp()));
    merged = new Relatives(merging.stream());
    for (Branch trunk : trunks) {
      Stream<Relative> others =
          Stream.concat(
              merging.stream().filter(each -> each.layer() != trunk.getId()), partners(trunk));
      // It stands for all that the mirror's source has.
      Relative source = new Relative(0, trunk.getDescent().getRemainsKeptAfter(), Long.MAX_VALUE);
      relatives.put(
          trunk.getId(),
          new Relatives(trunk.getMirror() ? Stream.concat(others, Stream.of(source)) : others));
    }
  }

  /** What was committed before a split is in the parent's journal. */
  private void keepLog(int layer, long from) {
    for (Shard shard : catalog.shardsOf(layer)) {
      for (Shard each = shard;
          each != null;
          each = each.getBornAt() > from ? catalog.shard(each.getParent()) : null) {
        logsKeptFrom.merge(each.getId(), from, Math::min);
      }
    }
  }

  long journalHorizon(Shard shard) {
    return Math.min(
        Horizons.journalHorizon(catalog), logsKeptFrom.getOrDefault(shard.getId(), Long.MAX_VALUE));
  }

  private void noteSent(Pin pin) {
    lastSent.merge(pin.getBranch(), pin.getStamp(), Math::max);
    lastSentOfFamily.merge(trunkOf(pin.getBranch()), pin.getStamp(), Math::max);
  }

  /**
   * A mirror keeps the remains of all sweeps since its source's oldest hold, so the source keeps
   * those that it has sent. Otherwise a fork of that hold could merge the sweep without its
   * remains, and against the mirror it would seem to have deleted them.
   */
  private Stream<Relative> partners(Branch trunk) {
    long sent = lastSentOfFamily.getOrDefault(trunk.getId(), 0L);
    LongSortedSet held = stamps.getOrDefault(trunk.getId(), LongSortedSets.EMPTY_SET);
    return held.isEmpty() || held.firstLong() >= sent
        ? Stream.empty()
        : Stream.of(new Relative(0, held.firstLong(), sent));
  }

  private int trunkOf(int layer) {
    Branch branch = catalog.branch(layer);
    while (branch != null && branch.getParent() != 0) {
      branch = catalog.branch(branch.getParent());
    }
    return branch == null ? layer : branch.getId();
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

  /**
   * What the layer had by this stamp, a parent, a source or a partner had too. A fork's mirror
   * keeps all remains that it is sent, so the fork must, or it would seem to have deleted them.
   */
  private long sharedUntil(Branch branch) {
    if (branch.getKeepsRemains() || (branch.getParent() != 0 && branch.getMirror())) {
      return Long.MAX_VALUE;
    }
    long restoredAt = isHeld(branch.getId(), branch.getRestoredAt()) ? branch.getRestoredAt() : -1;
    return branch.getParent() == 0
        ? restoredAt
        : Longs.max(restoredAt, branch.getForkedAt(), lastSent.getOrDefault(branch.getId(), 0L));
  }

  private void add(int layer, long stamp) {
    add(stamps, layer, stamp);
  }

  private void add(Map<Integer, LongSortedSet> holds, int layer, long stamp) {
    for (int held : ReadableStamps.layersHeld(catalog, layer, stamp)) {
      holds.computeIfAbsent(held, unused -> new LongRBTreeSet()).add(stamp);
    }
  }

  CatalogView catalog() {
    return catalog;
  }

  /** What to keep of the layer, when the shard refuses reads below that horizon. */
  RetainedStamps retainedStamps(int layer, long horizon) {
    Branch branch = catalog.branch(layer);
    LongSortedSet held = stamps.getOrDefault(layer, LongSortedSets.EMPTY_SET);
    LongSortedSet sent = abroad.getOrDefault(layer, LongSortedSets.EMPTY_SET);
    if (branch == null) {
      return new RetainedStamps(0, held, sent, Long.MAX_VALUE, merged, 0, 0, 0);
    }
    return new RetainedStamps(
        ReadableStamps.keptFrom(catalog, branch, horizon),
        held,
        sent,
        sharedUntil(branch),
        relatives(branch),
        CatalogScalar.REMAINS_SINCE.in(catalog),
        RecordedSweeps.after(catalog, layer),
        0);
  }

  /**
   * Sums up the holds that a pruning of the shard to that horizon honoured. If a later view gives
   * another sum, one has been let go, and versions may be unneeded that no commit has touched.
   */
  long digest(Shard shard, long horizon) {
    return ownHorizonsDigest(shard)
        + layersOf(shard).mapToLong(layer -> digest(layer, horizon)).sum();
  }

  private long ownHorizonsDigest(Shard shard) {
    return ownHorizons
        .subMap(Keys.layerAt(shard.getFrom()), true, Keys.layerAt(shard.getTo() - 1), true)
        .entrySet()
        .stream()
        .mapToLong(own -> HashCommon.murmurHash3(own.getValue() + own.getKey()))
        .sum();
  }

  /** As {@link #digest}, of what frees versions that no {@link HeldVersions} lead to. */
  long untrackedDigest(Shard shard, long horizon) {
    long digest =
        ownHorizonsDigest(shard)
            + layersOf(shard)
                .filter(this::isMirror)
                .mapToLong(layer -> digest(layer, horizon))
                .sum();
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

  boolean isAbroad(int layer, long stamp) {
    return abroad.getOrDefault(layer, LongSortedSets.EMPTY_SET).contains(stamp);
  }

  private IntStream layersOf(Shard shard) {
    int first = Keys.layerAt(shard.getFrom());
    int last = Keys.layerAt(shard.getTo() - 1);
    return Stream.of(stamps, abroad)
        .flatMap(holds -> holds.subMap(first, true, last, true).keySet().stream())
        .mapToInt(Integer::intValue)
        .distinct();
  }

  private long digest(int layer, long horizon) {
    RetainedStamps retainedStamps = retainedStamps(layer, horizon);
    return digest(retainedStamps.held(), retainedStamps.from(), layer)
        + digest(retainedStamps.abroad(), retainedStamps.from(), ~layer);
  }

  private static long digest(LongSortedSet holds, long until, long salt) {
    long digest = 0;
    for (long stamp : holds.headSet(until + 1).toLongArray()) {
      digest += HashCommon.murmurHash3(stamp + HashCommon.murmurHash3(salt));
    }
    return digest;
  }
}
