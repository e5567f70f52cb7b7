/**
 * A replica's side of the indexes on props.
 *
 * <p>Ids are hashed, so finding the reach with some code would take a scan. Storing index entries
 * as records would not do: a weak {@code set} does not know the old value, and an entry on another
 * shard would make every commit two-phase.
 *
 * <p>So a replica lists, in memory, each value that <i>any version</i> in a layer has given the
 * prop, with its entity. If {@code main} has a flow of 1 and a fork sets 2, a search of the fork
 * for 1 still finds the reach. The gateway then reads it at its snapshot, and drops it. A surplus
 * entry is harmless, and only a missing one is a bug. Entries have no stamps, are never removed one
 * by one, and never travel.
 *
 * <p>A list is made by one scan, on a worker, when it is first searched. From before that scan it
 * watches the replica's writes. All else happens on the replica's lane.
 */
@NullMarked
package org.branchgraph.core.shard.index;

import org.jspecify.annotations.NullMarked;
