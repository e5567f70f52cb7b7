/**
 * Finds out how the cluster is doing, for the {@code status} command and for the placement
 * controller.
 *
 * <p>The catalog says what should be, and only the nodes know what is. {@code NodeSurvey} asks each
 * for a report, and a {@code Census} puts the answers beside the catalog's rows. Say the catalog
 * lists three members of a shard and two report: {@code StatusReport} then lists the shard as short
 * of a replica.
 *
 * <p>A survey uses this node's copy of the catalog, so it works without a leader. It runs on the
 * control lane.
 */
@NullMarked
package org.branchgraph.core.cluster.status;

import org.jspecify.annotations.NullMarked;
