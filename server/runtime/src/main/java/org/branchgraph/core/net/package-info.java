/** Calls between lanes, on this node or another. A node is named by its peer address. */
@NullMarked
package org.branchgraph.core.net;

import org.jspecify.annotations.NullMarked;
