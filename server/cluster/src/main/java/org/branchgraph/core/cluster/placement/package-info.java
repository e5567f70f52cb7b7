/**
 * The placement controller, which runs on the catalog's leader and plans repairs, moves and splits
 * from what the nodes report.
 */
@NullMarked
package org.branchgraph.core.cluster.placement;

import org.jspecify.annotations.NullMarked;
