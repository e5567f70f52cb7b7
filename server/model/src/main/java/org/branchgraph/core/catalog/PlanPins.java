package org.branchgraph.core.catalog;

import com.google.common.collect.Maps;
import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.List;
import org.branchgraph.core.runtime.Stamps;

/**
 * Until a sync, an export or a backup has finished, its pins are its own: their keys end in its
 * time.
 */
public final class PlanPins {
  public static final char MARK = '_';

  /** Nothing says that one has failed, so it counts as running for this long after it last read. */
  public static final long LIFETIME = 24 * 3600 * Stamps.SECOND;

  /** The same for a direct sync, whose next run makes a plan of its own. */
  public static final long SYNC_LIFETIME = 3600 * Stamps.SECOND;

  private static final long RENEWAL_PERIOD = 600 * Stamps.SECOND;

  /** Keyed by a plan's time: about when it last read a chunk. */
  private static final CatalogTable<Int64Value> READS =
      new CatalogTable<>("plan-read", Int64Value.parser());

  private PlanPins() {}

  /** The time of the plan whose own pin this sync's pin is; else 0. */
  public static long begunAt(String key) {
    int mark = key.lastIndexOf(MARK);
    return mark > key.lastIndexOf('/') ? HexFormat.fromHexDigitsToLong(key.substring(mark + 1)) : 0;
  }

  /** Whether an unfinished plan that counts as running reads the branch. */
  public static boolean hold(CatalogView catalog, int branch, Ages ages) {
    return catalog.rows(CatalogTable.PINS, branch + Pins.SYNC).keySet().stream()
        .anyMatch(
            key ->
                activeAt(catalog, begunAt(key))
                    > Math.max(
                        0,
                        ages.ago(
                            Pins.isOwnedBy(key, Pins.SYNC + "files/") ? LIFETIME : SYNC_LIFETIME)));
  }

  public static long activeAt(CatalogView catalog, long plan) {
    return catalog.get(READS, Long.toString(plan)) instanceof Int64Value read
        ? read.getValue()
        : plan;
  }

  /** The unfinished plans with this snapshot whose last read on record is a while ago. */
  public static List<Long> dueForRenewal(CatalogView catalog, Pin read, long now) {
    return catalog.rows(CatalogTable.PINS, read.getBranch() + Pins.SYNC).entrySet().stream()
        .filter(row -> row.getValue().getStamp() == read.getStamp())
        .map(row -> begunAt(row.getKey()))
        .filter(plan -> plan != 0 && now - activeAt(catalog, plan) > RENEWAL_PERIOD)
        .toList();
  }

  public static void renew(Catalog.Update update, List<Long> plans, long now) {
    plans.forEach(plan -> update.put(READS, Long.toString(plan), Int64Value.of(now)));
  }

  public static void forgetReadsUpTo(Catalog.Update update, long stamp) {
    Maps.filterValues(update.unguarded().rows(READS, ""), read -> read.getValue() <= stamp)
        .keySet()
        .forEach(plan -> update.remove(READS, plan));
  }
}
