/** Gathering what nodes and shards report into the answer of {@code status}. */
@NullMarked
package org.branchgraph.core.cluster.status;

import org.jspecify.annotations.NullMarked;
