/** Faults in a local cluster's own processes, folders and connections. */
@NullMarked
package org.branchgraph.torture.fault;

import org.jspecify.annotations.NullMarked;
