package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Outages whose length the clocks do not show, since they are slow or set back afterwards. */
class ClockRestartTest {
  private static final List<String> GAUGES = IntStream.range(0, 6).mapToObj(i -> "g" + i).toList();
  private static final long NONE = Long.MAX_VALUE;

  @Test
  void aWeakReadHoldsEveryCommitThatIsOlderThanItsAge() {
    Seeds.run(100, ClockRestartTest::restartAndRead);
  }

  private static void restartAndRead(World world) {
    SimSpec spec = SimSpec.of(world.pick(List.of(1, 3, 3, 7)));
    SimCluster cluster = SimCluster.start(world, spec.withShards(world.pick(List.of(1, 3)), 1));
    SimBranch main = cluster.client().branch("main");
    main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
    for (long level = 1; level <= 2; level++) {
      world.sleep(world.random().nextLong(6000));
      Map<String, Long> props = Map.of("level", level);
      GAUGES.forEach(id -> main.write(tx -> tx.set(id, props)));
      long acknowledged = world.millis();
      List<SimNode> running = restartOnSlowClocks(cluster);
      for (int i = 0; i < 150; i++) {
        world.sleep(world.random().nextLong(20));
        SimBranch reader = cluster.client(world.pick(running)).withTimeout(300).branch(main);
        checkAge(world, reader, level, world.millis() - acknowledged);
      }
      cluster.nodes().stream().filter(node -> !running.contains(node)).forEach(SimNode::start);
      cluster.awaitHealthy();
      world.sleep(3000);

      for (SimNode node : cluster.nodes()) {
        SimTransaction read = cluster.client(node).branch(main).weak();
        assertThat(GAUGES.stream().map(id -> read.number(id, "level"))).containsOnly(level);
        assertThat(read.snapshotAgeMillis()).isLessThan(5000);
        read.rollback();
      }
    }
  }

  @Test
  void aSnapshotsStampHoldsWhatItsAgeSaysAlsoOfWhatWasNotRead() {
    Seeds.run(
        60,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(3, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.sleep(3000);
          long last = 0;
          for (int level = 0; level < 20; level++) {
            Map<String, Integer> props = Map.of("level", level);
            last = main.write(tx -> GAUGES.forEach(id -> tx.set(id, props)));
          }
          cluster.nodes().forEach(node -> node.host().store().flush());
          cluster.nodes().forEach(SimNode::crash);
          world.sleep(10_000);
          cluster.nodes().forEach(node -> node.host().setClockError(-60_000));
          cluster.nodes().forEach(SimNode::start);

          List<Promise<Long>> snapshots = new ArrayList<>();
          for (int i = 0; i < 200; i++) {
            world.sleep(25);
            snapshots.add(world.lane().spawn(() -> freshSnapshot(cluster.client().branch(main))));
          }
          assertThat(Collections.min(Promise.awaitAll(snapshots))).isBetween(last, NONE - 1);
        });
  }

  @Test
  void aSnapshotsStampHoldsTheCommitsOfAShardThatRanForLongerThanTheRest() {
    Seeds.run(
        8,
        world -> {
          SimSpec spec = SimSpec.of(9).withShards(2, 1).withRules(each -> each.setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          String gauge = Stage.idIn(1 - (int) (Keys.hash(Keys.header("root")) >> 31), "gauge/");
          List<SimNode> late = replicasOf(cluster, cluster.shardOf(main, gauge));
          List<SimNode> early = cluster.nodes().stream().filter(n -> !late.contains(n)).toList();
          SimBranch onLate = cluster.client(late.toArray(SimNode[]::new)).branch(main);
          SimBranch onEarly = cluster.client(early.getFirst()).withTimeout(2000).branch(main);
          world.sleep(5000);
          early.forEach(node -> node.host().store().flush());
          early.forEach(SimNode::crash);
          world.sleep(60_000);
          SimTransaction tx = onLate.weak();
          tx.create(gauge, "Gauge", Map.of());
          long last = tx.commit();
          late.forEach(SimNode::crash);
          world.sleep(10_000);
          cluster.nodes().forEach(node -> node.host().setClockError(-3_600_000));
          early.forEach(SimNode::start);
          world.lane().schedule(25_000, () -> late.forEach(SimNode::start));

          List<Promise<Long>> snapshots = new ArrayList<>();
          for (int i = 0; i < 350; i++) {
            world.sleep(100);
            snapshots.add(world.lane().spawn(() -> freshSnapshot(onEarly)));
            if (i == 200) {
              assertThat(onEarly.weak().get("root"))
                  .as("while the other shard is down")
                  .isNotNull();
            }
          }
          assertThat(Collections.min(Promise.awaitAll(snapshots))).isBetween(last, NONE - 1);
        });
  }

  @Test
  void oneBrokenLinkAfterAFullStopLeavesWeakReadsFresh() {
    Seeds.run(
        2,
        world -> {
          SimSpec spec = SimSpec.of(3).withRules(each -> each.setReplicas(1).setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          SimNode steward = cluster.leaderOf(CatalogMachine.GROUP);
          SimNode far = cluster.nodes().stream().filter(n -> n != steward).findAny().orElseThrow();
          world.sleep(5000);
          cluster.nodes().forEach(SimNode::crash);
          world.sleep(10_000);
          world.network().partition(List.of(steward.address()), List.of(far.address()));
          cluster.nodes().forEach(SimNode::start);
          world.sleep(30_000);

          main.write(tx -> tx.set("root", Map.of("level", 1)));
          assertThat(freshSnapshot(main)).isNotEqualTo(NONE);
          SimNode holder = cluster.leaderOf(cluster.shardOf(main, "root").getId());
          assertThat(freshSnapshot(cluster.client(holder).branch(main))).isNotEqualTo(NONE);
        });
  }

  @Test
  void aCatalogThatStaysDownAfterAFullStopLeavesWeakReadsFresh() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(3, 1));
          SimBranch main = cluster.client().branch("main");
          world.sleep(5000);
          long last = main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of())));
          stopAll(cluster);
          cluster.nodes().forEach(node -> node.host().setClockError(-60_000));
          cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));
          cluster.nodes().forEach(SimNode::start);
          world.sleep(8000);

          assertThat(freshSnapshot(main)).isBetween(last, NONE - 1);
        });
  }

  @Test
  void weakReadsDoNotWaitLongForAShardThatIsCutOffSinceAFullStop() {
    Seeds.run(
        8,
        world -> {
          SimSpec spec = SimSpec.of(9).withShards(2, 1).withRules(each -> each.setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          String gauge = Stage.idIn(1 - (int) (Keys.hash(Keys.header("root")) >> 31), "gauge/");
          List<SimNode> far = replicasOf(cluster, cluster.shardOf(main, gauge));
          SimNode near = replicasOf(cluster, cluster.shardOf(main, "root")).getFirst();
          world.sleep(5000);
          stopAll(cluster);
          cluster.isolate(far);
          cluster.nodes().forEach(SimNode::start);
          world.sleep(7000);

          SimBranch reader = cluster.client(near).withTimeout(2000).branch(main);
          SimTransaction write = reader.weak();
          write.create(
              Stage.idIn((int) (Keys.hash(Keys.header("root")) >> 31), "near/"), "Gauge", Map.of());
          write.commit();
          long asked = world.millis();
          SimTransaction choosy = reader.begin(Begin.newBuilder().setFreshOnly(true));
          assertThat(ClientError.codeOf(() -> choosy.get("root"))).isNotNull();
          assertThat(world.millis() - asked).as("until it may ask elsewhere").isLessThan(1000);
          SimTransaction read = reader.weak();
          assertThat(read.get("root")).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThan(5000);
        });
  }

  private static void stopAll(SimCluster cluster) {
    cluster.nodes().forEach(node -> node.host().store().flush());
    cluster.nodes().forEach(SimNode::crash);
    cluster.world().sleep(10_000);
  }

  private static List<SimNode> replicasOf(SimCluster cluster, ShardStatus shard) {
    List<String> names = shard.getReplicasList();
    return cluster.nodes().stream().filter(node -> names.contains(node.name())).toList();
  }

  private static long freshSnapshot(SimBranch branch) {
    SimTransaction read = branch.weak();
    boolean served = ClientError.codeOf(() -> read.get("root")) == null;
    return served && read.snapshotAgeMillis() <= 5000 ? read.snapshot() : NONE;
  }

  /** A majority restarts. Each other node is frozen meanwhile, or stays down. */
  private static List<SimNode> restartOnSlowClocks(SimCluster cluster) {
    World world = cluster.world();
    List<SimNode> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, world.random());
    int count = world.random().nextInt(nodes.size() / 2, nodes.size()) + 1;
    List<SimNode> restarted = nodes.subList(0, count);
    List<SimNode> frozen = nodes.stream().skip(count).filter(unused -> world.chance(0.5)).toList();
    nodes.forEach(
        node -> (frozen.contains(node) ? (Runnable) node::pause : (Runnable) node::crash).run());
    world.sleep(10_000);
    long setBack =
        world.millis() - world.pick(List.of(0L, 5000L)) + world.pick(List.of(0L, 0L, 3_600_000L));
    for (SimNode node : restarted) {
      node.host().setClockError(world.chance(0.7) ? -setBack : 0);
      node.start();
    }
    frozen.forEach(node -> world.lane().schedule(world.random().nextLong(1500), node::resume));
    List<SimNode> running = new ArrayList<>(restarted);
    running.addAll(frozen);
    return running;
  }

  @Test
  void aSuspendedMachineDoesNotTakeItsOwnReplicasForRecent() {
    Seeds.run(
        30,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(world.pick(List.of(3, 7))));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
          world.sleep(10_000 + world.random().nextLong(2000));
          SimNode node = world.pick(cluster.nodes());
          SimBranch reader = cluster.client(node).withTimeout(300).branch(main);
          // So that the others' messages do not wait for it.
          cluster.isolate(List.of(node));
          Promise<Done> resumed =
              world.start(() -> Objects.requireNonNull(node.host().process()).suspend(30_000));
          world.sleep(5000);
          main.write(tx -> GAUGES.forEach(id -> tx.set(id, Map.of("level", 1))));
          long acknowledged = world.millis();
          resumed.await();
          world.lane().schedule(world.random().nextLong(4000), world.network()::heal);
          for (int i = 0; i < 150; i++) {
            checkAge(world, reader, 1, world.millis() - acknowledged);
            world.sleep(world.random().nextLong(40));
          }
          world.sleep(6000);
          SimTransaction read = reader.weak();
          assertThat(GAUGES.stream().map(id -> read.number(id, "level"))).containsOnly(1L);
          assertThat(read.snapshotAgeMillis()).isLessThan(5000);
        });
  }

  private static void checkAge(World world, SimBranch reader, long level, long sinceCommit) {
    SimTransaction read = reader.weak();
    ClientError.codeOf(
        () -> {
          for (int i = 0; i < 3; i++) {
            Entity gauge = read.get(world.pick(GAUGES));
            if (gauge == null
                || !Props.toMap(gauge.getPropsList()).equals(Map.of("level", level))) {
              assertThat(read.snapshotAgeMillis())
                  .as("the age of a read that lacks a commit of %d ms ago", sinceCommit)
                  .isGreaterThan(Math.max(5000, sinceCommit));
            }
          }
        });
    read.rollback();
  }

  @Test
  void aClockThatWasSetBackLeapsPastTheStampsOfItsShards() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(world.pick(List.of(1, 3, 7))));
          SimBranch main = cluster.client().branch("main");
          world.sleep(3000 + world.random().nextLong(5000));
          long before = main.write(tx -> tx.set("root", Map.of("level", 1)));
          for (SimNode node : cluster.nodes()) {
            node.crash();
            node.host().setClockError(-3_600_000);
          }
          cluster.nodes().forEach(SimNode::start);
          main.write(tx -> tx.set("root", Map.of("level", 2)));
          world.sleep(2000);
          long stamp = main.write(tx -> tx.set("root", Map.of("level", 3)));
          assertThat(cluster.status().getNow())
              .isGreaterThan(Math.max(before, stamp - 200 * Stamps.MILLISECOND));
        });
  }
}
