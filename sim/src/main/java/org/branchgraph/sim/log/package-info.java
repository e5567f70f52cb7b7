/** A stand-in for the Raft library, whose threads and clock cannot be simulated. */
@NullMarked
package org.branchgraph.sim.log;

import org.jspecify.annotations.NullMarked;
