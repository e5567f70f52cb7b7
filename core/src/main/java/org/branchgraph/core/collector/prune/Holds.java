package org.branchgraph.core.collector.prune;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.graph.Keys;

/**
 * The stamps below the horizon at which each layer can still be read: fork points, pins, and a
 * mirror's published stamps. The catalog takes a new hold below its horizon only where there is one
 * already, so one view's holds and horizon stay safe to prune by for ever. Immutable.
 */
final class Holds {
  private final CatalogView catalog;
  private final NavigableMap<Integer, LongSortedSet> stamps = new TreeMap<>();

  Holds(CatalogView catalog) {
    this.catalog = catalog;
    for (Branch branch : catalog.branches().toList()) {
      if (!Burials.isErased(catalog, branch)) {
        if (branch.getParent() != 0) {
          add(branch.getParent(), branch.getForkedAt());
        }
        branch.getPublishedList().forEach(published -> add(branch.getId(), published.getStamp()));
      }
    }
    for (Pin pin : catalog.rows(Table.PINS, "").values()) {
      add(pin.getBranch(), pin.getStamp());
    }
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
      return new Needs(0, held);
    }
    return new Needs(branch.getMirror() ? lastPublished(branch, horizon) : horizon, held);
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
    long digest = 0;
    int first = Keys.layerAt(shard.getFrom());
    for (int layer : stamps.subMap(first, true, Keys.layerAt(shard.getTo() - 1), true).keySet()) {
      Needs needs = needs(layer, horizon);
      for (long stamp : needs.held().headSet(needs.from() + 1).toLongArray()) {
        digest += HashCommon.murmurHash3(stamp + HashCommon.murmurHash3((long) layer));
      }
    }
    return digest;
  }
}
