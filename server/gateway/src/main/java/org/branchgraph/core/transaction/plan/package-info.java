/**
 * Turning a transaction's edits into the records that it writes and the checks that its shards'
 * leaders must make.
 */
@NullMarked
package org.branchgraph.core.transaction.plan;

import org.jspecify.annotations.NullMarked;
