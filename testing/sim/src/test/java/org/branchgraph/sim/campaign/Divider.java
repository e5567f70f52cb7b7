package org.branchgraph.sim.campaign;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.ShardPart;
import org.branchgraph.core.cluster.placement.Copysets;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.world.World;

/** Begins the changes that the controller makes for a hot fork, which no campaign's load is. */
final class Divider {
  private static final int SHARDS_MAX = 48;
  private static final long CHANGE_MILLIS = 2000;

  private final SimCluster cluster;
  private final World world;

  Divider(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  /** Does not wait, since the node that begins the change may be paused or may crash. */
  void step() {
    SimNode node = world.pick(cluster.nodes());
    RandomGenerator random = new Random(world.random().nextLong());
    if (node.isReady()) {
      Gateway gateway = node.gateway();
      var unused =
          world
              .lane()
              .on(
                  gateway.lane(),
                  () -> {
                    gateway
                        .catalog()
                        .change(
                            gateway.lane().deadline(CHANGE_MILLIS),
                            update -> divide(update, random));
                    return Done.DONE;
                  });
    }
  }

  private static void divide(Catalog.Update update, RandomGenerator random) {
    CatalogView view = update.unguarded();
    List<Branch> branches = view.branches().toList();
    int layer = branches.get(random.nextInt(branches.size())).getId();
    Shard shard = update.shardAt(random.nextLong(first(layer), first(layer + 1)));
    long from = Math.max(shard.getFrom(), first(layer));
    long to = Math.min(shard.getTo(), first(layer + 1));
    if (view.shards().size() > SHARDS_MAX || to - from < 2) {
      return;
    }
    List<List<NodeRow>> homes = new ArrayList<>(Copysets.of(view));
    Collections.shuffle(homes, random);
    TreeSet<Long> starts = new TreeSet<>(List.of(from, random.nextLong(from + 1, to)));
    random.longs(random.nextInt(3), from, to).forEach(starts::add);
    if (to < shard.getTo()) {
      starts.add(to);
    }
    ShardIds ids = new ShardIds(view);
    List<ShardPart> parts = new ArrayList<>();
    for (long start : starts) {
      ShardPart.Builder part =
          ShardPart.newBuilder()
              .setFrom(start)
              .setChild(start == shard.getFrom() ? 0 : ids.next(_ -> true))
              .setChildLeader(shard.getMembers(random.nextInt(shard.getMembersCount())));
      // No two parts share a copyset, and the neighbours stay.
      if (start < to && !homes.isEmpty()) {
        homes.removeLast().forEach(node -> part.addNodes(node.getAddress()));
        part.setCommitsPerSecond(1);
      }
      parts.add(part.build());
    }
    GroupChanges.beginDivision(update, shard.getId(), parts);
  }

  private static long first(int layer) {
    return Keys.firstPosition(layer);
  }
}
