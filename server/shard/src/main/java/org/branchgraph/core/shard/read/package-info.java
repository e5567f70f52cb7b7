/**
 * Reads that any replica serves from its own state, at a stamp below which nothing more can commit.
 *
 * <p>{@link ReplicaReads} waits until the stamp is settled, and has a {@link LayerScan} make the
 * pages. A few entities are read on the replica's lane, from their rows. A scan runs on a worker,
 * and is void if a split or a snapshot came between.
 *
 * <p>{@link PointReads} serves what forks inherit of single entities, mostly from its last answers.
 *
 * <p>A commit also asks whether what it read has changed, and needs the answer in the step that
 * stamps it. Scanning a frame's million records there would hold the lane for longer than an
 * election timeout. So a {@link ReadWatch} has workers search the past, while {@link Watches} shows
 * it each write of the present. The two overlap, so no write is missed.
 *
 * <p>All classes belong to the replica's lane, except a scan from {@link LayerScan#forWorker}.
 */
@NullMarked
package org.branchgraph.core.shard.read;

import org.jspecify.annotations.NullMarked;
