/**
 * The source's side of a sync: it plans which runs bring a partner's mirrors up to date, and serves
 * their chunks.
 *
 * <p>A <em>run</em> takes one branch from a snapshot that the partner holds to a later one. Say the
 * partner has {@code main} at 100, and a fork was made at 150. {@code RunPlanner} has the run of
 * {@code main} stop at 150 on its way, and begins the fork's there, so only the fork's own layer
 * travels.
 *
 * <p>{@code SyncSource} keeps no job, only pins and a record of what it has sent. So any node can
 * cut any chunk, in the fiber of the call that asks for it.
 */
@NullMarked
package org.branchgraph.core.sync.send;

import org.jspecify.annotations.NullMarked;
