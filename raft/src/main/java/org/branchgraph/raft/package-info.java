/** Replicated logs: Raft groups that share one log file. */
@NullMarked
package org.branchgraph.raft;

import org.jspecify.annotations.NullMarked;
