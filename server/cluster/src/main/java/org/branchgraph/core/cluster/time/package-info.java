/**
 * The cluster's clock, from which stamps are drawn, and the heartbeats that keep the nodes' views
 * of it close.
 */
@NullMarked
package org.branchgraph.core.cluster.time;

import org.jspecify.annotations.NullMarked;
