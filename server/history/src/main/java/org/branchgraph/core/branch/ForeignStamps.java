package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Locale;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;

/**
 * Commits on top of another cluster's data need higher stamps than it has, whatever that cluster's
 * clock said. A few seconds are waited out. Beyond that this cluster's clock has to leap, as a
 * Lamport clock does. A leap ages nothing, but moves every branch's stamps for good, so it is for
 * admins.
 */
public final class ForeignStamps {
  private static final long WAIT_MAX = 5 * Stamps.SECOND;

  /** A leap cannot be taken back, so it must leave the cluster some stamps to issue. */
  private static final long STAMP_MAX = Long.MAX_VALUE - 20 * 365 * 86_400L * Stamps.SECOND;

  private ForeignStamps() {}

  /** Whether the stamp is too far ahead to wait for. */
  public static boolean needsLeap(Clock clock, long stamp) {
    clock.requireAgreed();
    return stamp - clock.now() > WAIT_MAX;
  }

  /** How far the stamp is ahead, for a person. */
  public static String lead(Clock clock, long stamp) {
    return String.format(Locale.ROOT, "%,d s", (stamp - clock.now()) / Stamps.SECOND);
  }

  /** Returns once this node's clock has passed the stamp. The others follow with the catalog. */
  public static void overtake(Catalog catalog, Clock clock, long stamp, Deadline deadline) {
    if (needsLeap(clock, stamp)) {
      if (stamp > STAMP_MAX) {
        throw INVALID_ARGUMENT.because(
            "this data has stamps from after 2075, too near the last that a cluster can issue;"
                + " move it with `export` and `import`");
      }
      catalog.change(deadline, update -> Ages.leap(update, stamp));
    }
    for (int tries = 0; clock.now() <= stamp; tries++) {
      deadline.backOff(tries, UNAVAILABLE.because("the clock has yet to pass " + stamp));
    }
  }
}
