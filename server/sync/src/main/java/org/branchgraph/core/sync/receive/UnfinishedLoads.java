package org.branchgraph.core.sync.receive;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Map;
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
   * runs went.
   */
  public static int giveUp(Catalog.Update update, DeliveryTransitions transitions, String id) {
    CatalogView catalog = update.unguarded();
    List<Arrival> arrivals =
        Arrival.under(catalog, "").stream()
            .filter(each -> idOf(each.delivery().getOrigin()).equals(id))
            .toList();
    if (arrivals.isEmpty()) {
      return 0;
    }
    for (Arrival arrival : arrivals) {
      transitions.drop(arrival);
      if (update.branch(transitions.current(arrival).delivery().getSpool())
          instanceof Branch spool) {
        Purges.purge(update, spool);
      }
    }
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

  private static String idOf(String origin) {
    return PREFIX + Origins.ofParents(origin);
  }
}
