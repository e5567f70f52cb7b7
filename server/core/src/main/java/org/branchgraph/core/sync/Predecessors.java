package org.branchgraph.core.sync;

import com.google.protobuf.Int64Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Descent;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Table;

/** The clusters that this one was restored from, directly or not, and as of which stamps. */
final class Predecessors {
  /** Both are keyed by the cluster. A restore by release 0.2.0 recorded no stamp. */
  private static final Table<Int64Value> CLUSTERS = new Table<>("predecessor", Int64Value.parser());

  private static final Table<Int64Value> STAMPS = new Table<>("inherited", Int64Value.parser());

  private Predecessors() {}

  static List<Long> of(CatalogView catalog) {
    return catalog.rows(CLUSTERS, "").values().stream().map(Int64Value::getValue).toList();
  }

  /**
   * For each of them, the stamp up to which this cluster has what it had under the branch's name.
   */
  static Map<Long, Long> inheritedUntil(CatalogView catalog, Branch branch) {
    Map<Long, Long> stamps = new TreeMap<>();
    for (long cluster : of(catalog)) {
      Int64Value stamp = catalog.get(STAMPS, Long.toHexString(cluster));
      stamps.put(cluster, stamp == null ? 0 : stamp.getValue());
    }
    // A branch may come from an older backup than the others.
    List<Descent.Segment> own = new Descents(catalog).of(branch).getOwnList();
    for (int i = 1; i < own.size(); i++) {
      stamps.replace(own.get(i - 1).getCluster(), own.get(i).getAfter());
    }
    return stamps;
  }

  /** Records where the copies of a restore came from. */
  static void succeed(Catalog.Update update, Collection<Copies.Held> copies) {
    Map<Long, Long> stamps = new TreeMap<>();
    for (Copies.Held held : copies) {
      Copy copy = held.copy();
      stamps.merge(copy.getSource().getCluster(), held.isHidden() ? 0 : held.last(), Math::max);
      for (long older : copy.getPredecessorsList()) {
        stamps.merge(older, copy.getInheritedUntilOrDefault(older, 0), Math::max);
      }
    }
    stamps.forEach(
        (cluster, stamp) -> {
          update.put(CLUSTERS, Long.toHexString(cluster), Int64Value.of(cluster));
          update.put(STAMPS, Long.toHexString(cluster), Int64Value.of(stamp));
        });
  }
}
