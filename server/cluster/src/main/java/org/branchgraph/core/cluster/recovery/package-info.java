/**
 * Unsafe recovery, the command {@code revive}: starting shards or the catalog again from their last
 * replicas after a majority is lost for good.
 *
 * <p>What is left may disagree. A shard may have split, moved or pruned on the word of a catalog
 * that only the lost nodes had. So a revival goes on only from a state that it can show to be
 * whole, in three steps:
 *
 * <ol>
 *   <li>Collect. {@code Inventories} asks the nodes for the newest catalog and for what each
 *       replica holds. That changes no replica, so a dry run does the same.
 *   <li>Plan. {@code ShardPlanner} finds, for each row, the replicas that cover its positions, and
 *       which of them must found their group again. {@code UnsafeRecovery} refuses to revive the
 *       catalog unless every node has answered or is named as lost, and every row has a plan.
 *   <li>Apply. All rows are corrected in one version of the catalog, on which each node's {@code
 *       Hosting} acts. The branches that may have lost commits are quarantined until an admin
 *       accepts them.
 * </ol>
 *
 * <p>A revival has a random id, and nodes with different ids do not connect. {@code Rejoining} then
 * hands on the new catalog, so a lost node learns of the revival from any node that it reaches. A
 * folder that took no part in a revival of the catalog is set aside instead.
 *
 * <p>All of this lives on the control lane.
 */
@NullMarked
package org.branchgraph.core.cluster.recovery;

import org.jspecify.annotations.NullMarked;
