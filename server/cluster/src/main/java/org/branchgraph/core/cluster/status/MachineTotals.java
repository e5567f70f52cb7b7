package org.branchgraph.core.cluster.status;

/**
 * A machine's running totals.
 *
 * @param sent TCP segments
 * @param time of all its processors, in any unit
 * @param idle the part of that in which they had nothing to run
 * @param stolen the part in which a virtual machine's host ran something else
 */
public record MachineTotals(long sent, long resent, long time, long idle, long stolen) {}
