/**
 * Fills an empty branch by files, as one commit.
 *
 * <p>{@code LoadApi} only changes the load's row in the catalog, and passes rows on ({@code
 * RunEncoder}, {@code RunSender}). {@code LoadDriver}, on the catalog's leader, takes the shards
 * from one phase to the next. Each step may be repeated, and the catalog has the decision.
 */
@NullMarked
package org.branchgraph.core.sync.load;

import org.jspecify.annotations.NullMarked;
