package org.branchgraph.core.sync;

import com.google.protobuf.Int64Value;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Copies that may show commits which their source has lost, in a revival or by going back to a cold
 * copy. The source's branch goes on under the same name, and is another graph at those stamps.
 */
public final class LostCopies {
  /**
   * Keyed by {@code origin/cluster/stamp}: the source has lost what it sent above that stamp, up to
   * this one.
   */
  private static final Table<Int64Value> TABLE = new Table<>("given-up", Int64Value.parser());

  private LostCopies() {}

  /** Remembers that the cluster has lost what it sent above one stamp, up to another. */
  static void add(Catalog.Update update, String origin, long cluster, long from, long to) {
    String key = prefix(origin, cluster) + HexFormat.of().toHexDigits(from);
    Int64Value known = update.get(TABLE, key);
    if (known == null || known.getValue() < to) {
      update.put(TABLE, key, Int64Value.of(to));
    }
  }

  /**
   * The name under which merges know what was lost of the branch, as if that were a fork of it. The
   * alias of an alias is the branch.
   */
  public static GlobalBranch alias(GlobalBranch branch) {
    return new GlobalBranch(~branch.cluster(), branch.id());
  }

  public static GlobalSnapshot alias(GlobalSnapshot snapshot) {
    return alias(GlobalBranch.of(snapshot)).at(snapshot.getStamp());
  }

  /** The lost snapshots of which this cluster has a copy. */
  public static Set<GlobalSnapshot> all(CatalogView catalog) {
    Descents descents = new Descents(catalog);
    Set<GlobalSnapshot> lost = new HashSet<>();
    for (Branch copy : catalog.branches().filter(Branch::getMirror).toList()) {
      for (Published each : copy.getPublishedList()) {
        if (historyOf(catalog, copy.getId(), each.getStamp()) != null) {
          lost.add(descents.name(copy.getId(), each.getStamp()));
        }
      }
    }
    return lost;
  }

  public static boolean include(CatalogView catalog, Layer layer) {
    return historyOf(catalog, layer.id(), layer.stamp()) != null;
  }

  /**
   * Null unless the copy is lost at the stamp. A source may go back more than once, so only copies
   * with an equal result are known to continue each other.
   */
  public static @Nullable Object historyOf(CatalogView catalog, int layer, long stamp) {
    Copy copy = catalog.get(Copies.TABLE, Integer.toString(layer));
    if (copy == null) {
      return null;
    }
    Descents descents = new Descents(catalog);
    int own = descents.localId(descents.name(layer, stamp));
    if (own != 0) {
      boolean lost = new SentLog(catalog).disowns(catalog.branch(own), stamp, new Pauses(catalog));
      return lost ? copy.getSource() : null;
    }
    String prefix = prefix(copy.getOrigin(), copy.getSource().getCluster());
    return catalog.rows(TABLE, prefix).entrySet().stream()
        .filter(
            row ->
                HexFormat.fromHexDigitsToLong(row.getKey().substring(prefix.length())) < stamp
                    && stamp <= row.getValue().getValue())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private static String prefix(String origin, long cluster) {
    return origin + "/" + Long.toHexString(cluster) + "/";
  }
}
