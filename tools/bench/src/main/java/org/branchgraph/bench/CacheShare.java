package org.branchgraph.bench;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ShardStatus;

/** Makes a small basin as far beyond a node's reach as the customer's graph is. */
final class CacheShare {
  // What an entity's header, a prop, and the two ends of a link take as records.
  private static final int HEADER_BYTES = 20;
  private static final int PROP_BYTES = 10;
  private static final int LINK_BYTES = 40;

  private static final int TIMES_AN_EVEN_SHARE_MAX = 5;

  /** A position is a branch's id and a hash of 32 bits, and main is the first branch. */
  private static final long MAIN_POSITIONS = 1L << Integer.SIZE;

  private CacheShare() {}

  static String nodeOption(Workload.Graph graph, double share) {
    return "--inherited-kib=" + kibAllowed(graph, share);
  }

  /** Finds fault with each node that may cache more than the share, or does not say. */
  static void checkCaches(
      Workload.Graph graph, double share, Map<String, Double> limitsBytes, Findings findings) {
    long over =
        limitsBytes.values().stream()
            .filter(bytes -> bytes <= 0 || bytes > kibAllowed(graph, share) << 10)
            .count();
    if (over > 0 || limitsBytes.isEmpty()) {
      findings.add(
          "%s nodes may keep more than cache_share allows; start them with %s"
              .formatted(over, nodeOption(graph, share)));
    }
  }

  /** Ids are hashed, so a shard's part of main is its part of the positions. */
  static void checkReplicas(ClusterStatus status, int mainId, Findings findings) {
    long first = mainId * MAIN_POSITIONS;
    Map<String, Double> held = new HashMap<>();
    for (ShardStatus shard : status.getShardsList()) {
      long positions =
          Math.min(shard.getTo(), first + MAIN_POSITIONS) - Math.max(shard.getFrom(), first);
      for (String node : shard.getReplicasList()) {
        held.merge(node, Math.max(0.0, positions) / MAIN_POSITIONS, Double::sum);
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
