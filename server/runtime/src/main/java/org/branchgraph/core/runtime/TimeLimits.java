package org.branchgraph.core.runtime;

/**
 * The time limits that are right only in a certain order, though different parts of a node use
 * them. A change that breaks the order stops the node at its start. All are in milliseconds.
 *
 * @param firstTry how long a caller waits for a shard before it tries again
 * @param promptAnswer above any distance within a cluster; a later answer marks a stalled peer
 * @param workWait how long a call waits for work that goes on without it, such as an index's build
 * @param leaseRenewal the pause between renewals of a node's commit lease
 * @param commitLease how long a node takes commits without a renewal
 * @param leaseWait how long a revival waits for a lease to end
 * @param giveUpRetiring an absent node that an operator has retired is given up after this long
 * @param giveUpMin no other absent node is given up sooner, and then only if it refuses connections
 * @param giveUpMax the same for one that may only be cut off
 */
public record TimeLimits(
    long firstTry,
    long promptAnswer,
    long workWait,
    long leaseRenewal,
    long commitLease,
    long leaseWait,
    long giveUpRetiring,
    long giveUpMin,
    long giveUpMax) {
  public static final TimeLimits MILLIS =
      new TimeLimits(
          /* firstTry= */ 700,
          /* promptAnswer= */ 250,
          /* workWait= */ 250,
          /* leaseRenewal= */ 60_000,
          /* commitLease= */ 600_000,
          /* leaseWait= */ 610_000,
          /* giveUpRetiring= */ 70_000,
          /* giveUpMin= */ 150_000,
          /* giveUpMax= */ 900_000);

  public TimeLimits {
    requireOrder(promptAnswer, firstTry, "a stalled peer is noticed before a try ends");
    requireOrder(workWait, firstTry, "a call that waits for work is answered within its try");
    requireOrder(leaseRenewal, commitLease, "a lease is renewed before it ends");
    // Within an era, the cluster's clock gains up to half a percent, and takes steps of a second.
    requireOrder(commitLease + commitLease / 200 + 1000, leaseWait, "a revival outwaits a lease");
    requireOrder(leaseRenewal, giveUpRetiring, "a node that renews its lease is not given up");
    requireOrder(giveUpRetiring, giveUpMin, "retiring a node shortens the wait for it");
    requireOrder(giveUpMin, giveUpMax, "a dead node is given up before one that is cut off");
    requireOrder(leaseWait, giveUpMax, "a node that is cut off has lost its lease when given up");
  }

  private static void requireOrder(long shorter, long longer, String rule) {
    Invariants.check(shorter < longer, rule);
  }
}
