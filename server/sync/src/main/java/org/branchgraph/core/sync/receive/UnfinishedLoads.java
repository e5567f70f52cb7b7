package org.branchgraph.core.sync.receive;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.Origins;
import org.branchgraph.api.PartnerList;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.sync.lineage.Copies;

/**
 * What syncs and restores have loaded without finishing. It is listed and given up like a partner.
 */
public final class UnfinishedLoads {
  private static final String PREFIX = "incoming.";

  /** Each changes several rows, and a heap has no room for an update of the whole catalog. */
  public static final int RUNS_PER_UPDATE = 2000;

  private UnfinishedLoads() {}

  static void addTo(PartnerList.Builder list, CatalogView catalog) {
    WallTimes times = new WallTimes(catalog);
    Multimaps.index(Arrival.under(catalog, ""), each -> idOf(each.delivery().getOrigin()))
        .asMap()
        .forEach(
            (id, arrivals) -> {
              var opened =
                  arrivals.stream()
                      .mapToLong(each -> times.toUnixMillis(each.delivery().getOpenedAt()))
                      .summaryStatistics();
              list.addPartnersBuilder()
                  .setId(id)
                  .setBranches(arrivals.size())
                  .setOldestUnixMillis(opened.getMin())
                  .setNewestUnixMillis(opened.getMax());
            });
  }

  /**
   * Frees their space at once, but for what they wrote into a mirror that stays. Returns how many
   * runs go. If they are many, {@link #giveUpRest} must drop the others.
   */
  public static int giveUp(Catalog.Update update, DeliveryTransitions transitions, String id) {
    CatalogView catalog = update.unguarded();
    List<Arrival> arrivals = arrivalsOf(catalog, id).toList();
    if (arrivals.isEmpty()) {
      return 0;
    }
    dropSome(update, transitions, arrivals.stream());
    for (Map.Entry<String, Copy> row : catalog.rows(Copies.TABLE, "").entrySet()) {
      String origin = row.getValue().getOrigin();
      if (idOf(origin).equals(id)
          && Copies.at(update, Integer.parseInt(row.getKey())) instanceof Copies.Held held
          && (Origins.isRestoring(origin) || held.branch().getPublishedCount() == 0)) {
        Purges.purge(update, held.branch());
      }
    }
    return arrivals.size();
  }

  /** Drops some runs that are as they were in that version. False if none was left. */
  public static boolean giveUpRest(
      Catalog.Update update, DeliveryTransitions transitions, String id, long version) {
    CatalogView catalog = update.unguarded();
    return dropSome(
        update,
        transitions,
        arrivalsOf(catalog, id)
            .filter(each -> catalog.versionOf(Arrival.DELIVERIES, each.key()) <= version));
  }

  private static Stream<Arrival> arrivalsOf(CatalogView catalog, String id) {
    return Arrival.under(catalog, "").stream()
        .filter(each -> idOf(each.delivery().getOrigin()).equals(id));
  }

  private static boolean dropSome(
      Catalog.Update update, DeliveryTransitions transitions, Stream<Arrival> arrivals) {
    List<Arrival> some = arrivals.limit(RUNS_PER_UPDATE).toList();
    for (Arrival arrival : some) {
      transitions.drop(arrival);
      if (update.branch(transitions.current(arrival).delivery().getSpool())
          instanceof Branch spool) {
        Purges.purge(update, spool);
      }
    }
    return !some.isEmpty();
  }

  private static String idOf(String origin) {
    return PREFIX + Origins.ofParents(origin);
  }
}
