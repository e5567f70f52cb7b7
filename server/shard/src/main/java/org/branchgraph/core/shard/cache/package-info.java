/**
 * Each replica's off-heap cache of recent rows, which applying the log keeps exact, so that most
 * reads and checks never reach the store.
 */
@NullMarked
package org.branchgraph.core.shard.cache;

import org.jspecify.annotations.NullMarked;
