package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import java.util.Map;
import java.util.TreeMap;

/** The stamps at which a branch that was accepted after a revival may have commits in part. */
public final class DamagedStretches {
  /** Keyed by the branch and the stamp up to which it is whole; the time of its acceptance. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("damaged-stretch", Int64Value.parser());

  private DamagedStretches() {}

  static void note(Catalog.Update update, Branch quarantined, long now) {
    if (!quarantined.getMirror()) {
      update.put(
          TABLE,
          prefix(quarantined.getId()) + quarantined.getQuarantinedAbove(),
          Int64Value.of(now));
    }
  }

  /** Each is from above its key up to its value. */
  public static Map<Long, Long> of(CatalogView catalog, int branch) {
    Map<Long, Long> stretches = new TreeMap<>();
    String prefix = prefix(branch);
    catalog
        .rows(TABLE, prefix)
        .forEach(
            (key, until) ->
                stretches.put(Long.valueOf(key.substring(prefix.length())), until.getValue()));
    return stretches;
  }

  public static void forget(Catalog.Update update, int branch) {
    of(update.unguarded(), branch)
        .keySet()
        .forEach(kept -> update.remove(TABLE, prefix(branch) + kept));
  }

  private static String prefix(int branch) {
    return branch + "/";
  }
}
