package org.branchgraph.sim.traps;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.witness.PanelCalls;
import org.branchgraph.core.shard.witness.WitnessPanel;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** A {@code main} of many shards with some gauges, on nodes that have a machine each. */
final class WideMain {
  static final List<String> IDS = IntStream.range(0, 200).mapToObj(i -> "gauge/" + i).toList();

  final World world;
  final SimCluster cluster;
  final SimBranch main;

  WideMain(World world, int nodes, int shards) {
    this.world = world;
    SimSpec spec = SimSpec.of(nodes).withLanes(2).withShards(shards, 1);
    cluster = SimCluster.empty(world, spec.withRules(rules -> rules.setBalance(false)));
    for (int i = 0; i < nodes; i++) {
      cluster.addNodeOn(new Machine(world, "machine" + i, 4, 1));
    }
    cluster.awaitHealthy();
    main = cluster.client().branch("main");
    main.write(tx -> IDS.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
  }

  SimBranch via(SimNode node) {
    return cluster.client(node).branch(main);
  }

  /** The newest copy that a running node has. */
  CatalogView catalog() {
    return cluster.nodes().stream()
        .filter(SimNode::isReady)
        .map(node -> node.gateway().catalog().view())
        .max((one, other) -> Long.compare(one.version(), other.version()))
        .orElseThrow();
  }

  int shardOf(String id) {
    return catalog().shardAt(Keys.position(main.id(), Keys.header(id))).getId();
  }

  @Nullable WitnessPanel panel() {
    return catalog().get(PanelCalls.PANEL, "");
  }

  /** Looks at stamps until all nodes know the witnesses of {@code main}, and returns those. */
  List<SimNode> awaitWitnesses() {
    while (!cluster.nodes().stream().filter(SimNode::isReady).allMatch(this::knowsWitnesses)) {
      main.read(tx -> tx.number(IDS.getFirst(), "level"));
      world.sleep(200);
    }
    return panel().getSeatsList().stream()
        .flatMap(
            seat -> cluster.nodes().stream().filter(node -> node.address().equals(seat.getNode())))
        .toList();
  }

  private boolean knowsWitnesses(SimNode node) {
    return node.gateway().catalog().view().get(PanelCalls.FLOORS, Integer.toString(main.id()))
            instanceof Int64Value floor
        && floor.getValue() != 0;
  }

  /** The stamp of a strong transaction that reads the entity; 0 if it is withheld. */
  static long look(SimBranch branch, String id) {
    SimTransaction reader = branch.strong();
    reader.get(id);
    long stamp = reader.snapshotMayTrail() ? 0 : reader.snapshot();
    reader.rollback();
    return stamp;
  }

  static long set(SimBranch branch, String id, long level) {
    SimTransaction tx = branch.weak();
    tx.set(id, Map.of("level", level));
    return tx.commit();
  }

  /** Has the entity's shard stamp ahead of the clock, as after a jump of its leader's. */
  void pushAhead(SimNode through, String id, long by) {
    Router router = through.gateway().router();
    Lane lane = router.lane();
    int shard = shardOf(id);
    AdminCommand close =
        AdminCommand.newBuilder().setClose(through.gateway().clock().now() + by).build();
    world
        .lane()
        .on(
            lane,
            () -> router.leaderCall(shard, ShardCalls.ADMIN_COMMAND, close, lane.deadline(1000)))
        .endsBy(world.lane().deadline(1000));
  }

  /** Packets between nodes and log entries for each step, beyond those of a pause, and its time. */
  record Cost(double packets, double entries, long medianMicros) {}

  Cost costOf(int times, long gapMillis, Runnable step) {
    long[] idle = count(times, gapMillis, () -> {});
    List<Long> micros = new ArrayList<>();
    long[] busy =
        count(
            times,
            gapMillis,
            () -> {
              long began = world.unixMicros();
              step.run();
              micros.add(world.unixMicros() - began);
            });
    Collections.sort(micros);
    double scale = (double) busy[2] / idle[2];
    return new Cost(
        (busy[0] - idle[0] * scale) / times,
        (busy[1] - idle[1] * scale) / times,
        micros.get(times / 2));
  }

  private long[] count(int times, long gapMillis, Runnable step) {
    long[] before = {packets(), entries(), world.millis()};
    for (int i = 0; i < times; i++) {
      long next = world.millis() + gapMillis;
      step.run();
      world.sleep(Math.max(0, next - world.millis()));
    }
    return new long[] {packets() - before[0], entries() - before[1], world.millis() - before[2]};
  }

  private long packets() {
    return cluster.nodes().stream().mapToLong(node -> node.host().packetsFromPeers()).sum();
  }

  private long entries() {
    return catalog().shardsOf(main.id()).stream()
        .mapToLong(shard -> cluster.replication().lastIndexOf(shard.getId()))
        .sum();
  }
}
