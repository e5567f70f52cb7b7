package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Shards with a commit every second or two, whose stamps move on by heartbeats. */
class HeartbeatPromisesTest {
  private static final int COMMITS = 10;

  @Test
  void aShardLogsLittleBesideItsCommitsAndEveryReplicaStaysFresh() {
    Stage.play(
        stage -> {
          awaitPromises(stage);
          long before = entries(stage);
          for (int level = 1; level <= COMMITS; level++) {
            setLeft(stage, level);
            stage.world.sleep(1500 + stage.world.random().nextLong(400));
            assertThat(stage.cluster.shardOf(stage.main, stage.left).getLagMillis())
                .isLessThan(1000);
          }
          // Pruning may log a horizon or two. Idle entries would be 15 more.
          assertThat(entries(stage) - before).isBetween((long) COMMITS, COMMITS + 3L);
        });
  }

  @Test
  void aFollowerThatIsCutOffServesAStampFromJustBefore() {
    Stage.play(
        stage -> {
          awaitPromises(stage);
          setLeft(stage, 7);
          stage.world.sleep(1900);
          int follower = 1 + stage.world.random().nextInt(2);
          SimBranch cutOff = stage.via(follower);
          long before = stage.cluster.status().getNow();
          stage.cluster.isolate(List.of(stage.node(follower)));
          SimTransaction read = cutOff.weak();
          assertThat(read.number(stage.left, "level")).isEqualTo(7);
          assertThat(read.snapshot()).isGreaterThan(before - Stamps.SECOND);
        });
  }

  @Test
  void aSuccessorCommitsAboveWhatTheVotersHavePromised() {
    afterAReadAhead(Stage::deposeLeft);
  }

  @Test
  void aPromiseOutlastsAPowerCut() {
    afterAReadAhead(
        stage -> {
          stage.cluster.nodes().forEach(SimNode::crash);
          stage.cluster.nodes().forEach(node -> node.host().setClockError(-1000));
          stage.node(1).start();
          stage.node(2).start();
        });
  }

  @Test
  void anEntryAfterTheReadDoesNotTakeThePromiseBack() {
    afterAReadAhead(
        stage -> {
          stage
              .adminCommand(stage.leftShard, AdminCommand.newBuilder().setClose(1).build(), 1000)
              .await();
          stage.deposeLeft();
        });
  }

  @Test
  void whatAnyReplicaShowedAtAStampIsWhatTheStampShowsLater() {
    record Sight(String id, long stamp, long level) {}
    Set<Fault> faults =
        Set.of(Fault.USURPER, Fault.CRASH, Fault.LOSS, Fault.SPLIT, Fault.MOVE, Fault.PARTITION);
    Seeds.run(
        4,
        world -> {
          WideMain wide = new WideMain(world, world.pick(List.of(3, 5)), 3);
          List<String> ids = WideMain.IDS.subList(0, 6);
          List<Sight> sights = new ArrayList<>();
          world.sleep(2000);
          Nemesis nemesis = Nemesis.start(wide.cluster, faults, 3000);
          List<Promise<Done>> users = new ArrayList<>();
          for (SimNode node : wide.cluster.nodes()) {
            Runnable step =
                () -> {
                  String id = world.pick(ids);
                  if (world.chance(0.15)) {
                    WideMain.set(wide.via(node), id, world.millis());
                  } else {
                    SimTransaction read = wide.via(node).weak();
                    long level = read.number(id, "level");
                    sights.add(new Sight(id, read.snapshot(), level));
                    read.rollback();
                  }
                };
            users.add(
                world.start(
                    () -> {
                      for (int i = 0; i < 100; i++) {
                        world.sleep(world.random().nextLong(400));
                        ClientError.codeOf(step::run);
                      }
                    }));
          }
          Promise.awaitAll(users);
          nemesis.stop();

          assertThat(sights).hasSizeGreaterThan(50);
          for (Sight sight : sights) {
            SimTransaction past = wide.main.at(sight.stamp());
            assertThat(past.number(sight.id(), "level")).as("%s", sight).isEqualTo(sight.level());
            past.rollback();
          }
        });
  }

  /** The read lies ahead of the clock and of the last entry's ceiling, and takes no entry. */
  private static void afterAReadAhead(Consumer<Stage> fault) {
    Stage.play(
        stage -> {
          long promised;
          long before;
          int tries = 0;
          awaitPromises(stage);
          do {
            // The promises reach furthest just after the later follower's heartbeat.
            assertThat(++tries).isLessThan(200);
            stage.world.sleep(250 + stage.world.random().nextLong(250));
            before = entries(stage);
            promised = readAhead(stage);
          } while (entries(stage) != before);

          fault.accept(stage);
          assertThat(setLeft(stage, 2)).isGreaterThan(promised);
        });
  }

  /** Past the gateway, which would wait until the stamp has come. */
  private static long readAhead(Stage stage) {
    Router router = stage.node(0).gateway().router();
    long ahead = stage.node(0).gateway().clock().now() + 70 * Stamps.MILLISECOND;
    GetRequest request =
        GetRequest.newBuilder()
            .setLayer(stage.main.id())
            .setStamp(ahead)
            .addSpans(Spans.of(Keys.header(stage.left)).toMessage())
            .build();
    Lane lane = router.lane();
    stage
        .world
        .lane()
        .on(
            lane,
            () -> router.leaderCall(stage.leftShard, ShardCalls.GET, request, lane.deadline(1000)))
        .await();
    return ahead;
  }

  private static void awaitPromises(Stage stage) {
    for (int i = 0; i < 2; i++) {
      setLeft(stage, 0);
      stage.world.sleep(1200);
    }
  }

  private static long setLeft(Stage stage, long level) {
    return stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", level)));
  }

  private static long entries(Stage stage) {
    return stage.cluster.replication().lastIndexOf(stage.leftShard);
  }
}
