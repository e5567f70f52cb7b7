/**
 * What the core needs of a replicated log. The module {@code raft} implements it.
 *
 * <p>A shard's leader proposes an entry to its {@code ReplicatedLog}. Once a majority has that on
 * disk, every member's {@code StateMachine} applies it, on the member's lane. A machine stores the
 * entry's index together with its effects, so after a crash the log is replayed from just there.
 */
@NullMarked
package org.branchgraph.core.log;

import org.jspecify.annotations.NullMarked;
