package org.branchgraph.core.branch;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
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

  private final CatalogView view;
  private final Map<String, String> hosts = new HashMap<>();
  private final Map<String, Integer> loads = new HashMap<>();

  HostLoads(CatalogView view) {
    this.view = view;
    view.shards().stream()
        .map(HostLoads::poolingNodeOf)
        .distinct()
        .forEach(node -> add(node, SERVING_INHERITED_READS));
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

  /** Counts a lane full of forks on that shard. */
  void fill(Shard shard) {
    for (int i = 0; i < shard.getMembersCount(); i++) {
      add(shard.getMembers(i).getNode(), i == 0 ? LEADING : FOLLOWING);
    }
  }

  private void add(String node, int load) {
    loads.merge(hostOf(node), load, Integer::sum);
  }

  private String hostOf(String node) {
    return hosts.computeIfAbsent(
        node, unused -> view.get(Table.NODES, node) instanceof NodeRow row ? row.getHost() : node);
  }
}
