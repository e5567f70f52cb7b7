/**
 * Forking, deleting, tagging and protecting branches. Each is a change of the catalog, and none
 * copies a record.
 *
 * <p>Say a user forks {@code main}. {@code Forks} first has all of its shards close a stamp, so
 * that what the fork inherits can no longer change. It then adds a row with that stamp. The new id
 * decides on which shard the fork's own writes will lie, so {@code Layers} and {@code Packing}
 * choose it.
 *
 * <p>The catalog decides, and the shards are told afterwards. If a node dies between the two, as
 * during a deletion in {@code Lifecycle}, the {@code Janitor} on the catalog's leader finishes the
 * work. All else runs in the fiber of the client's call.
 */
@NullMarked
package org.branchgraph.core.branch;

import org.jspecify.annotations.NullMarked;
