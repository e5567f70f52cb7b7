package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What an operator tells a node.
 *
 * @param name for people; nodes know each other by peer address
 * @param host nodes with the same label share a machine, and so never a shard
 * @param zone empty if the cluster has no zones
 * @param seeds peer addresses of a few nodes, in the same order on every node
 * @param founders the first seed founds a cluster once this many nodes that belong to none, all the
 *     seeds among them, have greeted it; 0 never founds one
 * @param rules count only on the node that founds the cluster
 * @param adminTokenHash likewise: of the first token
 * @param nodeTokenHash of the token that is derived from this node's key; empty if it takes none
 * @param certificate the number of the one that this node shows its peers; 0 if it has none
 * @param cacheBytes on the heap, for long rows and their recent past
 * @param inheritedBytes off the heap, for what forks inherit; taken only as it is used
 * @param holderBytes a higher limit in its place, for parts of images while the node leads no fork
 */
public record NodeSettings(
    String name,
    String clientAddress,
    String host,
    String zone,
    List<String> seeds,
    int founders,
    Rules rules,
    String adminTokenHash,
    Supplier<String> nodeTokenHash,
    LongSupplier certificate,
    long cacheBytes,
    long inheritedBytes,
    long holderBytes) {

  public NodeSettings {
    seeds = List.copyOf(seeds);
    Policy.check(rules, founders);
    if (seeds.isEmpty()) {
      throw INVALID_ARGUMENT.because("a node needs at least one seed address, if only its own");
    }
  }
}
