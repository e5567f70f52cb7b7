package org.branchgraph.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ShardStatus;

/** Makes a small basin as far beyond a node's reach as the customer's graph is. */
final class CacheShare {
  // What an entity's header, a prop, and the two ends of a link take as records.
  private static final int HEADER_BYTES = 20;
  private static final int PROP_BYTES = 10;
  private static final int LINK_BYTES = 40;

  private static final double CUSTOMER_NODES = 600;
  private static final int TIMES_AN_EVEN_SHARE_MAX = 5;

  /** A position is a branch's id and a hash of 32 bits. */
  private static final long BRANCH_POSITIONS = 1L << Integer.SIZE;

  private CacheShare() {}

  static List<String> nodeOptions(Workload.Graph graph, double share, int nodes) {
    long kib = kibAllowed(graph, share);
    return List.of(
        "--inherited-kib=" + kib, "--holder-kib=" + (long) (kib * timesForOthers(nodes)));
  }

  private static double timesForOthers(int nodes) {
    return Math.max(1, CUSTOMER_NODES / nodes);
  }

  /**
   * Finds fault with each node that may keep more than its share, or does not say. A node that
   * serves no fork may keep more for others to read, so that a small cluster has as many copies in
   * all as the customer's.
   */
  static void checkCaches(
      Workload.Graph graph,
      double share,
      ClusterStatus status,
      List<Integer> forkIds,
      Map<String, ToDoubleFunction<String>> metricsByNode,
      Findings findings) {
    Set<String> serving = leadersOf(forkIds, status);
    double forOthers = timesForOthers(status.getNodesCount());
    int over = 0;
    for (var node : metricsByNode.entrySet()) {
      double allowed =
          (kibAllowed(graph, share) << 10) * (serving.contains(node.getKey()) ? 1 : forOthers);
      double limit = node.getValue().applyAsDouble("branchgraph_inherited_limit_bytes");
      over += limit <= 0 || limit > allowed ? 1 : 0;
    }
    if (over > 0 || metricsByNode.isEmpty()) {
      findings.add(
          "%s nodes may keep more than cache_share allows; start them with %s"
              .formatted(
                  over, String.join(" ", nodeOptions(graph, share, status.getNodesCount()))));
    }
  }

  private static Set<String> leadersOf(List<Integer> branchIds, ClusterStatus status) {
    return status.getShardsList().stream()
        .filter(
            shard ->
                branchIds.stream()
                    .anyMatch(
                        id ->
                            shard.getFrom() < (id + 1L) * BRANCH_POSITIONS
                                && id * BRANCH_POSITIONS < shard.getTo()))
        .map(ShardStatus::getLeader)
        .collect(Collectors.toSet());
  }

  /** Ids are hashed, so a shard's part of main is its part of the positions. */
  static void checkReplicas(ClusterStatus status, int mainId, Findings findings) {
    long first = mainId * BRANCH_POSITIONS;
    Map<String, Double> held = new HashMap<>();
    for (ShardStatus shard : status.getShardsList()) {
      long positions =
          Math.min(shard.getTo(), first + BRANCH_POSITIONS) - Math.max(shard.getFrom(), first);
      for (String node : shard.getReplicasList()) {
        held.merge(node, Math.max(0.0, positions) / BRANCH_POSITIONS, Double::sum);
      }
    }
    double even = (double) status.getReplicas() / status.getNodesCount();
    held.forEach(
        (node, part) -> {
          if (part > TIMES_AN_EVEN_SHARE_MAX * even) {
            findings.add(
                String.format(
                    Locale.ROOT, "%s holds %.1f times an even share of main", node, part / even));
          }
        });
  }

  private static long kibAllowed(Workload.Graph graph, double share) {
    double entityBytes =
        HEADER_BYTES + PROP_BYTES * graph.propsPerEntity() + LINK_BYTES * graph.linksPerEntity();
    return Math.max(1, (long) (share * graph.entities() * entityBytes) >> 10);
  }
}
