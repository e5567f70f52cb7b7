package org.branchgraph.core.cluster.placement;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.NodeRow;

/**
 * The most members of a group that may share a host, and a zone: one, unless the cluster has too
 * few of them. Nodes that are down count, so an outage never loosens the rule.
 */
public record Spread(int perHost, int perZone) {
  public static Spread of(Collection<NodeRow> nodes, int members) {
    return new Spread(
        limit(nodes, NodeRow::getHost, members), limit(nodes, NodeRow::getZone, members));
  }

  private static int limit(
      Collection<NodeRow> nodes, Function<NodeRow, String> label, int members) {
    Collection<Long> sizes =
        nodes.stream().collect(Collectors.groupingBy(label, Collectors.counting())).values();
    return IntStream.range(1, members)
        .filter(limit -> sizes.stream().mapToLong(size -> Math.min(size, limit)).sum() >= members)
        .findFirst()
        .orElse(members);
  }

  public boolean allows(NodeRow candidate, List<NodeRow> others) {
    int sameHost = 0;
    int sameZone = 0;
    for (NodeRow other : others) {
      if (other.getAddress().equals(candidate.getAddress())) {
        return false;
      }
      sameHost += other.getHost().equals(candidate.getHost()) ? 1 : 0;
      sameZone += other.getZone().equals(candidate.getZone()) ? 1 : 0;
    }
    return sameHost < perHost && sameZone < perZone;
  }
}
