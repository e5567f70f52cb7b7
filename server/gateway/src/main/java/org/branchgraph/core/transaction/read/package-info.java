/**
 * Answers a user's reads from a transaction's records, which have its own edits laid over its
 * snapshot.
 *
 * <p>Say a client gets an entity with its outgoing links. {@code GraphReader} turns that into spans
 * of keys, has the transaction read a page of records for each, and encodes the {@code Answer}
 * straight from the pages. {@code FrameReader} does the same for columns of many entities, and
 * {@code Traversal} for walks along links.
 *
 * <p>A reply is bounded, so a long result comes with a cursor for the rest. Whatever is shown must
 * first pass {@code CollectorReadBarrier}, or the collector might remove an entity that the
 * transaction goes on to use.
 *
 * <p>Reads run in their request's fiber, on the session's lane. Only the columns of a frame are
 * built on workers.
 */
@NullMarked
package org.branchgraph.core.transaction.read;

import org.jspecify.annotations.NullMarked;
