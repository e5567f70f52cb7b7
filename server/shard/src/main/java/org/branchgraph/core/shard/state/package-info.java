/**
 * A shard's state machine: what a log entry does to a replica.
 *
 * <p>Say an entry has a commit and a prepare. {@code ShardState} stores the commit's versions under
 * its stamp, and notes it in the {@code Journal}. The prepare joins the {@code Prepares}, and holds
 * its {@code Locks} until a later entry brings the decision. All of that is one batch of the store,
 * together with the entry's index. A commit that is too large for an entry first fills one of the
 * {@code Stages}.
 *
 * <p>Every replica applies the same entries, so the result must depend on no clock, and not on the
 * node's copy of the catalog. Applying runs on the replica's lane, and never waits.
 */
@NullMarked
package org.branchgraph.core.shard.state;

import org.jspecify.annotations.NullMarked;
