package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.sim.world.World;

/**
 * Three nodes, on which races can be staged. {@code main} has two shards: the left one, led by node
 * 0, holds the entity {@link #left}; the right one, led by node 1, holds {@link #right}. Node 2
 * leads neither, so that its calls to either cross the network.
 */
final class Stage {
  private static final int SEEDS = 12;
  private static final long SETTLING_MILLIS = 3000;

  final World world;
  final SimCluster cluster;
  final SimBranch main;
  final int leftShard;
  final int rightShard;
  final String left;
  final String right;

  private Stage(World world) {
    this.world = world;
    cluster =
        SimCluster.start(
            world, SimSpec.of(3).withShards(2, 1).withRules(rules -> rules.setBalance(false)));
    main = cluster.client().branch("main");
    left = idIn(0, "gauge/");
    right = idIn(1, "gauge/");
    leftShard = cluster.shardOf(main, left).getId();
    rightShard = cluster.shardOf(main, right).getId();
    main.write(
        tx -> {
          for (String id : List.of(left, right)) {
            tx.create(id, "Gauge", Map.of("level", 0));
          }
        });
    world.sleep(SETTLING_MILLIS);
    world.await(
        "the preferred leaders",
        20_000,
        () -> cluster.leaderOf(leftShard) == node(0) && cluster.leaderOf(rightShard) == node(1));
  }

  static void play(Consumer<Stage> scene) {
    Seeds.run(SEEDS, world -> scene.accept(new Stage(world)));
  }

  /** For a scene that is costly, and has no race in it. */
  static void playOnce(Consumer<Stage> scene) {
    Seeds.run(1, world -> scene.accept(new Stage(world)));
  }

  /** For a scene that counts what the caches save. */
  static void playWithAmpleCaches(Consumer<Stage> scene) {
    Seeds.run(
        3,
        world -> {
          world.giveCachesRoom();
          scene.accept(new Stage(world));
        });
  }

  SimNode node(int index) {
    return cluster.node(index);
  }

  /** {@code main}, for a new client of that node alone. */
  SimBranch via(int node) {
    return via(node, main);
  }

  SimBranch via(int node, SimBranch branch) {
    return cluster.client(node(node)).branch(branch);
  }

  long level(String id) {
    return main.read(tx -> tx.number(id, "level"));
  }

  /** Another node takes over the left shard, and node 0 hears nothing of it. */
  void deposeLeft() {
    cluster.replication().hold(leftShard, node(0).address());
    while (cluster.leaderOf(leftShard) == node(0)) {
      cluster.replication().usurp(leftShard, node(1 + world.random().nextInt(2)).address());
      world.sleep(1);
    }
  }

  /** What node 0 logs for the left shard in that time is lost, and then it leads again. */
  void loseLeftsTermAfter(long millis) {
    List.of(1, 2).forEach(other -> world.network().cut(node(0).address(), node(other).address()));
    world.sleep(millis);
    usurpLeft(node(1));
    world.network().heal();
    world.sleep(20);
    usurpLeft(node(0));
  }

  private void usurpLeft(SimNode node) {
    while (cluster.leaderOf(leftShard) != node) {
      cluster.replication().usurp(leftShard, node.address());
      world.sleep(5);
    }
  }

  /** Holds back a node's calls of one kind to one shard, and returns what ends that. */
  Runnable delay(int node, Method<?, ?> method, int shard, long millis) {
    String sender = node(node).address();
    return world
        .network()
        .tap(
            (from, to, frame) ->
                from.equals(sender) && Frames.calls(frame, method) && Frames.slot(frame) == shard
                    ? millis
                    : 0);
  }

  Runnable drop(int node, Method<?, ?> method, int shard) {
    return delay(node, method, shard, Tap.DROP);
  }

  /** Sets a level in a commit above the stamp, which takes the entity's shard there too. */
  long commitAbove(long stamp, String id, long level) {
    adminCommand(
            cluster.shardOf(main, id).getId(),
            AdminCommand.newBuilder().setClose(stamp).build(),
            5000)
        .await();
    SimTransaction tx = via(2).weak();
    tx.set(id, Map.of("level", level));
    long committed = tx.commit();
    assertThat(committed).isGreaterThan(stamp);
    return committed;
  }

  Promise<?> adminCommand(int shard, AdminCommand adminCommand, long millis) {
    Router router = node(2).gateway().router();
    Lane lane = router.lane();
    return world
        .lane()
        .on(
            lane,
            () ->
                router.leaderCall(
                    shard, ShardCalls.ADMIN_COMMAND, adminCommand, lane.deadline(millis)));
  }

  /** Starts a commit beside the script. Its result is the stamp, or 0 for any error. */
  Promise<Long> attempt(LongSupplier commit) {
    return world
        .lane()
        .spawn(
            () -> {
              List<Long> stamp = new ArrayList<>();
              ClientError.codeOf(() -> stamp.add(commit.getAsLong()));
              return stamp.isEmpty() ? 0 : stamp.getFirst();
            });
  }

  /** Moves the entity to a new shard, by splitting its shard just below it. */
  void splitOff(String id) {
    cluster.splitAt(Keys.position(main.id(), Keys.header(id)));
  }

  /** An id with this prefix that lies in the left half, 0, or the right one, 1. */
  static String idIn(int half, String prefix) {
    int suffix = 0;
    while (Keys.hash(Keys.header(prefix + suffix)) >> 31 != half) {
      suffix++;
    }
    return prefix + suffix;
  }
}
