/**
 * Tells who loads the cluster, and limits what each user may own.
 *
 * <p>Each lane keeps a {@link org.branchgraph.core.usage.Tab} for each user, on which a request
 * costs a few additions. Nothing leaves the lane until somebody asks: the node that gets the
 * question puts it to every lane of every node. All of this is in memory, and belongs to its lane.
 */
@NullMarked
package org.branchgraph.core.usage;

import org.jspecify.annotations.NullMarked;
