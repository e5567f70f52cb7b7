package org.branchgraph.core.transaction.commit;

import java.util.random.RandomGenerator;
import org.branchgraph.api.Begin;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Claim;

/** What a commit's request takes from the beginning of its transaction. */
public final class CommitTerms {
  private CommitTerms() {}

  /** Each retry counts as a second of age, so that it does not give way again and again. */
  public static Claim claim(Begin begin, long beganAt, RandomGenerator random) {
    return Claim.newBuilder()
        .setAge(beganAt - Math.clamp(begin.getRetries(), 0, 60) * Stamps.SECOND)
        .setOwner(random.nextLong())
        .setRetries(begin.getRetries() < 0 ? Integer.MAX_VALUE : begin.getRetries())
        .build();
  }

  /**
   * The stamp that the commit's must be above. That includes a fork's own point, or the commit
   * would not hide the parent's records.
   *
   * @param ownLast the client's last commit, which it may have made since the beginning
   */
  public static long after(Branch branch, Begin begin, long ownLast) {
    return Math.max(
        Math.max(branch.getForkedAt(), begin.getAfter()), Math.max(begin.getOwnLast(), ownLast));
  }
}
