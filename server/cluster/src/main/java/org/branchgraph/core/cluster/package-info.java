/**
 * How nodes become a cluster and keep it in shape: founding and joining, the clock, the replicas
 * that each node hosts, and the steward that decides where they go.
 */
@NullMarked
package org.branchgraph.core.cluster;

import org.jspecify.annotations.NullMarked;
