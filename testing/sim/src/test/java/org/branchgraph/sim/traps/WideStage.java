package org.branchgraph.sim.traps;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/**
 * Three nodes hold a {@code main} of many shards, with one gauge on each. A fourth node holds
 * nothing, and is the gateway, so it can fail without an election.
 */
final class WideStage {
  static final int HOLDERS = 3;

  final SimCluster cluster;
  final SimNode gateway;

  /** Through the gateway. */
  final SimBranch main;

  final List<String> gauges;

  WideStage(World world, int shards) {
    SimSpec spec = SimSpec.of(HOLDERS).withShards(shards, 1);
    cluster = SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
    gateway = cluster.addNode();
    world.await("the gateway", 20_000, gateway::isReady);
    main = cluster.client(gateway).branch("main");
    gauges = onEveryShard(shards, "gauge/");
    main.write(tx -> gauges.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
    world.sleep(3000);
  }

  /** An id with the prefix for each of so many equal shards, in their order. */
  static List<String> onEveryShard(int shards, String prefix) {
    return IntStream.range(0, shards).mapToObj(shard -> idOn(shard, shards, prefix)).toList();
  }

  private static String idOn(int shard, int shards, String prefix) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> prefix + suffix)
        .filter(id -> Keys.hash(Keys.header(id)) * shards >> Integer.SIZE == shard)
        .findFirst()
        .orElseThrow();
  }

  String gauge(int index) {
    return gauges.get(index);
  }

  List<String> gaugesBut(int index) {
    return gauges.stream().filter(id -> !id.equals(gauge(index))).toList();
  }

  int shard(int index) {
    long position = Keys.position(main.id(), Keys.header(gauge(index)));
    return cluster.node(0).gateway().catalog().view().shardAt(position).getId();
  }

  /** {@code main} through another node, for a client with this timeout. */
  SimBranch elsewhere(long timeoutMillis) {
    return cluster.client(cluster.node(0)).withTimeout(timeoutMillis).branch(main);
  }

  /** The shard's members hear nothing from each other, so its log stands still. */
  void freeze(int index) {
    for (int node = 0; node < HOLDERS; node++) {
      cluster.replication().hold(shard(index), cluster.node(node).address());
    }
  }

  void setAll(SimTransaction tx, long level) {
    gauges.forEach(id -> tx.set(id, Map.of("level", level)));
  }

  static long setLevel(SimBranch branch, String gauge, long level) {
    SimTransaction tx = branch.weak();
    tx.set(gauge, Map.of("level", level));
    return tx.commit();
  }
}
