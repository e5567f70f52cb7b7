package org.branchgraph.torture.check;

import java.util.Locale;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String evidence) {
  public enum Promise {
    /** What was acknowledged took effect, and what was refused did not. */
    OUTCOMES,
    /** Stamps are unique in a branch, and rise for each client. */
    STAMPS,
    /** A snapshot holds exactly the commits up to its stamp. */
    SNAPSHOTS,
    SERIALIZABILITY,
    /** Strong reads, forks and syncs see all that was acknowledged before they began. */
    FRESHNESS,
    LAG,
    /** Calls end within their timeout, and weak reads go on during a partition. */
    AVAILABILITY,
    FORKS,
    /** Links never dangle. */
    LINKS,
    COLLECTION,
    MIRRORS,
    /** Enough got done for the other checks to mean something. */
    PROGRESS,
    NO_SURPRISES
  }

  @Override
  public String toString() {
    return promise.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + evidence;
  }
}
