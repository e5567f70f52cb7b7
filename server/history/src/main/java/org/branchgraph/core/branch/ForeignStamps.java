package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;

/**
 * Commits on top of another cluster's data need higher stamps than it has, whatever that cluster's
 * clock said. So this cluster's clock leaps there, as a Lamport clock does. The leap ages nothing.
 */
public final class ForeignStamps {
  private static final long WAIT_MAX = Stamps.SECOND;

  /** A leap cannot be taken back, so it must leave the cluster some stamps to issue. */
  private static final long STAMP_MAX = Long.MAX_VALUE - 20 * 365 * 86_400L * Stamps.SECOND;

  private ForeignStamps() {}

  /** Returns once this node's clock has passed the stamp. The others follow with the catalog. */
  public static void overtake(Gateway gateway, long stamp, Deadline deadline) {
    gateway.clock().requireAgreed();
    if (stamp - gateway.clock().now() > WAIT_MAX) {
      if (stamp > STAMP_MAX) {
        throw INVALID_ARGUMENT.because(
            "this data has stamps from after 2075, too near the last that a cluster can issue;"
                + " move it with `export` and `import`");
      }
      gateway.catalog().change(deadline, update -> Ages.leap(update, stamp));
    }
    for (int tries = 0; gateway.clock().now() <= stamp; tries++) {
      deadline.backOff(tries, UNAVAILABLE.because("the clock has yet to pass " + stamp));
    }
  }
}
