/**
 * A transaction's reads of entities, links, frames and walks, with its own edits laid over its
 * snapshot, encoded into replies.
 */
@NullMarked
package org.branchgraph.core.transaction.read;

import org.jspecify.annotations.NullMarked;
