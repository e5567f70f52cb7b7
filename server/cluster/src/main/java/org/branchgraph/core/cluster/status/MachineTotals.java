package org.branchgraph.core.cluster.status;

/**
 * A machine's running totals.
 *
 * @param sent TCP segments
 * @param time of all its processors, in any unit
 * @param stolen the part of that in which a virtual machine's host ran something else
 */
public record MachineTotals(long sent, long resent, long time, long stolen) {}
