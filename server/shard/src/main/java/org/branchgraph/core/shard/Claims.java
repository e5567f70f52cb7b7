package org.branchgraph.core.shard;

import java.util.Comparator;

/** The order in which transactions get locks. */
public final class Claims {
  public static final Comparator<Claim> OLDEST_FIRST =
      Comparator.comparingLong(Claim::getAge).thenComparingLong(Claim::getOwner);

  private Claims() {}
}
