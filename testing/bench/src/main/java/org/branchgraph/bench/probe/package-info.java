/** Times single features on a running cluster, where the workloads' mixes would hide them. */
@NullMarked
package org.branchgraph.bench.probe;

import org.jspecify.annotations.NullMarked;
