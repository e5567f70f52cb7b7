/**
 * The replicated logs of a node: many Raft groups on a few lanes and one write-ahead log.
 *
 * <p>The algorithm is in {@code consensus}, and the files are in {@code wal}. This package joins
 * them. Each member lives on the lane of its state machine, where a {@code Driver} steps it, packs
 * its messages with those of the lane's other members, and has one thread sync the log for all. So
 * a commit on its leader leaves the lane only to wait for the disk.
 *
 * <p>Raft is safe only if a disk never forgets. Every message therefore carries counters by which
 * the members check each other's disks: see {@code Ledger} and {@code Vouching}.
 *
 * <p>A snapshot is never stored. The store is the snapshot: a checkpoint flushes it and drops the
 * entries that it holds, and a member that needs those is streamed the leader's live state.
 */
@NullMarked
package org.branchgraph.raft;

import org.jspecify.annotations.NullMarked;
