package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.shard.SharedCommitService;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** After a power cut all shards resume and all nodes are connected, but the comparison is slow. */
class SlowComparisonTest {
  private static final List<String> GAUGES = IntStream.range(0, 12).mapToObj(i -> "g" + i).toList();

  /** Longer than the catalog's leader waits for a shard's answer. */
  private static final long LATE_MILLIS = 4000;

  private record Read(long level, long ageMillis) {}

  private record Scene(SimCluster cluster, SimBranch main, Runnable answerInTime) {}

  @Test
  void aSilentCatalogIsNoCut() {
    Seeds.run(
        2,
        world -> {
          Scene scene = cutPower(world);
          world.sleep(10_000);
          scene.cluster.nodes().forEach(scene.cluster::starveOfCatalog);
          SimBranch main = scene.cluster.client().branch(scene.main);

          for (long end = world.millis() + 30_000; world.millis() < end; world.sleep(500)) {
            assertThat(codeOf(() -> assertThat(read(main).ageMillis()).isLessThan(5000)))
                .isIn(null, ErrorCode.UNAVAILABLE);
          }
        });
  }

  @Test
  void weakReadsAreFreshOrRefused() {
    Seeds.run(
        3,
        world ->
            assertThat(readAfterPowerCut(world))
                .as("old snapshots without a partition")
                .allMatch(read -> read.level() == 1 && read.ageMillis() <= 5000));
  }

  @Test
  void oneThatLacksACommitSaysThatItIsOld() {
    Seeds.run(
        3,
        world ->
            assertThat(readAfterPowerCut(world))
                .allMatch(read -> read.level() == 1 || read.ageMillis() > 5000));
  }

  @Test
  void aCutMeanwhileLeavesBothSidesAnOldSnapshot() {
    Seeds.run(
        3,
        world -> {
          Scene scene = cutPower(world);
          world.sleep(10_000);
          scene.cluster.isolate(scene.cluster.nodes().subList(0, 2));
          world.sleep(15_000);
          for (SimNode node : scene.cluster.nodes()) {
            Read read = read(scene.cluster.client(node).branch(scene.main));
            assertThat(read.ageMillis()).as("the age through %s", node).isGreaterThan(5000);
          }
        });
  }

  private static Scene cutPower(World world) {
    SimSpec spec = SimSpec.of(4).withShards(4, 1).withRules(rules -> rules.setBalance(false));
    SimCluster cluster = SimCluster.start(world, spec);
    SimBranch main = cluster.client().branch("main");
    main.write(tx -> GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
    world.sleep(5000);
    main.write(tx -> GAUGES.forEach(id -> tx.set(id, Map.of("level", 1))));
    cluster.nodes().forEach(SimNode::cutPower);
    world.sleep(10_000);
    Runnable answerInTime =
        world
            .network()
            .tap((_, _, frame) -> Frames.calls(frame, SharedCommitService.LIST) ? LATE_MILLIS : 0);
    cluster.nodes().forEach(SimNode::start);
    return new Scene(cluster, main, answerInTime);
  }

  private static List<Read> readAfterPowerCut(World world) {
    Scene scene = cutPower(world);
    List<Read> reads = new ArrayList<>();
    for (long end = world.millis() + 25_000; world.millis() < end; world.sleep(500)) {
      try {
        reads.add(read(scene.cluster.client().withTimeout(2000).branch(scene.main)));
      } catch (ClientError refused) {
        assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }
    scene.answerInTime.run();
    world.sleep(15_000);
    Read after = read(scene.main);
    assertThat(after.level()).as("the level once the shards are compared").isEqualTo(1);
    assertThat(after.ageMillis()).as("the age once the shards are compared").isLessThan(5000);
    return reads;
  }

  private static Read read(SimBranch branch) {
    SimTransaction tx = branch.weak();
    long level = GAUGES.stream().mapToLong(id -> tx.number(id, "level")).min().orElseThrow();
    Read read = new Read(level, tx.snapshotAgeMillis());
    tx.rollback();
    return read;
  }
}
