/**
 * How a caller reaches a shard: it finds the leader or a fresh enough replica, and learns the
 * outcome of a commit whose answer was lost.
 */
@NullMarked
package org.branchgraph.core.shard.route;

import org.jspecify.annotations.NullMarked;
