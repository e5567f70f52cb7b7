package org.branchgraph.core.sync.lineage;

import com.google.protobuf.Int64Value;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.branchgraph.api.Losses;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Table;

/**
 * The {@link Losses} of other clusters, as runs and backups have told them. They go on in this
 * cluster's runs and backups, so that they reach every place that a lost snapshot does.
 */
public final class KnownLosses {
  /** In place of an origin, for what holds of every origin's copies. */
  static final String ANY_ORIGIN = "";

  /** Both are keyed by {@code origin/cluster/from}. */
  private static final Table<Int64Value> PLANS = new Table<>("lost-plans", Int64Value.parser());

  private static final Table<Int64Value> STAMPS = new Table<>("given-up", Int64Value.parser());

  private final Catalog.Update update;

  /** An update does not see its own writes. */
  private final Map<List<Object>, Long> noted = new HashMap<>();

  public KnownLosses(Catalog.Update update) {
    this.update = update;
  }

  public void add(String origin, Losses losses) {
    String prefix = prefix(origin, losses.getCluster());
    new TreeMap<>(losses.getPlansMap()).forEach((from, to) -> add(PLANS, prefix, from, to));
    new TreeMap<>(losses.getStampsMap()).forEach((from, to) -> add(STAMPS, prefix, from, to));
  }

  private void add(Table<Int64Value> table, String prefix, long from, long to) {
    String key = prefix + HexFormat.of().toHexDigits(from);
    if (noted.getOrDefault(List.of(table, key), 0L) < to) {
      noted.put(List.of(table, key), to);
      Int64Value known = update.get(table, key);
      if (known == null || known.getValue() < to) {
        update.put(table, key, Int64Value.of(to));
      }
    }
  }

  /** What holds of the cluster's snapshots in that origin's copies. */
  static Losses of(CatalogView catalog, String origin, long cluster) {
    return Losses.newBuilder()
        .setCluster(cluster)
        .putAllPlans(ranges(catalog, PLANS, origin, cluster))
        .putAllStamps(ranges(catalog, STAMPS, origin, cluster))
        .build();
  }

  /** As {@link #of}, but only as much as every chunk of a run can have. */
  public static List<Losses> forRun(CatalogView catalog, String origin, Collection<Long> clusters) {
    return clusters.stream()
        .map(
            cluster ->
                Losses.newBuilder()
                    .setCluster(cluster)
                    .putAllPlans(Pauses.forRun(ranges(catalog, PLANS, origin, cluster)))
                    .putAllStamps(Pauses.forRun(ranges(catalog, STAMPS, origin, cluster)))
                    .build())
        .filter(losses -> losses.getPlansCount() + losses.getStampsCount() > 0)
        .toList();
  }

  public static List<Losses> forBackup(CatalogView catalog) {
    return Stream.of(PLANS, STAMPS)
        .flatMap(table -> catalog.rows(table, "").keySet().stream())
        .map(key -> key.substring(0, key.lastIndexOf('/')))
        .distinct()
        .map(
            key -> {
              String origin = key.substring(0, key.lastIndexOf('/'));
              long cluster = Long.parseUnsignedLong(key.substring(origin.length() + 1), 16);
              return of(catalog, origin, cluster).toBuilder().setOrigin(origin).build();
            })
        .toList();
  }

  private static NavigableMap<Long, Long> ranges(
      CatalogView catalog, Table<Int64Value> table, String origin, long cluster) {
    NavigableMap<Long, Long> ranges = new TreeMap<>();
    for (String prefix : List.of(prefix(ANY_ORIGIN, cluster), prefix(origin, cluster))) {
      catalog
          .rows(table, prefix)
          .forEach(
              (key, to) ->
                  ranges.merge(
                      HexFormat.fromHexDigitsToLong(key.substring(prefix.length())),
                      to.getValue(),
                      Math::max));
    }
    return ranges;
  }

  private static String prefix(String origin, long cluster) {
    return origin + "/" + Long.toHexString(cluster) + "/";
  }
}
