/** Deterministic simulation of a whole cluster. */
@NullMarked
package org.branchgraph.sim;

import org.jspecify.annotations.NullMarked;
