package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.node;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class BalanceTest {
  /** Keeps every shard of a small cluster busy. */
  private static List<Writer> crowd(SimCluster cluster) {
    SimBranch main = cluster.client().branch("main");
    List<String> names = IntStream.range(0, 3).mapToObj(i -> "fork" + i).toList();
    return main.forkMany(names, 0).stream().map(fork -> new Writer(cluster, fork, 4, 10)).toList();
  }

  @Test
  void aNodeThatReturnsToABusyClusterLeadsNothingUntilItIsWarm() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          List<Writer> writers = crowd(cluster);
          SimNode returning = world.pick(cluster.nodes());
          CompletableFuture<Done> warm = new CompletableFuture<>();
          returning.warmUpWith(wanted -> warm);
          world.sleep(3000);

          returning.stop();
          returning.start();
          for (int second = 0; second < 10; second++) {
            world.sleep(1000);
            assertThat(node(cluster.status(), returning.name()).getLeaders()).isZero();
          }
          warm.complete(Done.DONE);

          awaitSettled(cluster, status -> node(status, returning.name()).getLeaders() > 0);
          // Forks at work stay packed until their leader runs short of time.
          cluster.nodes().stream()
              .filter(node -> !node.equals(returning))
              .forEach(node -> node.host().setSlowness(80));
          awaitSettled(cluster, status -> node(status, returning.name()).getCommitsPerSecond() > 0);
          writers.forEach(Writer::stopAndCheck);
        });
  }

  @Test
  void aFounderDoesNotWarmUpEvenIfTheLoadComesBeforeItsFirstSurvey() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(3));
          cluster.addNode();
          SimNode founder = cluster.addNode();
          AtomicBoolean asked = new AtomicBoolean();
          founder.crash();
          founder.warmUpWith(wanted -> CompletableFuture.completedFuture(asked.getAndSet(true)));
          founder.start();
          cluster.addNode();
          while (!founder.isReady()) {
            world.sleep(1);
          }
          founder.pause();
          world.sleep(5000);
          Writer writer =
              new Writer(cluster, cluster.client(cluster.node(0)).branch("main"), 12, 10);
          world.sleep(10_000);

          founder.resume();
          world.sleep(5000);

          writer.stopAndCheck();
          assertThat(asked).isFalse();
        });
  }

  @Test
  void aNodeThatReturnsToAQuietClusterTakesItsShardsBackCold() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode returning = cluster.node(1);
          AtomicBoolean asked = new AtomicBoolean();
          returning.warmUpWith(wanted -> CompletableFuture.completedFuture(asked.getAndSet(true)));

          returning.stop();
          returning.start();

          awaitSettled(cluster, status -> node(status, returning.name()).getLeaders() == 2);
          assertThat(asked).isFalse();
        });
  }

  @Test
  void aNodeAnswersTheStewardWhileItsDataLaneIsSecondsBehind() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withLanes(2));
          SimNode swamped = cluster.node(1);
          int leaders = node(cluster.status(), swamped.name()).getLeaders();
          Lane lane = Objects.requireNonNull(swamped.door()).frontend().lane();
          AtomicBoolean drained = new AtomicBoolean();
          IntStream.range(0, 400_000).forEach(unused -> lane.execute(() -> {}));
          lane.execute(() -> drained.set(true));

          ClusterStatus status =
              cluster
                  .client(cluster.node(0))
                  .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());

          assertThat(drained).isFalse();
          assertThat(node(status, swamped.name()).getState()).isEqualTo(NodeStatus.State.UP);
          assertThat(node(status, swamped.name()).getLeaders()).isEqualTo(leaders).isPositive();
        });
  }

  @Test
  void aNodeThatSendsLateLeadsNothingUntilItHasRecovered() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          List<Writer> writers = crowd(cluster);
          SimNode late = cluster.node(world.seed() % 2 == 0 ? 2 : 0);
          world.sleep(2000);
          Runnable mend =
              world.network().tap((from, to, frame) -> from.equals(late.address()) ? 60 : 0);

          world.sleep(world.seed() % 2 == 0 ? 7000 : 12_000);

          for (int second = 0; second < 20; second++) {
            ClusterStatus status = cluster.status();
            assertThat(node(status, late.name()).getLeaders()).isZero();
            assertThat(status.getProblemsList()).singleElement().asString().contains(late.name());
            world.sleep(1000);
          }
          mend.run();
          awaitSettled(
              cluster,
              status ->
                  status.getProblemsCount() == 0 && node(status, late.name()).getLeaders() > 0);
          writers.forEach(Writer::stopAndCheck);
          assertThat(writers).allMatch(writer -> writer.failures == 0);
        });
  }

  @Test
  void noNodeIsCalledSlowWhenAllAre() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(5));
          world.network().tap((from, to, frame) -> from.equals(to) ? 0 : 60);

          world.sleep(15_000);

          assertThat(cluster.status().getProblemsList()).isEmpty();
        });
  }

  @Test
  void aVeryHotBranchReachesSeveralNodesWithinSeconds() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster =
              SimCluster.start(
                  world, SimSpec.of(8).withLanes(2).withRules(rules -> rules.setSplitLoad(20)));
          SimBranch hot = cluster.client().branch("main").fork("hot");
          cluster.nodes().forEach(node -> node.host().setSlowness(60));
          Writer writer = new Writer(cluster, hot, 48, 10);

          world.sleep(10_000);

          writer.stopAndCheck();
          Set<String> leaders = new HashSet<>();
          IntStream.range(0, 30)
              .forEach(i -> leaders.add(cluster.shardOf(hot, "w" + i).getLeader()));
          assertThat(leaders).hasSizeGreaterThanOrEqualTo(3);
        });
  }

  @Test
  void idleShardsStayWhereTheyAreWhenOthersGetWork() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(8).withShards(1, 7));
          List<List<String>> before = placesOfForkShards(cluster);
          Writer writer = new Writer(cluster, cluster.client().branch("main"), 4, 10);

          world.sleep(20_000);

          writer.stopAndCheck();
          assertThat(placesOfForkShards(cluster)).isEqualTo(before);
        });
  }

  private static List<List<String>> placesOfForkShards(SimCluster cluster) {
    return cluster.status().getShardsList().stream()
        .filter(shard -> shard.getId() > 1)
        .<List<String>>map(ShardStatus::getReplicasList)
        .toList();
  }
}
