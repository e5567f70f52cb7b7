/**
 * Unsafe recovery, the command {@code revive}: starting shards or the catalog again from their last
 * replicas after a majority is lost for good.
 */
@NullMarked
package org.branchgraph.core.cluster.recovery;

import org.jspecify.annotations.NullMarked;
