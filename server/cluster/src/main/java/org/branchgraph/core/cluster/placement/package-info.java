/**
 * The placement controller, which decides where shards live and who leads them.
 *
 * <p>It is one loop, {@code PlacementController}, on the control lane of the catalog's leader. Once
 * a second it takes a census of the nodes and begins a {@code Plan}. The planners then add to that
 * in order of urgency: {@code Repairs} for missing replicas, {@code Stragglers} for slow nodes,
 * {@code RangePlanner} for large shards, {@code OverloadRebalancer} for overload, {@code
 * NoisyHosts} for stolen time, and last {@code Repacking} and {@code Balancer}.
 *
 * <p>A plan has at most one change for each shard, and its {@code PlannedNodeLoad}s show what each
 * node will carry afterwards. Say a node has died while another is overloaded: the shards that are
 * being repaired are taken already, and load rebalancing chooses among the others.
 *
 * <p>The controller only records the first step of each change in the catalog, and each shard's
 * leader carries out its own. docs/design/cluster.md has the rules and their thresholds.
 */
@NullMarked
package org.branchgraph.core.cluster.placement;

import org.jspecify.annotations.NullMarked;
