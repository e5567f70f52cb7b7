package org.branchgraph.core.cluster.status;

/** A machine's running totals of TCP segments. */
public record SentPackets(long all, long resent) {}
