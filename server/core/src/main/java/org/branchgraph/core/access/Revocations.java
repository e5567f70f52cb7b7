package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that this node knows to be revoked, for one lane's shard leaders. A gateway that was
 * cut off can reach a leader again before it hears from the catalog.
 */
public final class Revocations {
  private final Catalog catalog;
  private @Nullable LongSet revoked;

  public Revocations(Catalog catalog) {
    this.catalog = catalog;
  }

  static Failure denial() {
    return DENIED.because("this token has been revoked; ask an admin for another");
  }

  /** Call it when the catalog's tokens have changed. */
  public void forget() {
    revoked = null;
  }

  public void requireGood(long token) {
    if (revoked == null) {
      revoked =
          LongOpenHashSet.toSet(
              catalog.view().rows(Tokens.TABLE, "").values().stream()
                  .filter(row -> row.getInfo().getRevoked())
                  .mapToLong(Tokens::number));
    }
    if (revoked.contains(token)) {
      throw denial();
    }
  }
}
