/**
 * The partner's side of a sync, which takes chunks in any order, any number of times and through
 * any node.
 *
 * <p>Say a run takes a mirror from stamp 100 to 200. {@code ChunkInbox} hands each chunk to a
 * {@code RunWriter}, which writes it into the mirror's layer under the source's stamps and checks
 * it against the source's hashes. Readers stay at 100, and see none of it. Once the receipts cover
 * all keys, {@code DeliveryDriver} publishes 200. A chunk that comes before its run has a layer
 * waits in a spool.
 *
 * <p>All progress is in the catalog ({@code DeliveryTransitions}), and each step runs in the fiber
 * of a call.
 */
@NullMarked
package org.branchgraph.core.sync.receive;

import org.jspecify.annotations.NullMarked;
