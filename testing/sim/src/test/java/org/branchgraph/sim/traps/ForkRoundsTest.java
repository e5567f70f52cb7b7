package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.traps.WideMain.IDS;
import static org.branchgraph.sim.traps.WideMain.set;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StampPromises;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A stream of forks of many shards closes its stamps by promises, with one call to each node. */
class ForkRoundsTest {
  private static final String WATCHED = IDS.getFirst();

  @Test
  void aForkLogsNothingAndManyShareARound() {
    Seeds.run(
        1,
        world -> {
          Forking scene = new Forking(world, 12, 200);
          world.sleep(5000);
          WideMain.Cost cost = scene.wide.costOf(50, 200, scene::fork);
          assertThat(cost.entries()).as("entries, with those of the first").isLessThan(30);

          int[] calls = {0};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    calls[0] += Frames.calls(frame, StampPromises.ON_NODE) ? 1 : 0;
                    return 0;
                  });
          List<Promise<Done>> forks = new ArrayList<>();
          for (int i = 0; i < 60; i++) {
            forks.add(world.start(scene::fork));
          }
          Promise.awaitAll(forks);
          assertThat(calls[0]).isBetween(11, 10 * 11);
        });
  }

  @Test
  void aForkHoldsACommitThatIsAheadAndNoLaterOne() {
    play(
        scene -> {
          for (long leadMillis : List.of(30L, 300L, 3000L)) {
            String id = scene.world.pick(IDS);
            scene.wide.pushAhead(scene.anyNode(), id, leadMillis * Stamps.MILLISECOND);
            long earlier = set(scene.wide.main, id, leadMillis);
            long stamp = scene.fork();
            assertThat(stamp).isGreaterThanOrEqualTo(earlier);
            for (String other : IDS.subList(0, 20)) {
              assertThat(set(scene.newClient(), other, 1)).isGreaterThan(stamp);
            }
          }
        });
  }

  @Test
  void aSuccessorKeepsAPromiseThatLiesAboveTheLastCeiling() {
    play(
        scene -> {
          long stamp = scene.forkAhead(500);
          scene.depose();
          scene.wide.cluster.replication().releaseAll();
          assertThat(set(scene.newClient(), WATCHED, 1)).isGreaterThan(stamp);
        });
  }

  @Test
  void soDoesAClusterThatRestartsWithSlowClocks() {
    play(
        scene -> {
          long stamp = scene.forkAhead(500);
          List<SimNode> nodes = scene.wide.cluster.nodes();
          nodes.forEach(SimNode::cutPower);
          nodes.forEach(node -> node.host().setClockError(-3000));
          nodes.forEach(SimNode::start);
          assertThat(scene.nextCommit()).isGreaterThan(stamp);
        });
  }

  @Test
  void aStampAboveTheNodesCeilingsIsLoggedInstead() {
    play(
        scene -> {
          long stamp = scene.forkAhead(20_000);
          assertThat(scene.highestLoggedClosing(scene.wide.shardOf(WATCHED)))
              .isGreaterThanOrEqualTo(stamp);
        });
  }

  @Test
  void aDeposedLeaderDoesNotVouchForAForkThatItsSuccessorDoesNotHearOf() {
    play(
        scene -> {
          SimNode successor = scene.depose();
          long earlier = scene.commitAhead(successor, 5000);
          scene
              .world
              .network()
              .tap(
                  (from, to, frame) ->
                      to.equals(successor.address()) && Frames.calls(frame, StampPromises.ON_NODE)
                          ? Tap.DROP
                          : 0);
          assertThat(scene.fork()).isGreaterThanOrEqualTo(earlier);
        });
  }

  @Test
  void norOnceThatSuccessorHasBeenDeposedInTurn() {
    play(
        scene -> {
          int shard = scene.wide.shardOf(WATCHED);
          SimNode first = scene.wide.cluster.leaderOf(shard);
          SimNode second = scene.depose();
          long earlier = scene.commitAhead(second, 1200);
          // The third waits for the clock before it takes office.
          scene.wide.cluster.nodes().stream()
              .filter(node -> node != first && node != second)
              .forEach(node -> scene.wide.cluster.replication().usurp(shard, node.address()));
          scene.world.sleep(20);
          assertThat(scene.fork()).isGreaterThanOrEqualTo(earlier);
        });
  }

  @Test
  void aShardThatIsSplitOffUnknownToTheRoundIsClosedToo() {
    play(
        scene -> {
          String id = IDS.getFirst();
          SimNode coordinator = scene.wide.cluster.leaderOf(scene.firstShard());
          Runnable feed = scene.wide.cluster.starveOfCatalog(coordinator);
          Promise<Done> stream =
              scene.world.start(
                  () -> {
                    for (int i = 0; i < 20; i++) {
                      codeOf(scene::fork);
                      scene.world.sleep(200);
                    }
                  });
          scene.world.start(
              () -> {
                scene.world.sleep(3000);
                feed.run();
              });
          scene.wide.cluster.splitAt(Keys.position(scene.wide.main.id(), Keys.header(id)));
          scene.wide.pushAhead(scene.wide.cluster.leaderOf(0), id, 10 * Stamps.SECOND);
          long earlier = set(scene.wide.via(scene.wide.cluster.leaderOf(0)), id, 1);
          assertThat(scene.fork()).isGreaterThanOrEqualTo(earlier);
          stream.await();
        });
  }

  @Test
  void forksLieBetweenEarlierAndLaterCommitsWhileLeadersAndMembersChange() {
    Set<Fault> faults = Set.of(Fault.USURPER, Fault.CRASH, Fault.MOVE, Fault.SPLIT, Fault.LAGGARD);
    Seeds.run(3, world -> new Forking(world, world.pick(List.of(3, 5)), 18).race(faults));
  }

  @Test
  void forksLieBetweenEarlierAndLaterCommitsUnderAnyFaults() {
    Seeds.run(
        5,
        world -> new Forking(world, world.pick(List.of(3, 5)), 18).race(Nemesis.someFaults(world)));
  }

  private static void play(Consumer<Forking> script) {
    Seeds.run(
        3,
        world -> {
          Forking scene = new Forking(world, world.pick(List.of(3, 5)), 18);
          // Some seeds' shards are at rest by then.
          world.sleep(world.random().nextLong(5000));
          for (int i = 0; i < 8; i++) {
            scene.fork();
            world.sleep(world.random().nextLong(300));
          }
          script.accept(scene);
        });
  }

  private static final class Forking {
    final World world;
    final WideMain wide;
    private long lastCommit;
    private long lastFork;
    private int names;
    private int forks;
    private boolean stopped;

    Forking(World world, int nodes, int shards) {
      this.world = world;
      wide = new WideMain(world, nodes, shards);
    }

    int firstShard() {
      return wide.catalog().shardsOf(wide.main.id()).getFirst().getId();
    }

    SimNode anyNode() {
      return world.pick(wide.cluster.nodes());
    }

    /** It has no stamp of its own to pass on. */
    SimBranch newClient() {
      return wide.cluster.client(anyNode()).branch(wide.main);
    }

    long fork() {
      return newClient().fork("fork" + names++).info().getForkedAt();
    }

    /** Above the ceiling in the watched shard's log, since another shard is that far ahead. */
    long forkAhead(long millis) {
      int watched = wide.shardOf(WATCHED);
      String other = IDS.stream().filter(id -> wide.shardOf(id) != watched).findFirst().get();
      set(wide.main, WATCHED, 0);
      fork();
      wide.pushAhead(anyNode(), other, millis * Stamps.MILLISECOND);
      return fork();
    }

    long commitAhead(SimNode through, long millis) {
      wide.pushAhead(through, WATCHED, millis * Stamps.MILLISECOND);
      return set(wide.via(through), WATCHED, 1);
    }

    /** Returns the watched shard's new leader. The former one hears nothing of it. */
    SimNode depose() {
      int shard = wide.shardOf(WATCHED);
      SimNode former = wide.cluster.leaderOf(shard);
      wide.cluster.replication().hold(shard, former.address());
      while (wide.cluster.leaderOf(shard) == former) {
        wide.cluster.replication().usurp(shard, anyNode().address());
        world.sleep(1);
      }
      return wide.cluster.leaderOf(shard);
    }

    long highestLoggedClosing(int shard) {
      Router router = wide.cluster.node(0).gateway().router();
      StatusRequest proof = StatusRequest.newBuilder().setConfirm(true).build();
      Lane lane = router.lane();
      return world
          .lane()
          .on(
              lane,
              () -> router.leaderCall(shard, ShardCalls.LEADER_STATUS, proof, lane.deadline(5000)))
          .await()
          .getAcknowledged();
    }

    long nextCommit() {
      List<Long> stamps = new ArrayList<>();
      world.await(
          "a commit", 60_000, () -> codeOf(() -> stamps.add(set(newClient(), WATCHED, 1))) == null);
      return stamps.getFirst();
    }

    /** Shards are pushed ahead, so that forks lie well above the clocks of all the others. */
    void race(Set<Fault> faults) {
      List<Promise<Done>> users =
          List.of(
              repeat(300, this::forkAfterCommits),
              repeat(300, this::forkAfterCommits),
              repeat(60, this::commitAfterForks),
              repeat(60, this::commitAfterForks),
              repeat(600, this::pushAnyAhead));
      Nemesis nemesis = Nemesis.start(wide.cluster, faults, 1200);
      world.sleep(12_000);
      nemesis.stop();
      int before = forks;
      world.await("forks that succeed again", 60_000, () -> forks > before + 5);
      stopped = true;
      Promise.awaitAll(users);
    }

    private void forkAfterCommits() {
      long earlier = lastCommit;
      long stamp = fork();
      assertThat(stamp).as("a fork's stamp").isGreaterThanOrEqualTo(earlier);
      lastFork = Math.max(lastFork, stamp);
      forks++;
    }

    private void commitAfterForks() {
      long earlier = lastFork;
      long stamp = set(newClient(), world.pick(IDS), 1);
      assertThat(stamp).as("a later commit's stamp").isGreaterThan(earlier);
      lastCommit = Math.max(lastCommit, stamp);
    }

    private void pushAnyAhead() {
      SimNode node = anyNode();
      if (node.isReady()) {
        wide.pushAhead(node, world.pick(IDS), world.random().nextLong(600) * Stamps.MILLISECOND);
      }
    }

    private Promise<Done> repeat(long pauseMillisMax, Runnable step) {
      return world.start(
          () -> {
            while (!stopped) {
              codeOf(step);
              world.sleep(1 + world.random().nextLong(pauseMillisMax));
            }
          });
    }
  }
}
