package org.branchgraph.core.cluster.recovery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.placement.RangePlanner;

/** Keeps a catalog that has lost entries from dealing out again the ids that those had used. */
final class LostIds {
  private static final int LEAP_MIN = 1 << 12;
  private static final int LEAP_MAX = 1 << 20;

  private LostIds() {}

  /**
   * The number of the catalog's revival leaps past those that the lost members may have given out.
   * Clients keep it with what they cache, so it leaps at random, away from a rival's.
   */
  static long leapFrom(CatalogView view, RandomGenerator random) {
    return CatalogScalar.REVIVALS.in(view) + random.nextInt(LEAP_MIN, LEAP_MAX);
  }

  /** So that a node which comes back empty is known to have lost these members. */
  static void noteIncarnations(Catalog.Update update, List<ReplicaInventory> replicas) {
    Map<String, Integer> highest = new TreeMap<>();
    replicas.stream()
        .flatMap(each -> each.getVotersList().stream())
        .forEach(voter -> highest.merge(voter.getNode(), voter.getIncarnation(), Math::max));
    highest.forEach(
        (node, last) -> {
          if (update.get(CatalogTable.NODES, node) instanceof NodeRow row
              && row.getLastIncarnation() < last) {
            NodeRoster.put(update, row.toBuilder().setLastIncarnation(last));
          }
        });
  }

  /** The lost catalog may have dealt out the next ids of shards and of branches. */
  static void skip(Catalog.Update update, long number, RandomGenerator random) {
    ShardIds.skipLost(update, random);
    for (Shard shard : update.shards()) {
      if (shard.getIdsFrom() != 0) {
        PlacedGroups.put(
            update, shard.toBuilder().setIdsFrom(RangePlanner.pastLostIds(shard, number)));
      }
    }
  }
}
