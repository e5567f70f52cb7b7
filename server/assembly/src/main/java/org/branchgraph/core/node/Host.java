package org.branchgraph.core.node;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.store.Store;

/**
 * All that a node takes from the world around it.
 *
 * @param rejoinNetwork the only one that connects nodes whose {@link Identity#revival} differs
 * @param lanes at least one; the first is the control lane
 * @param wallMicros the machine's time since 1970, which may be wrong
 * @param requireNotResumed ends the process if the machine has gone back to a snapshot under it
 * @param secrets the source of new tokens; must be thread-safe, and unpredictable outside tests
 * @param spoken the versions of the release that is installed
 */
public record Host(
    Network network,
    Network rejoinNetwork,
    List<Lane> lanes,
    Pacer pacer,
    HeapBudget heap,
    Store store,
    SetAside setAside,
    Replication replication,
    LongSupplier wallMicros,
    Runnable requireNotResumed,
    RandomGenerator secrets,
    ClusterVersion spoken) {}
