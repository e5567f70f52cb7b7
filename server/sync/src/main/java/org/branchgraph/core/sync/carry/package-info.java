/**
 * Moves chunks between this cluster and a partner or a repository, so that a job's rate grows with
 * the nodes and is not that of one command.
 *
 * <p>A backup's command asks one node for "the chunk of {@code main} that starts at this key". The
 * node cuts it, stores it in the repository, and answers where it ended. The command has hundreds
 * of such calls under way on as many nodes. A node keeps nothing of a call, so if it crashes the
 * command asks another. If it cannot reach the place it says so, and the command carries that chunk
 * itself.
 *
 * <p>Calls run in fibers. The {@link org.branchgraph.core.sync.carry.Outside} has the threads that
 * wait for sockets and files.
 */
@NullMarked
package org.branchgraph.core.sync.carry;

import org.jspecify.annotations.NullMarked;
