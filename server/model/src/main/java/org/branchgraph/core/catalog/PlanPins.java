package org.branchgraph.core.catalog;

import java.util.HexFormat;
import org.branchgraph.core.runtime.Stamps;

/** Until an export or a backup has finished, its pins are its own: their keys end in its time. */
public final class PlanPins {
  public static final char MARK = '_';

  /** Nothing says that one has failed, so it counts as running for this long. */
  public static final long LIFETIME = 24 * 3600 * Stamps.SECOND;

  private PlanPins() {}

  /** The time of the plan whose own pin this sync's pin is; else 0. */
  public static long begunAt(String key) {
    int mark = key.lastIndexOf(MARK);
    return mark > key.lastIndexOf('/') ? HexFormat.fromHexDigitsToLong(key.substring(mark + 1)) : 0;
  }

  /** Whether an unfinished plan that began after the stamp reads the branch. */
  public static boolean hold(CatalogView catalog, int branch, long after) {
    return catalog.rows(CatalogTable.PINS, branch + Pins.SYNC).keySet().stream()
        .anyMatch(key -> begunAt(key) > Math.max(0, after));
  }
}
