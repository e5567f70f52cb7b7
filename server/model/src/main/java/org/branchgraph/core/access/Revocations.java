package org.branchgraph.core.access;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Revoked;

/**
 * The tokens that this node knows to be revoked, for one lane's shard leaders. A gateway that was
 * cut off can reach a leader again before it hears from the catalog.
 */
public final class Revocations {
  private final Catalog catalog;
  private LongSet revoked = LongSet.of();
  private volatile boolean outdated = true;

  public Revocations(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Call it, from any lane, when the catalog's tokens have changed. */
  public void forget() {
    outdated = true;
  }

  public void requireGood(long token) {
    if (outdated) {
      outdated = false;
      revoked =
          LongOpenHashSet.toSet(
              catalog.view().rows(CatalogTable.TOKENS, "").values().stream()
                  .filter(row -> row.getInfo().getRevoked())
                  .mapToLong(Tokens::number));
    }
    if (revoked.contains(token)) {
      throw Revoked.denial();
    }
  }
}
