/** A node's side of placement: it opens, moves and erases its replicas to match the catalog. */
@NullMarked
package org.branchgraph.core.cluster.hosting;

import org.jspecify.annotations.NullMarked;
