/**
 * Replicated logs: SOFAJRaft's consensus, with this project's transport, storage and timers.
 *
 * <p>{@link org.branchgraph.raft.RaftReplication} has a {@code GroupMember} for each group. An
 * entry passes through these of its parts:
 *
 * <pre>
 * lane: Proposals -> library -> EntryLog -> Ledger -> Wal
 *                            -> Outbound -> Post ~ Post -> Inbound -> library -> EntryLog ...
 *                            -> Applier -> lane
 * </pre>
 *
 * <p>Three kinds of threads meet here. Lanes and the transport's loops never wait for the disk or
 * for each other. The library's own threads, and the workers, may wait for either.
 */
@NullMarked
package org.branchgraph.raft;

import org.jspecify.annotations.NullMarked;
