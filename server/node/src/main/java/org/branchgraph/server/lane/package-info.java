/** The threads that a real node's protocol code runs on. */
@NullMarked
package org.branchgraph.server.lane;

import org.jspecify.annotations.NullMarked;
