package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.shard.ShardCalls.ADMIN_COMMAND;
import static org.branchgraph.core.shard.ShardCalls.COMMIT;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.core.shard.ShardCalls.LEADER_STATUS;
import static org.branchgraph.core.shard.ShardCalls.REFUSE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A commit on many shards costs its width, also when it must be recovered. If every participant of
 * a late one asked all the others, the asking would make more commits late.
 */
class WideCommitTest {
  private static final int SHARDS = 64;
  private static final int COMMITS = 20;

  /** How late every question and decision is. The simulation charges nothing for load. */
  private static final long LAG_MILLIS = 300;

  private static final int ASKERS_PER_COMMIT_MAX = SHARDS / 4;

  @Test
  void fewParticipantsOfAWideCommitRecoverItWhenItsGatewayDies() {
    Seeds.run(2, WideCommitTest::play);
  }

  private static void play(World world) {
    SimSpec spec = SimSpec.of(SHARDS).withLanes(2).withShards(SHARDS, 1);
    SimCluster cluster = SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
    SimNode gateway = cluster.node(7);
    SimBranch main = cluster.client(gateway).branch("main");
    main.write(tx -> onEveryShard(-1).forEach(id -> tx.create(id, "Gauge", Map.of())));
    world.sleep(3000);
    long[] questions = {0};
    world
        .network()
        .tap(
            (from, to, frame) -> {
              questions[0] += Frames.calls(frame, REFUSE) ? 1 : 0;
              return Frames.calls(frame, REFUSE) || Frames.calls(frame, DECIDE) ? LAG_MILLIS : 0;
            });
    Runnable mute =
        world
            .network()
            .tap(
                (from, to, frame) ->
                    from.equals(gateway.address()) && Frames.calls(frame, DECIDE) ? Tap.DROP : 0);

    Promise.awaitAll(
        IntStream.range(0, COMMITS)
            .mapToObj(WideCommitTest::onEveryShard)
            .map(
                ids ->
                    world.start(
                        () ->
                            main.write(tx -> ids.forEach(id -> tx.create(id, "Gauge", Map.of())))))
            .toList());
    gateway.crash();
    mute.run();

    SimBranch reader = cluster.client(cluster.node(0)).withTimeout(20_000).branch("main");
    assertThat(reader.<Integer>read(tx -> tx.scan().size())).isEqualTo(1 + (1 + COMMITS) * SHARDS);
    world.sleep(5000);
    assertThat(questions[0]).isBetween(1L, (long) COMMITS * SHARDS * ASKERS_PER_COMMIT_MAX);
  }

  private static List<String> onEveryShard(int commit) {
    return WideStage.onEveryShard(SHARDS, commit + "/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcknowledgedOneIsRecoveredWithinTwoSecondsOfItsGatewaysEnd(boolean frozen) {
    Seeds.run(
        2,
        world -> {
          WideStage stage = new WideStage(world, 256);
          SimTransaction wide = stage.main.strong();
          wide.scan();
          stage.setAll(wide, 1);
          drop(world, stage.gateway, DECIDE, node -> true);
          wide.commit();
          if (frozen) {
            stage.gateway.pause();
          } else {
            stage.gateway.crash();
          }

          assertRecovered(world, stage, 1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneThatReachedOnlySomeNodesIsAbortedWithinTwoSeconds(int missed) {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 256);
          drop(world, stage.gateway, COMMIT, stage.cluster.node(missed).address()::equals);
          SimTransaction wide = stage.main.weak();
          stage.setAll(wide, 1);
          world.start(() -> codeOf(wide::sendCommitAndForget));
          world.sleep(100);
          stage.gateway.crash();

          assertRecovered(world, stage, 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aDecisionThatReachedOnlySomeNodesReachesTheOthersWithinTwoSeconds(int missed) {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 256);
          drop(world, stage.gateway, DECIDE, stage.cluster.node(missed).address()::equals);
          stage.main.write(tx -> stage.setAll(tx, 1));
          world.sleep(20);
          stage.gateway.crash();

          assertRecovered(world, stage, 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientResolvesOneThroughAShardThatListsOnlyTheKeepers(boolean whole) {
    Seeds.run(
        6,
        world -> {
          WideStage stage = new WideStage(world, 12);
          String missed = stage.cluster.node(world.random().nextInt(WideStage.HOLDERS)).address();
          drop(world, stage.gateway, COMMIT, node -> !whole && node.equals(missed));
          drop(world, stage.gateway, DECIDE, node -> true);
          SimTransaction wide = stage.main.weak();
          // The first edit names the anchor.
          wide.set(stage.gauge(5), Map.of("level", 1));
          stage.setAll(wide, 1);
          world.start(() -> codeOf(wide::sendCommitAndForget));
          world.sleep(100);

          assertThat(wide.resolve() != 0).isEqualTo(whole);
          stage.gateway.crash();
          assertRecovered(world, stage, whole ? 1 : 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 17, SHARDS - 1})
  void preparesOfEarlierFormatsWhichEachListAllAndNameNoGatewayAreSettled(int missed) {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, SHARDS);
          List<Integer> shards = IntStream.range(0, SHARDS).mapToObj(stage::shard).toList();
          CommitRequest.Builder prepare =
              CommitRequest.newBuilder()
                  .setLayer(stage.main.id())
                  .setId(CommitId.newBuilder().setClient(1).setSent(stage.main.latestStamp()))
                  .setAttempt(1)
                  .addAllParticipants(shards);
          Router router = stage.gateway.gateway().router();
          for (int i = 0; i < SHARDS; i++) {
            Version level =
                Version.newBuilder()
                    .setKey(Keys.prop(stage.gauge(i), "level"))
                    .setValue(Value.newBuilder().setInteger(1).build().toByteString())
                    .build();
            CommitRequest part = prepare.clearUnpackedWrites().addUnpackedWrites(level).build();
            int shard = shards.get(i);
            if (i != missed) {
              Lane lane = router.lane();
              world
                  .lane()
                  .on(lane, () -> router.leaderCall(shard, COMMIT, part, lane.deadline(500)));
            }
          }
          world.sleep(100);

          assertRecovered(world, stage, missed < 0 ? 1 : 0);
        });
  }

  @Test
  void aShardThatWasSlowlyToldOfNoDecisionLearnsItWhenItAsksAgain() {
    Seeds.run(
        3,
        world -> {
          WideStage stage = new WideStage(world, 12);
          stage.cluster.nodes().forEach(node -> node.host().setDiskMillis(150));
          stage.cluster.nodes().forEach(node -> drop(world, node, DECIDE, to -> true));
          stage.main.write(tx -> stage.setAll(tx, 1));
          world.sleep(5000);

          for (String gauge : stage.gauges) {
            assertThat(stage.elsewhere(2000).strong().number(gauge, "level")).isEqualTo(1);
          }
        });
  }

  @Test
  void aSlowOneIsLeftToItsGateway() {
    Seeds.run(
        2,
        world -> {
          WideStage stage = new WideStage(world, SHARDS);
          String far = stage.cluster.node(1).address();
          world
              .network()
              .tap((from, to, frame) -> to.equals(far) && Frames.calls(frame, COMMIT) ? 2500 : 0);
          IntSummaryStatistics questions = sizesOf(world, REFUSE);
          SimTransaction wide = stage.main.weak();
          stage.setAll(wide, 1);
          wide.commit();

          assertThat(questions.getCount()).isZero();
        });
  }

  @Test
  void itsBytesGrowWithItsWidthAndItsCallsWithTheNodes() {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 256);
          stage.main.write(tx -> stage.setAll(tx, 1));
          world.sleep(300);
          IntSummaryStatistics prepares = sizesOf(world, COMMIT);
          IntSummaryStatistics decisions = sizesOf(world, DECIDE);
          stage.main.write(tx -> stage.setAll(tx, 2));
          world.sleep(300);

          assertThat(prepares.getSum()).isBetween(1L, 256 * 250L);
          assertThat(prepares.getCount()).isBetween(1L, (long) WideStage.HOLDERS);
          assertThat(decisions.getCount()).isBetween(1L, (long) WideStage.HOLDERS);
        });
  }

  @Test
  void aForkCallsNodesAndNotShards() {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 256);
          stage.main.fork("first");
          // A fork that follows sooner joins a round, and needs neither kind of call.
          world.sleep(2300);
          IntSummaryStatistics clocks = sizesOf(world, LEADER_STATUS);
          IntSummaryStatistics closings = sizesOf(world, ADMIN_COMMAND);
          stage.main.fork("second");

          assertThat(clocks.getCount() + closings.getCount()).isBetween(1L, 2L * WideStage.HOLDERS);
        });
  }

  @Test
  void aFloodOfForksAddsFewEntriesToTheLogsOfAParentThatTakesCommits() {
    Seeds.run(
        1,
        world -> {
          WideStage stage = new WideStage(world, 12);
          long before = entriesOfFirstShard(world, stage);
          List<Promise<Done>> forks = new ArrayList<>();
          for (int i = 0; i < 400; i++) {
            long level = 1 + i / 100;
            if (i % 100 == 0) {
              stage.main.write(tx -> stage.setAll(tx, level));
            }
            SimBranch main = stage.cluster.client().branch(stage.main);
            String name = "fork" + i;
            String gauge = world.pick(stage.gauges);
            forks.add(
                world.start(
                    () ->
                        assertThat(main.fork(name).weak().number(gauge, "level"))
                            .isGreaterThanOrEqualTo(level)));
            world.sleep(5);
          }
          Promise.awaitAll(forks);

          assertThat(entriesOfFirstShard(world, stage) - before).isLessThan(80);
        });
  }

  private static long entriesOfFirstShard(World world, WideStage stage) {
    Router router = stage.gateway.gateway().router();
    Lane lane = router.lane();
    int shard = stage.shard(0);
    StatusRequest request = StatusRequest.getDefaultInstance();
    return world
        .lane()
        .on(lane, () -> router.leaderCall(shard, LEADER_STATUS, request, lane.deadline(1000)))
        .await()
        .getAppliedIndex();
  }

  private static void assertRecovered(World world, WideStage stage, long level) {
    long began = world.millis();
    SimBranch other = stage.elsewhere(20_000);
    List<Promise<Done>> users = new ArrayList<>();
    for (String gauge : stage.gauges) {
      users.add(
          world.start(
              () -> {
                SimTransaction tx = other.strong();
                assertThat(tx.number(gauge, "level")).isEqualTo(level);
                tx.set(gauge, Map.of("level", 2));
                tx.commit();
              }));
    }
    Promise.awaitAll(users);
    assertThat(world.millis() - began).isLessThan(2000);
  }

  private static void drop(World world, SimNode sender, Method<?, ?> method, Predicate<String> at) {
    world
        .network()
        .tap(
            (from, to, frame) ->
                from.equals(sender.address()) && at.test(to) && Frames.calls(frame, method)
                    ? Tap.DROP
                    : 0);
  }

  /** Of the calls that are made from now on. */
  private static IntSummaryStatistics sizesOf(World world, Method<?, ?> method) {
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    world
        .network()
        .tap(
            (from, to, frame) -> {
              if (Frames.calls(frame, method)) {
                sizes.accept(frame.length);
              }
              return 0;
            });
    return sizes;
  }
}
