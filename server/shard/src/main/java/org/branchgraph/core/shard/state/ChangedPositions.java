package org.branchgraph.core.shard.state;

/** The positions, sorted, that a stretch of the journal wrote to, and the stamp where it ends. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too large to copy.
public record ChangedPositions(long[] positions, long until) {}
