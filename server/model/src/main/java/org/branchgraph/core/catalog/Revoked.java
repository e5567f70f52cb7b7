package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import java.util.HexFormat;
import org.branchgraph.core.runtime.Failure;

/** Stops work whose token was revoked after its call was let in. */
public final class Revoked {
  /** A token's id is so many of the first hex digits of its key. */
  public static final int ID_LENGTH = 12;

  private Revoked() {}

  public static Failure denial() {
    return DENIED.because("this token has been revoked; ask an admin for another");
  }

  /**
   * In an update, it also stops one that a revocation overtakes. The cluster's own jobs have token
   * 0.
   */
  public static void guardAgainst(CatalogView catalog, long token) {
    if (token != 0
        && catalog
            .rows(CatalogTable.TOKENS, HexFormat.of().toHexDigits(token, ID_LENGTH))
            .values()
            .stream()
            .anyMatch(row -> row.getInfo().getRevoked())) {
      throw denial();
    }
  }
}
