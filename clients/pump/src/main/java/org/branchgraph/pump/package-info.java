/**
 * The caller's side of the long jobs. Nodes do the work a page at a time and keep no state between
 * pages; these classes spread the pages over them and add up the results. They know neither sockets
 * nor threads, so the simulation runs the same code as the command line.
 */
@NullMarked
package org.branchgraph.pump;

import org.jspecify.annotations.NullMarked;
