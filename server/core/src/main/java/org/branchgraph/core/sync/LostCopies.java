package org.branchgraph.core.sync;

import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.view.Layer;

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

  /** Remembers what a run that takes over the mirror says of the mirror's history. */
  static void note(Catalog.Update update, Copies.Held mirror, Run run) {
    long last = mirror.last();
    run.getGivenUpMap()
        .forEach(
            (from, to) -> {
              if (mirror.isFrom(run.getBranch().getCluster()) && from < last && last <= to) {
                String key = prefix(mirror.copy()) + HexFormat.of().toHexDigits(from);
                Int64Value known = update.get(TABLE, key);
                if (known == null || known.getValue() < last) {
                  update.put(TABLE, key, Int64Value.of(last));
                }
              }
            });
  }

  public static boolean include(CatalogView catalog, Layer layer) {
    Copy copy = catalog.get(Copies.TABLE, Integer.toString(layer.id()));
    long stamp = layer.stamp();
    if (copy == null) {
      return false;
    }
    Descents descents = new Descents(catalog);
    if (descents.localId(descents.name(layer.id(), stamp)) != 0) {
      return new SentLog(catalog).disowns(stamp, new Pauses(catalog));
    }
    String prefix = prefix(copy);
    return catalog.rows(TABLE, prefix).entrySet().stream()
        .anyMatch(
            row ->
                HexFormat.fromHexDigitsToLong(row.getKey().substring(prefix.length())) < stamp
                    && stamp <= row.getValue().getValue());
  }

  private static String prefix(Copy copy) {
    return copy.getOrigin() + "/" + Long.toHexString(copy.getSource().getCluster()) + "/";
  }
}
