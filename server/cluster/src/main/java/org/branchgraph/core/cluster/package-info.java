/**
 * How nodes become a cluster and stay one. {@code Membership} ties the parts together on the
 * control lane.
 *
 * <p>Say a node starts with an empty folder. {@code Admission} greets the seeds until the catalog
 * lists it. The placement controller, in {@code placement}, sees in the next survey that it holds
 * nothing, and records moves in the catalog. The shards' leaders carry those out, and {@code
 * hosting} opens the new replicas. Meanwhile {@code time} sets the node's clock.
 *
 * <p>Decisions go through the catalog: one node records what should be, and each of the others
 * brings itself into line. So every step may be repeated, and any node can take over. Jobs that
 * need one node for the whole cluster are {@code Duties} of the catalog's leader.
 */
@NullMarked
package org.branchgraph.core.cluster;

import org.jspecify.annotations.NullMarked;
