package org.branchgraph.core.cluster;

import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.store.Store;

/**
 * What the parts of a node's {@link Membership} share.
 *
 * @param rpc the control lane's
 */
public record NodeParts(
    Rpc rpc,
    Network rejoinNetwork,
    NodeSettings settings,
    Store store,
    SetAside setAside,
    Replication replication,
    CatalogService catalog,
    ClusterClock clock,
    ClusterVersion spoken) {}
