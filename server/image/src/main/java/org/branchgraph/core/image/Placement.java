package org.branchgraph.core.image;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;

/** Which nodes keep and hold an image. Every node works that out from its copy of the catalog. */
final class Placement {
  private static final int KEEPERS = 4;

  private Placement() {}

  /** The keeper, and then those that stand in for it. Two at once cost only work. */
  static List<String> keepersOf(CatalogView catalog, ImageSubject subject) {
    int count = isUpgraded(catalog) ? KEEPERS : 1;
    return nodes(catalog).collect(Comparators.greatest(count, rendezvous(subject))).stream()
        .map(NodeRow::getAddress)
        .toList();
  }

  /** Whether all nodes know of successors, paced scans and rosters in pages. */
  static boolean isUpgraded(CatalogView catalog) {
    return ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, catalog);
  }

  /**
   * The best first. Leaders of forks come last, since they need their lanes and their caches. Each
   * host gets a holder before any gets two, since a machine can take only so many packets.
   *
   * @param taken the holders of the image's other parts
   */
  static List<String> holdersFor(CatalogView catalog, ImageSubject subject, List<String> taken) {
    Set<String> leaders = new HashSet<>();
    Set<String> members = new HashSet<>();
    for (Shard shard : shardsOfForks(catalog)) {
      leaders.add(shard.getMembers(0).getNode());
      shard.getMembersList().forEach(member -> members.add(member.getNode()));
    }
    Multiset<String> leadersByHost = hostsOf(catalog, leaders);
    Multiset<String> holdersByHost = hostsOf(catalog, taken);
    Comparator<NodeRow> leadersLast =
        Comparator.comparing(node -> leaders.contains(node.getAddress()));
    List<NodeRow> quietestFirst =
        nodes(catalog)
            .filter(node -> !node.getSlow() && !taken.contains(node.getAddress()))
            .sorted(
                leadersLast
                    .thenComparing(node -> members.contains(node.getAddress()))
                    .thenComparing(node -> HostNoise.grade(catalog, node))
                    .thenComparing(node -> leadersByHost.count(node.getHost()))
                    .thenComparing(rendezvous(subject)))
            .toList();
    Map<String, Integer> placeOnHost = new HashMap<>();
    quietestFirst.forEach(
        node -> placeOnHost.put(node.getAddress(), holdersByHost.add(node.getHost(), 1)));
    return quietestFirst.stream()
        .sorted(leadersLast.thenComparing(node -> placeOnHost.getOrDefault(node.getAddress(), 0)))
        .map(NodeRow::getAddress)
        .toList();
  }

  static List<Shard> shardsOfForks(CatalogView catalog) {
    return catalog
        .branches()
        .filter(branch -> branch.getParent() != 0 && BranchStatus.of(branch).isLive())
        .flatMap(fork -> catalog.shardsOf(fork.getId()).stream())
        .distinct()
        .toList();
  }

  static Stream<NodeRow> nodes(CatalogView catalog) {
    return catalog.rows(CatalogTable.NODES, "").values().stream()
        .filter(node -> !node.getAbsent() && !node.getRetiring());
  }

  private static Comparator<NodeRow> rendezvous(ImageSubject subject) {
    int salt = HashCommon.mix(subject.getLayer()) + subject.getKindValue();
    return Comparator.comparingInt(
        node -> HashCommon.murmurHash3(HashCommon.mix(node.getAddress().hashCode()) + salt));
  }

  private static Multiset<String> hostsOf(CatalogView catalog, Collection<String> addresses) {
    return nodes(catalog)
        .filter(node -> addresses.contains(node.getAddress()))
        .map(NodeRow::getHost)
        .collect(Collectors.toCollection(HashMultiset::create));
  }
}
