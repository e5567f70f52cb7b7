package org.branchgraph.core.branch;

import static java.util.function.Predicate.not;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.HostNoise;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.shard.route.Router;

/**
 * The work that each machine will have once its forks run, in tenths of a full lane's. Nodes on one
 * machine share its cores and its network card. If 75 full lanes fell on 120 machines by chance,
 * some would get three, and five times the mean's packets.
 */
final class HostLoads {
  private static final int LEADING = 10;
  private static final int FOLLOWING = 1;
  private static final int SERVING_INHERITED_READS = 2;

  /** The catalog's leader surveys all nodes each second, and tells them of each change. */
  private static final int NODES_SURVEYED_PER_UNIT = 100;

  /** Of the followers of a full lane, the last whose machine leads none can take half its load. */
  private static final int STANDING_BY = 4;

  /** A neighbour that takes half a core of four, and its packets, counts as so much noise. */
  private static final int NOISE_OF_A_FULL_LANE = 20;

  private static final int NOISE_PER_GRADE = 5;

  /** For each machine, those that follow the same full lanes. */
  private final ListMultimap<String, String> fellowFollowers = ArrayListMultimap.create();

  private final Multiset<String> leading = HashMultiset.create();
  private final CatalogView view;
  private final Map<String, String> hosts = new HashMap<>();
  private final Map<String, Integer> loads = new HashMap<>();

  HostLoads(CatalogView view) {
    this.view = view;
    view.shards().stream()
        .map(HostLoads::poolingNodeOf)
        .distinct()
        .forEach(node -> add(node, SERVING_INHERITED_READS));
    add(
        PlacedGroups.require(view, CatalogMachine.GROUP).getMembers(0).getNode(),
        view.rows(CatalogTable.NODES, "").size() / NODES_SURVEYED_PER_UNIT);
  }

  /** The member that serves the inherited reads of the shard's copyset. */
  static String poolingNodeOf(Shard shard) {
    return shard.getMembersList().stream()
        .map(Member::getNode)
        .min(Router.POOLING_ORDER)
        .orElseThrow();
  }

  /** Of the machine that leads the shard. */
  int atLeaderOf(Shard shard) {
    return loads.getOrDefault(hostOf(shard.getMembers(0).getNode()), 0);
  }

  /** Of the idlest machine that follows it. */
  int atFollowerOf(Shard shard) {
    return followersOf(shard).stream()
        .mapToInt(host -> loads.getOrDefault(host, 0))
        .min()
        .orElse(0);
  }

  /**
   * What a lane of forks on that shard would suffer from its machines, in grades of noise. So a
   * quiet machine gets a second full lane before a noisy one gets any.
   */
  int disturbanceOf(Shard shard) {
    String leader = shard.getMembers(0).getNode();
    // One follower makes the majority.
    int follower =
        shard.getMembersList().stream()
            .skip(1)
            .mapToInt(member -> HostNoise.ofNode(view, member.getNode()))
            .min()
            .orElse(0);
    int noise = HostNoise.ofNode(view, leader) + follower / 2;
    return (noise + NOISE_OF_A_FULL_LANE * leading.count(hostOf(leader))) / NOISE_PER_GRADE;
  }

  /** Counts a lane full of forks on that shard. */
  void fill(Shard shard) {
    String leader = hostOf(shard.getMembers(0).getNode());
    loads.merge(leader, LEADING, Integer::sum);
    if (leading.add(leader, 1) == 0) {
      fellowFollowers.get(leader).forEach(host -> loads.merge(host, STANDING_BY, Integer::sum));
    }
    List<String> spare = followersOf(shard).stream().filter(not(leading::contains)).toList();
    for (String host : followersOf(shard)) {
      loads.merge(host, FOLLOWING + (spare.equals(List.of(host)) ? STANDING_BY : 0), Integer::sum);
      spare.stream().filter(not(host::equals)).forEach(other -> fellowFollowers.put(host, other));
    }
  }

  private List<String> followersOf(Shard shard) {
    return shard.getMembersList().stream().skip(1).map(each -> hostOf(each.getNode())).toList();
  }

  private void add(String node, int load) {
    loads.merge(hostOf(node), load, Integer::sum);
  }

  private String hostOf(String node) {
    return hosts.computeIfAbsent(
        node,
        unused -> view.get(CatalogTable.NODES, node) instanceof NodeRow row ? row.getHost() : node);
  }
}
