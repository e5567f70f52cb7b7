package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Weak work goes on where strong work has to wait. */
class WeakAvailabilityTest {
  private static final String GAUGE = "gauge";

  @Test
  void aCutOffNodeScansAWideBranchWhoseLastShardIsFurthestBehind() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(40, 1));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 400).mapToObj(i -> "gauge/" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of())));
          world.sleep(5000);
          int last = cluster.shardAt(Keys.firstPosition(main.id() + 1) - 1).getId();
          SimNode node = cluster.node(cluster.leaderOf(last) == cluster.node(0) ? 1 : 0);
          SimBranch reader = cluster.client(node).branch(main);
          cluster.replication().hold(last, node.address());
          world.sleep(100);
          main.write(tx -> ids.forEach(id -> tx.set(id, Map.of("level", 1))));
          world.sleep(2000);
          cluster.isolate(List.of(node));
          world.sleep(10_000);

          assertThat(reader.weak().scan().size()).isEqualTo(ids.size() + 1);
        });
  }

  @Test
  void aSecondRunReadsShardsWithAndWithoutAMajority() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster =
              SimCluster.start(
                  world,
                  SimSpec.of(5).withShards(5, 1).withRules(rules -> rules.setBalance(false)));
          SimBranch main = cluster.client().branch("main");
          List<String> ids = IntStream.range(0, 40).mapToObj(i -> "gauge/" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of("level", 0))));
          world.sleep(3000);
          Function<String, List<SimNode>> holdersOf =
              id -> {
                Shard shard =
                    cluster
                        .node(0)
                        .gateway()
                        .catalog()
                        .view()
                        .shardAt(Keys.position(main.id(), Keys.header(id)));
                return cluster.nodes().stream()
                    .filter(
                        node ->
                            shard.getMembersList().stream()
                                .anyMatch(member -> member.getNode().equals(node.address())))
                    .toList();
              };
          String stale = ids.getFirst();
          List<SimNode> holders = holdersOf.apply(stale);
          List<SimNode> lost = holders.subList(0, 2);
          String fresh =
              ids.stream()
                  .filter(id -> !holdersOf.apply(id).containsAll(lost))
                  .findFirst()
                  .orElseThrow();
          SimBranch reader = cluster.client(holders.getLast()).branch(main);
          SimBranch writer = cluster.client(holders.getLast()).branch(main);
          cluster.isolate(lost);
          world.sleep(15_000);
          writer.write(tx -> tx.set(fresh, Map.of("level", 1)));
          world.sleep(1000);

          SimTransaction first = reader.weak();
          assertThat(first.number(fresh, "level")).isOne();
          long began = world.millis();
          assertThat(codeOf(() -> first.get(stale))).hasToString("UNAVAILABLE");
          assertThat(world.millis() - began).as("the wait for the refusal").isLessThan(5000);

          SimTransaction second = reader.begin(Begin.newBuilder().setAfterCut(true));
          assertThat(second.number(fresh, "level"))
              .as("the level that the second one reads")
              .isZero();
          assertThat(second.number(stale, "level")).isZero();

          // A client asks each node in turn for a fresh answer, all within one timeout.
          String query = "MATCH (n:Gauge) RETURN n.level";
          SimTransaction choosy = reader.begin(Begin.newBuilder().setFreshOnly(true));
          began = world.millis();
          assertThat(codeOf(() -> choosy.query(query))).hasToString("UNAVAILABLE");
          assertThat(world.millis() - began).as("the wait of a query").isLessThan(1000);
          assertThat(reader.begin(Begin.newBuilder().setAfterCut(true)).query(query))
              .hasSameSizeAs(ids);
        });
  }

  @Test
  void aBranchIsOpenedByNameWhileReplicasWaitAfterABoot() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.client().branch("main").write(tx -> tx.create(GAUGE, "Gauge", Map.of()));
          world.sleep(3000);
          cluster.node(1).crash();
          cluster.node(2).cutPower();
          cluster.node(2).start();
          world.sleep(20_000);
          assertThat(cluster.waitsFor(cluster.node(1))).isTrue();

          SimBranch main = cluster.client(cluster.node(0)).branch("main");
          SimTransaction read = main.weak();
          assertThat(read.get(GAUGE)).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThan(5000);
          assertThat(main.info().getUnconfirmed()).isTrue();

          cluster.node(1).start();
          cluster.awaitHealthy();
          assertThat(cluster.client(cluster.node(0)).branch("main").info().getUnconfirmed())
              .isFalse();
        });
  }

  @Test
  void aWeakPutCommitsWhileStrongTransactionsQueueForItsEntity() {
    Seeds.run(
        2,
        world ->
            commitBesideACrowd(
                world, tx -> tx.put(GAUGE, "Gauge", Map.of("name", "weir"), ByteString.EMPTY)));
  }

  @Test
  void aWeakDeleteCommitsWhileStrongTransactionsQueueForItsEntity() {
    Seeds.run(2, world -> commitBesideACrowd(world, tx -> tx.delete(GAUGE)));
  }

  private static void commitBesideACrowd(World world, Consumer<SimTransaction> edit) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
    SimBranch main = cluster.client().withTimeout(20_000).branch("main");
    main.write(tx -> tx.create(GAUGE, "Gauge", Map.of("level", 0)));
    for (int i = 0; i < 60; i++) {
      world.start(() -> ClientError.codeOf(() -> raiseSlowly(world, main)));
    }
    world.sleep(300);
    SimTransaction weak = cluster.client().withTimeout(2000).branch(main).weak();
    edit.accept(weak);

    assertThat(weak.commit()).isPositive();
  }

  /** As a retry, which has the entity to itself. */
  private static void raiseSlowly(World world, SimBranch main) {
    SimTransaction tx = main.begin(Begin.newBuilder().setStrong(true).setRetries(1));
    tx.get(GAUGE);
    world.sleep(80);
    tx.set(GAUGE, Map.of("level", world.millis()));
    tx.commit();
  }
}
