/** Messages between nodes, over mutual TLS. */
@NullMarked
package org.branchgraph.transport;

import org.jspecify.annotations.NullMarked;
