/** Runs workload files and checks their answers. */
@NullMarked
package org.branchgraph.bench;

import org.jspecify.annotations.NullMarked;
