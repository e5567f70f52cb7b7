/**
 * The replicated logs of a node: many Raft groups on a few lanes and one write-ahead log.
 *
 * <p>The algorithm is in {@code consensus}, and the files are in {@code wal}. This package joins
 * them. Each member lives on the lane of its state machine, where a {@code LaneDriver} steps it,
 * packs its messages with those of the lane's other members, and has one thread sync the log for
 * all. So a commit on its leader leaves the lane only to wait for the disk.
 *
 * <p>Raft is safe only if a disk never forgets. So a member that starts first asks the others how
 * far they have come, and votes as if it had come as far: see {@code MemberRejoin}. {@code
 * Counters} on every message find out a disk that did forget, so that it is replaced.
 *
 * <p>Say that A and B hold a commit, and A's machine is rolled back while B is down. C cannot tell
 * A of the commit, so an answer from a majority is not enough. Unless the {@code Seal} proves that
 * the folder is current, which it cannot after a boot, each member waits for every voter: see
 * {@code SuspectMembers}.
 *
 * <p>A snapshot is never stored. The store is the snapshot: a checkpoint flushes it and drops the
 * entries that it holds, and a member that needs those is streamed the leader's live state.
 */
@NullMarked
package org.branchgraph.raft;

import org.jspecify.annotations.NullMarked;
