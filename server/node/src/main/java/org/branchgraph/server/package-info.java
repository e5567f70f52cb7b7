/**
 * The node process: the threads, sockets and files that the core is not allowed to have.
 *
 * <p>{@code NodeProcess} takes its {@code DataFolder}, builds the {@code Machinery}, and runs the
 * core's {@code Node} on that, as the simulation does on stand-ins. Clients arrive through {@code
 * front} and {@code bolt}, and {@code lane} has the threads.
 *
 * <p>A node that can no longer trust itself, as after a broken invariant or an error of its disk,
 * never goes on ({@code Emergencies}). The other replicas cover for a node that is gone, but not
 * for one that is wrong.
 */
@NullMarked
package org.branchgraph.server;

import org.jspecify.annotations.NullMarked;
