/**
 * Sending a planned commit to its shards, in one phase or two, no faster than their leaders take
 * it.
 */
@NullMarked
package org.branchgraph.core.transaction.commit;

import org.jspecify.annotations.NullMarked;
