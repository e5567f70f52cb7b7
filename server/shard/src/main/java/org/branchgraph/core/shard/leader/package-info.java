/**
 * What only a shard's leader does: it locks, validates and stamps commits, batches them into log
 * entries, and finishes the prepares of a gateway that has died.
 *
 * <p>Two strong transactions read a tank's level, and both lower it. {@code ShardLeader} has {@code
 * Validation} check the first, and stamps it in the same step, so that nothing can change in
 * between. {@code Proposer} logs it, and its records stay locked until the entry is applied. The
 * second waits in {@code LockManager}, then finds a newer version than it read, and must run again.
 *
 * <p>A part of a commit on several shards is logged as a prepare, which keeps its locks until the
 * decision arrives. If none does, {@code PrepareRecovery} asks the other shards how far they came.
 *
 * <p>All of this runs on the replica's lane. Whatever must outlast a change of leader, as prepares
 * must, goes through the log into {@code shard.state}.
 */
@NullMarked
package org.branchgraph.core.shard.leader;

import org.jspecify.annotations.NullMarked;
