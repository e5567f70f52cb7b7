package org.branchgraph.core.transaction.session;

import java.util.List;
import org.branchgraph.core.transaction.snapshot.Fallbacks;

/**
 * What a node knows of its place in the cluster, for clients that it must steer itself.
 *
 * @param draining it is about to stop
 * @param cutOff it does not hear from the catalog
 * @param reached the client addresses of some other nodes in service
 * @param unreached the same for nodes to which it cannot connect
 * @param cut what it lacks of the branch that was asked about
 */
public record Surroundings(
    boolean draining,
    boolean cutOff,
    List<String> reached,
    List<String> unreached,
    Fallbacks.Cut cut) {}
