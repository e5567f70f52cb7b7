/**
 * A node's side of placement: it opens, moves and erases its replicas to match the catalog.
 *
 * <p>Say the catalog moves a replica from node A to node D. On D, {@code Hosting} finds the shard
 * among its {@code Assignments} and opens an empty replica. The {@code Mover} on the shard's leader
 * adds that member, waits until it has caught up, and removes A's. Then {@code ReplicaRemoval}
 * erases that one.
 *
 * <p>A replica is erased only once the catalog no longer lists it. If it may hold commits that no
 * majority has, a copy of the store is set aside first. All replicas share one store, so {@code
 * Tenancies} records which of them owns which positions.
 *
 * <p>Hosting runs on the control lane, and reaches the replicas of any lane through that lane's
 * {@code Site}.
 */
@NullMarked
package org.branchgraph.core.cluster.hosting;

import org.jspecify.annotations.NullMarked;
