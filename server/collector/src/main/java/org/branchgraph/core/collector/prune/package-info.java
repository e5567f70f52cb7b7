/**
 * Frees the space of versions that nobody can read any more.
 *
 * <p>The <em>horizon</em> is the oldest stamp that can be read at will. {@code Horizons} raises it
 * in the catalog, behind the retention and the open snapshots. Below it, only the {@code Holds}
 * stay readable: fork points, pins and a mirror's published stamps. Say a record has versions at
 * 10, 20 and 30, a fork was made at 15, and the horizon is 40. Then the version at 20 goes.
 *
 * <p>A shard's leader finds such versions on a worker ({@code ShardPruning}, {@code PruneScan}) and
 * logs their removal, so all replicas stay equal. {@code Reclaimer} then has each store give the
 * space back, and {@code DeletedBranchEraser} erases the layers of deleted branches.
 */
@NullMarked
package org.branchgraph.core.collector.prune;

import org.jspecify.annotations.NullMarked;
