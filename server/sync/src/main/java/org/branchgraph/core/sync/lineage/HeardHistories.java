package org.branchgraph.core.sync.lineage;

import com.google.protobuf.Int64Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;

/**
 * Stores what runs and backups tell of clusters' timelines. It goes on in this cluster's runs and
 * backups, and so reaches every place that a snapshot does.
 */
public final class HeardHistories {
  /** In place of an origin, for what holds of every origin's copies. */
  private static final String ANY_ORIGIN = "";

  /** Keyed by {@code origin/cluster/}. */
  private static final CatalogTable<ClusterHistory> TABLE =
      new CatalogTable<>("history", ClusterHistory.parser());

  /** As data format 4 left them, with a range's start added to the key. */
  private static final CatalogTable<Int64Value> PLANS =
      new CatalogTable<>("lost-plans", Int64Value.parser());

  private static final CatalogTable<Int64Value> STAMPS =
      new CatalogTable<>("given-up", Int64Value.parser());

  private final Catalog.Update update;

  /** An update does not see its own writes. */
  private final Map<String, ClusterHistory> written = new HashMap<>();

  /** The runs of a plan mostly tell the same. */
  private final Set<ClusterHistory> heard = new HashSet<>();

  public HeardHistories(Catalog.Update update) {
    this.update = update;
  }

  /** A partner's word counts only for its own copies, or it could make others pass for lost. */
  public void hear(Caller caller, String origin, Run run) {
    if (run.getOfBackup() && Origins.isRestoring(origin)) {
      return; // The manifest also says on whose word each history was heard.
    }
    Stream.concat(
            run.getHistoriesList().stream().map(ClusterHistory::getCluster),
            Stream.of(run.getBranch().getCluster()))
        .map(cluster -> TimelineTree.toldBy(run, cluster).message())
        .map(told -> told.setOrigin(caller.role() == Caller.Role.ADMIN ? ANY_ORIGIN : origin))
        .forEach(told -> hear(told.build()));
  }

  public void hear(ClusterHistory told) {
    if (isEmpty(told) || !heard.add(told)) {
      return;
    }
    String key = key(told.getOrigin(), told.getCluster());
    ClusterHistory known = written.getOrDefault(key, row(update.unguarded(), key));
    ClusterHistory both =
        new TimelineTree(told.getCluster()).add(known).add(told).message().build();
    if (!both.equals(known)) {
      // Only a change rests on the row, so that other syncs do not hold this one up.
      update.get(TABLE, key);
      update.put(TABLE, key, both);
      written.put(key, both);
    }
  }

  static boolean isEmpty(ClusterHistory told) {
    return told.getTimelinesCount() + told.getLostPlansCount() + told.getLostStampsCount() == 0;
  }

  /** Adds what holds of the cluster's snapshots in that origin's copies. */
  static TimelineTree addTo(
      TimelineTree history, CatalogView catalog, String origin, long cluster) {
    return history
        .add(stored(catalog, key(ANY_ORIGIN, cluster)))
        .add(stored(catalog, key(origin, cluster)));
  }

  /** Picks the snapshots that their own clusters are heard to have lost. */
  public static Predicate<TimelineStamp> losses(CatalogView catalog) {
    Predicate<TimelineStamp> lost = mark -> false;
    for (ClusterHistory heard : all(catalog)) {
      TimelineTree tree = new TimelineTree(heard.getCluster()).add(heard);
      long present = tree.newest();
      if (heard.getCluster() != Runs.cluster(catalog)) {
        lost =
            lost.or(
                mark -> tree.get(mark.timeline()).getId() != 0 && !tree.includes(present, mark));
      }
    }
    return lost;
  }

  static List<ClusterHistory> all(CatalogView catalog) {
    return Stream.of(TABLE, PLANS, STAMPS)
        .flatMap(table -> catalog.rows(table, "").keySet().stream())
        .map(key -> key.substring(0, key.lastIndexOf('/')))
        .distinct()
        .map(
            key -> {
              String origin = key.substring(0, key.lastIndexOf('/'));
              long cluster = Long.parseUnsignedLong(key.substring(origin.length() + 1), 16);
              return stored(catalog, key(origin, cluster)).toBuilder()
                  .setCluster(cluster)
                  .setOrigin(origin)
                  .build();
            })
        .toList();
  }

  private static ClusterHistory stored(CatalogView catalog, String key) {
    return ClusterHistory.newBuilder()
        .putAllLostPlans(ranges(catalog, PLANS, key))
        .putAllLostStamps(ranges(catalog, STAMPS, key))
        .mergeFrom(row(catalog, key))
        .build();
  }

  private static ClusterHistory row(CatalogView catalog, String key) {
    ClusterHistory row = catalog.get(TABLE, key);
    return row == null ? ClusterHistory.getDefaultInstance() : row;
  }

  /** Each is from above the stamp in its key up to its value. */
  static Map<Long, Long> ranges(
      CatalogView catalog, CatalogTable<Int64Value> table, String prefix) {
    Map<Long, Long> ranges = new TreeMap<>();
    catalog
        .rows(table, prefix)
        .forEach(
            (key, to) ->
                ranges.put(
                    HexFormat.fromHexDigitsToLong(key.substring(prefix.length())), to.getValue()));
    return ranges;
  }

  private static String key(String origin, long cluster) {
    return origin + "/" + Long.toHexString(cluster) + "/";
  }
}
