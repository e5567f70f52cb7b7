/**
 * Choosing the stamp at which a transaction reads, for each level of consistency, and holding it
 * against pruning while the transaction is open.
 */
@NullMarked
package org.branchgraph.core.transaction.snapshot;

import org.jspecify.annotations.NullMarked;
