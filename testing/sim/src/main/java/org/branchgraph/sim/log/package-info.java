/** The real consensus on simulated disks and wires, under checks of its safety. */
@NullMarked
package org.branchgraph.sim.log;

import org.jspecify.annotations.NullMarked;
