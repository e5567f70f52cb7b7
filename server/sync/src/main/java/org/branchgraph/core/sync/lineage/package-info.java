/**
 * Where a branch's snapshots came from and which of them other clusters hold, so that syncs and
 * merges find a base that both sides share.
 *
 * <p>A snapshot has one name on every cluster: the cluster and branch that made it, and its stamp
 * ({@link Descents}). That name is not enough once a cluster has gone back in time. Say that it
 * syncs {@code main} on Tuesday, and is put back from Monday's copy. "{@code main} at Tuesday noon"
 * is then one graph on the partner, and another at home.
 *
 * <p>So each snapshot that is sent also names its timeline ({@link TimelineStamp}). {@link Telling}
 * writes the timelines into runs and manifests, {@link HeardHistories} stores them at the other
 * end, and {@link Histories} answers whether a snapshot is lost, and where two histories part. What
 * is not known to be shared counts as lost.
 *
 * <p>The classes here read one view of the catalog, or write one update, on the caller's lane.
 */
@NullMarked
package org.branchgraph.core.sync.lineage;

import org.jspecify.annotations.NullMarked;
