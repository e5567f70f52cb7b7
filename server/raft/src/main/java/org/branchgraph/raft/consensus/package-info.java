/**
 * Raft as a step function. Messages, ticks and proposals go into a {@link
 * org.branchgraph.raft.consensus.Raft}; writes come out through its {@code Log}, and messages
 * through its {@code Outbox}. It has no thread, clock, random number or I/O, so the same inputs
 * always give the same outputs.
 *
 * <p><b>Storage is asynchronous.</b> A write shows in the log at once, and becomes durable later.
 * Whatever promises something (a vote, a request for one, an acknowledgement) is sent only once all
 * earlier writes are durable, so to the others the member looks like one with a synchronous disk
 * and a slow network. A member's own vote and a leader's own acknowledgement are such messages too,
 * sent to itself. So the leader replicates while it syncs, and two followers commit without it.
 *
 * <p><b>Elections</b> begin with a pre-vote, which a member that hears from a leader refuses, and a
 * leader that hears from no majority steps down. Members time out in turn instead of at random.
 *
 * <p><b>Voters</b> change by one at a time, or one replaces another by joint consensus. {@link
 * org.branchgraph.core.log.Voters} says what a majority is then. A change counts from when it is in
 * the log, and needs a commit in the leader's own term and of the change before it.
 *
 * <p><b>Reads</b> are confirmed by a numbered round of heartbeats (Raft's read index). Nothing
 * rests on a lease or a clock.
 */
@NullMarked
package org.branchgraph.raft.consensus;

import org.jspecify.annotations.NullMarked;
