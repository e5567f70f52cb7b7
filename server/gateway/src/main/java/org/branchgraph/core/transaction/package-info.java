/**
 * The gateway: it holds clients' open transactions, reads for them, and drives their commits. Every
 * node is the gateway of the clients that talk to it.
 *
 * <p>Take a transaction that reads a reach, sets its flow and commits. {@code session} takes its
 * requests, and checks rights and limits. {@code snapshot} chooses its stamp, and {@code read}
 * makes an entity of the records that it sees there. At the commit, {@code plan} turns the edit
 * into records and checks, and {@code commit} sends those to the leaders of their shards.
 *
 * <p>A transaction belongs to one lane and lives only in memory. If the node dies, a commit that
 * was sent is decided by its shards, and everything else is forgotten.
 */
@NullMarked
package org.branchgraph.core.transaction;

import org.jspecify.annotations.NullMarked;
