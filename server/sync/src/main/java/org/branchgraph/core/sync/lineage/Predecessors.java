package org.branchgraph.core.sync.lineage;

import com.google.protobuf.Int64Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Descent;
import org.branchgraph.api.Manifest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;

/** The clusters that this one was restored from, directly or not, and as of which stamps. */
public final class Predecessors {
  /** Both are keyed by the cluster. A restore by release 0.2.0 recorded no stamp. */
  private static final CatalogTable<Int64Value> CLUSTERS =
      new CatalogTable<>("predecessor", Int64Value.parser());

  private static final CatalogTable<Int64Value> STAMPS =
      new CatalogTable<>("inherited", Int64Value.parser());

  private Predecessors() {}

  public static List<Long> of(CatalogView catalog) {
    long self = Runs.cluster(catalog);
    return catalog.rows(CLUSTERS, "").values().stream()
        .map(Int64Value::getValue)
        .filter(cluster -> cluster != self)
        .toList();
  }

  /** For each of them, the stamp up to which this cluster got all of its branches; else 0. */
  public static Map<Long, Long> inheritedUntil(CatalogView catalog) {
    Map<Long, Long> stamps = new TreeMap<>();
    for (long cluster : of(catalog)) {
      Int64Value stamp = catalog.get(STAMPS, Long.toHexString(cluster));
      stamps.put(cluster, stamp == null ? 0 : stamp.getValue());
    }
    return stamps;
  }

  /**
   * For each of them, the stamp up to which this cluster has what it had under the branch's name.
   */
  static Map<Long, Long> inheritedUntil(CatalogView catalog, Branch branch) {
    Map<Long, Long> stamps = inheritedUntil(catalog);
    // A branch that was restored has a stamp of its own, also if this cluster made the backup.
    List<Descent.Segment> own = new Descents(catalog).of(branch).getOwnList();
    for (int i = 1; i < own.size(); i++) {
      stamps.put(own.get(i - 1).getCluster(), own.get(i).getAfter());
    }
    return stamps;
  }

  /**
   * Records where the copies of a restore came from. Of a name that was not restored, only a backup
   * of all branches shows that nothing was lost.
   */
  public static void succeed(
      Catalog.Update update, Collection<Copies.Held> copies, List<Manifest> manifests) {
    Map<Long, Long> stamps = new TreeMap<>();
    for (Copies.Held held : copies) {
      stamps.put(held.copy().getSource().getCluster(), 0L);
      held.copy().getPredecessorsList().forEach(older -> stamps.put(older, 0L));
    }
    manifests.forEach(manifest -> manifest.getAllListedAtMap().forEach(stamps::replace));
    stamps.forEach(
        (cluster, stamp) -> {
          update.put(CLUSTERS, Long.toHexString(cluster), Int64Value.of(cluster));
          update.put(STAMPS, Long.toHexString(cluster), Int64Value.of(stamp));
        });
  }
}
