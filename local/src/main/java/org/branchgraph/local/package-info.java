/** Starts and stops clusters of node processes on this machine. */
@NullMarked
package org.branchgraph.local;

import org.jspecify.annotations.NullMarked;
