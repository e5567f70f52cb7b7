/** Virtual time, and the machines, disks and network that exist in it. One seed decides all. */
@NullMarked
package org.branchgraph.sim.world;

import org.jspecify.annotations.NullMarked;
