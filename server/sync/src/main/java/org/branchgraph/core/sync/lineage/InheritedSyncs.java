package org.branchgraph.core.sync.lineage;

import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.branchgraph.api.Manifest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;

/**
 * The syncs that this cluster's predecessors made before a backup of all their branches which it
 * was restored from. A branch that one of them sent, and that is gone here, has been deleted.
 */
public final class InheritedSyncs {
  /** Keyed by the sync's stamp: the cluster that made it. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("inherited-sync", Int64Value.parser());

  private InheritedSyncs() {}

  /** What a backup with this stamp hands on. */
  public static Map<Long, Long> upTo(CatalogView catalog, long backup) {
    Map<Long, Long> clusters = new TreeMap<>();
    catalog
        .rows(TABLE, "")
        .forEach(
            (key, cluster) -> clusters.put(HexFormat.fromHexDigitsToLong(key), cluster.getValue()));
    Stream.concat(new SentLog(catalog).stamps().stream(), SyncedGoals.ownStamps(catalog))
        .forEach(stamp -> clusters.put(stamp, Runs.cluster(catalog)));
    Map<Long, Long> lost = LostCommits.ranges(catalog);
    clusters.keySet().removeIf(stamp -> stamp > backup || LostCommits.isIn(lost, stamp));
    return clusters;
  }

  public static void add(Catalog.Update update, Manifest restored) {
    restored
        .getSentByMap()
        .forEach(
            (stamp, cluster) -> {
              if (stamp <= restored.getAllListedAtOrDefault(cluster, 0)) {
                update.put(TABLE, HexFormat.of().toHexDigits(stamp), Int64Value.of(cluster));
              }
            });
  }

  public static boolean include(CatalogView catalog, long cluster, long stamp) {
    return Int64Value.of(cluster).equals(catalog.get(TABLE, HexFormat.of().toHexDigits(stamp)));
  }
}
