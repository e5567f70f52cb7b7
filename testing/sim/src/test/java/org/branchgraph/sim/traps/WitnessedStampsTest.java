package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.traps.WideMain.IDS;
import static org.branchgraph.sim.traps.WideMain.look;
import static org.branchgraph.sim.traps.WideMain.set;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.witness.PanelCalls;
import org.branchgraph.core.shard.witness.StampWitness;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** On many shards, witnesses vouch that a strong snapshot's stamp holds every earlier commit. */
class WitnessedStampsTest {
  private static final String READ = IDS.getFirst();

  @Test
  void aMemberOfTheCatalogThatComesBackGetsItsSeatBack() {
    Seeds.run(
        1,
        world -> {
          WideMain wide = new WideMain(world, 5, 18);
          SimNode member = wide.awaitWitnesses().getFirst();
          Runnable lookForAWhile =
              () -> {
                for (int second = 0; second < 18; second++) {
                  look(wide.main, READ);
                  world.sleep(1000);
                }
              };
          member.crash();
          lookForAWhile.run();
          assertThat(wide.awaitWitnesses()).doesNotContain(member);

          member.start();
          lookForAWhile.run();

          assertThat(wide.awaitWitnesses()).contains(member);
        });
  }

  @Test
  void aLookCostsAFewPacketsAndWaitsForNoStalledNode() {
    Seeds.run(
        1,
        world -> {
          WideMain wide = new WideMain(world, 24, 96);
          List<SimNode> witnesses = wide.awaitWitnesses();
          SimNode gateway = world.pick(others(wide, witnesses));
          SimBranch main = wide.via(gateway);
          world.sleep(5000);
          assertThat(wide.costOf(100, 20, () -> look(main, READ)).packets()).isLessThan(30);

          SimNode leader = wide.cluster.leaderOf(wide.shardOf(READ));
          for (SimNode stalled : others(wide, List.of(gateway, leader))) {
            stalled.pause();
            long began = world.millis();
            assertThat(look(main, READ)).isPositive();
            assertThat(world.millis() - began).as("beside %s", stalled).isLessThan(40);
            stalled.resume();
            world.sleep(50);
          }
        });
  }

  @Test
  void stampsHoldAllEarlierCommitsWhileWitnessesAreLateOrRestart() {
    Set<Fault> faults = Set.of(Fault.RESTART, Fault.CRASH, Fault.USURPER, Fault.SPLIT, Fault.MOVE);
    Seeds.run(4, world -> new Race(world).play(faults));
  }

  @Test
  void stampsHoldAllEarlierCommitsUnderAnyFaults() {
    Seeds.run(6, world -> new Race(world).play(Nemesis.someFaults(world)));
  }

  @Test
  void aCommitFromBeforeThePanelCountsAndSoDoesOneOfAShardThatIsSplitOffLater() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 6, 18);
          String id = apartFrom(wide, READ);
          wide.pushAhead(wide.cluster.node(0), id, 20 * Stamps.SECOND);
          long earlier = set(wide.main, id, 1);
          wide.awaitWitnesses();
          SimBranch other = wide.via(wide.cluster.node(1));
          assertThat(look(other, apartFrom(wide, READ, id))).isGreaterThanOrEqualTo(earlier);

          wide.cluster.splitAt(Keys.position(wide.main.id(), Keys.header(id)));
          wide.pushAhead(wide.cluster.node(0), id, 25 * Stamps.SECOND);
          long later = set(wide.main, id, 2);
          assertThat(look(other, READ)).isGreaterThanOrEqualTo(later);
        });
  }

  @Test
  void soDoesAMergeInPieces() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 6, 18);
          String id = apartFrom(wide, READ);
          SimBranch fork = wide.main.fork("fork");
          fork.write(tx -> tx.set(id, Map.of("level", 1, "flow", 2, "depth", 3)));
          wide.awaitWitnesses();
          wide.pushAhead(wide.cluster.node(0), id, 2 * Stamps.SECOND);
          MergeRequest merge =
              MergeRequest.newBuilder()
                  .setSource("fork")
                  .setTarget("main")
                  .setPieceRecords(1)
                  .build();
          long merged = wide.cluster.client().call(MergesGrpc.getMergeMethod(), merge).getStamp();
          assertThat(look(wide.via(wide.cluster.node(1)), READ)).isGreaterThanOrEqualTo(merged);
        });
  }

  @Test
  void aLeaderThatHasNotHeardOfThePanelTellsItAllTheSame() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 6, 18);
          String id = ledByOtherThan(wide, wide.cluster.leaderOf(0));
          SimNode leader = wide.cluster.leaderOf(wide.shardOf(id));
          SimBranch main = wide.via(wide.cluster.leaderOf(0));
          wide.cluster.starveOfCatalog(leader);
          world.sleep(2500);
          for (int i = 0; i < 10; i++) {
            look(main, READ);
            world.sleep(300);
          }
          assertThat(leader.gateway().catalog().view().get(PanelCalls.PANEL, "")).isNull();
          assertThat(wide.panel()).isNotNull();
          requireHoldsACommitAhead(wide, id, main);
        });
  }

  @Test
  void aKeeperThatCannotReachThePanelDoesNotEndIt() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 6, 18);
          wide.awaitWitnesses();
          SimNode keeper = wide.cluster.leaderOf(0);
          String id = ledByOtherThan(wide, keeper);
          SimNode leader = wide.cluster.leaderOf(wide.shardOf(id));
          SimNode gateway = world.pick(others(wide, List.of(keeper, leader)));
          SimBranch main = wide.via(gateway);
          wide.cluster.starveOfCatalog(gateway);
          dropWitnessCalls(world, keeper.address()::equals);
          world.sleep(5000);
          requireHoldsACommitAhead(wide, id, main);
        });
  }

  private static String ledByOtherThan(WideMain wide, SimNode node) {
    return IDS.stream()
        .filter(id -> wide.shardOf(id) != wide.shardOf(READ))
        .filter(id -> wide.cluster.leaderOf(wide.shardOf(id)) != node)
        .findFirst()
        .orElseThrow();
  }

  private static void requireHoldsACommitAhead(WideMain wide, String id, SimBranch reader) {
    SimNode leader = wide.cluster.leaderOf(wide.shardOf(id));
    wide.pushAhead(leader, id, 2 * Stamps.SECOND);
    long earlier = set(wide.via(leader), id, 1);
    SimTransaction tx = reader.strong();
    tx.get(READ);
    assertThat(tx.snapshot()).isGreaterThanOrEqualTo(earlier);
  }

  @Test
  void nobodyLearnsOfACommitBeforeTheWitnesses() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 8, 18);
          wide.awaitWitnesses();
          SimNode leader = wide.cluster.leaderOf(wide.shardOf(READ));
          SimBranch main = wide.via(world.pick(others(wide, List.of(leader))));
          Runnable heal = dropWitnessCalls(world, leader.address()::equals);
          SimTransaction writer = main.weak();
          writer.set(READ, Map.of("level", 1));
          Promise<Done> commit = world.start(writer::commit);
          world.sleep(100);
          Promise<Long> read = world.lane().spawn(() -> main.strong().number(READ, "level"));
          world.sleep(2500);
          assertThat(commit.isDone()).as("the commit is answered, or resolved").isFalse();
          assertThat(read.isDone()).as("a strong read shows it").isFalse();

          heal.run();
          commit.await();
          assertThat(read.await()).isOne();
        });
  }

  @Test
  void aLeaderWithoutWitnessesRefusesCommitsOnlyUntilNobodyLooks() {
    Seeds.run(
        1,
        world -> {
          WideMain wide = new WideMain(world, 8, 18);
          List<SimNode> witnesses = wide.awaitWitnesses();
          String id =
              IDS.stream()
                  .filter(each -> !witnesses.contains(wide.cluster.leaderOf(wide.shardOf(each))))
                  .findFirst()
                  .orElseThrow();
          dropWitnessCalls(world, wide.cluster.leaderOf(wide.shardOf(id)).address()::equals);
          SimBranch main = wide.cluster.client().withTimeout(3000).branch(wide.main);
          assertThat(codeOf(() -> set(main, id, 1))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
          assertThat(codeOf(() -> set(main, id, 2))).isEqualTo(ErrorCode.UNAVAILABLE);

          world.await("the end of the panel", 70_000, () -> wide.panel() == null);
          world.sleep(2000);
          assertThat(main.<Long>read(tx -> tx.number(id, "level"))).isOne();
          dropWitnessCalls(world, any -> true);
          set(main, id, 3);
        });
  }

  @Test
  void witnessesThatAreGoneAreReplacedWhileCommitsGoOn() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 8, 18);
          SimNode lost = world.pick(wide.awaitWitnesses());
          var first = wide.panel();
          lost.crash();
          world.sleep(100);
          while (first.equals(wide.panel())) {
            long earlier = set(wide.main, world.pick(IDS), 1);
            assertThat(wide.main.latestStamp()).isGreaterThanOrEqualTo(earlier);
            world.sleep(500);
          }
          world.sleep(1000);
          assertThat(wide.awaitWitnesses()).hasSize(5).doesNotContain(lost);
        });
  }

  @Test
  void stampsAreConfirmedThroughoutTheLossOfAWitnessAndOfAShard() {
    Seeds.run(
        1,
        world -> {
          WideMain wide = new WideMain(world, 8, 18);
          int lost = wide.shardOf(apartFrom(wide, READ));
          wide.awaitWitnesses().getLast().crash();
          world.sleep(2000);
          wide.cluster
              .nodes()
              .forEach(node -> wide.cluster.replication().hold(lost, node.address()));
          for (int second = 0; second < 30; second++) {
            assertThat(look(wide.main, READ)).isPositive();
            world.sleep(1000);
          }
        });
  }

  @Test
  void theFirstLookOutlastsALeaderThatIsSlow() {
    Seeds.run(
        2,
        world -> {
          WideMain wide = new WideMain(world, 6, 18);
          int slow = wide.shardOf(apartFrom(wide, READ));
          SimNode leader = wide.cluster.leaderOf(slow);
          SimBranch main = wide.via(world.pick(others(wide, List.of(leader))));
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      Frames.calls(frame, ShardCalls.LEADER_STATUS) && Frames.slot(frame) == slow
                          ? Tap.DROP
                          : 0);
          assertThat(look(main, READ)).isPositive();
        });
  }

  private static Runnable dropWitnessCalls(World world, Predicate<String> sender) {
    return world
        .network()
        .tap(
            (from, to, frame) ->
                sender.test(from) && Frames.calls(frame, StampWitness.CALL) ? Tap.DROP : 0);
  }

  private static List<SimNode> others(WideMain wide, List<SimNode> excluded) {
    return wide.cluster.nodes().stream().filter(node -> !excluded.contains(node)).toList();
  }

  private static String apartFrom(WideMain wide, String... ids) {
    List<Integer> taken = List.of(ids).stream().map(wide::shardOf).toList();
    return IDS.stream().filter(id -> !taken.contains(wide.shardOf(id))).findFirst().orElseThrow();
  }

  /**
   * Each commit is made on a shard that has just been pushed further ahead than any before, so a
   * stamp that misses it is too low. A look follows at once, through another node.
   */
  private static final class Race {
    private final World world;
    private final WideMain wide;
    private long acknowledged;
    private int confirmed;
    private boolean stopped;

    Race(World world) {
      this.world = world;
      wide = new WideMain(world, world.pick(List.of(3, 4, 7, 9)), 18);
    }

    void play(Set<Fault> faults) {
      if (world.chance(0.7)) {
        wide.awaitWitnesses();
      }
      var random = world.newRandom("delays");
      Runnable heal =
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      Frames.calls(frame, StampWitness.CALL) && random.chance(0.4)
                          ? random.pick(List.of(20L, 60L, 200L))
                          : 0);
      List<Promise<Done>> users = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        users.add(world.start(this::writeAndLook));
      }
      Nemesis nemesis = Nemesis.start(wide.cluster, faults, 2500);
      world.sleep(20_000);
      nemesis.stop();
      heal.run();
      int before = confirmed;
      world.await("looks that succeed again", 60_000, () -> confirmed > before + 5);
      stopped = true;
      Promise.awaitAll(users);
    }

    private void writeAndLook() {
      while (!stopped) {
        String id = world.pick(IDS);
        SimNode node = world.pick(wide.cluster.nodes());
        if (node.isReady()) {
          long lead = Math.max(0, acknowledged - node.gateway().clock().now());
          wide.pushAhead(node, id, Math.min(lead, 2 * Stamps.SECOND) + 100 * Stamps.MILLISECOND);
        }
        codeOf(() -> write(id));
        codeOf(this::check);
        world.sleep(world.random().nextLong(500));
      }
    }

    private void write(String id) {
      SimTransaction tx = anyGateway().weak();
      tx.set(id, Map.of("level", 1));
      if (world.chance(0.3)) {
        tx.set(world.pick(IDS), Map.of("level", 1));
      }
      long stamp;
      if (world.chance(0.3)) {
        tx.sendCommitAndForget();
        world.sleep(5);
        stamp = tx.resolve();
      } else {
        stamp = tx.commit();
      }
      acknowledged = Math.max(acknowledged, stamp);
    }

    private void check() {
      SimBranch main = anyGateway();
      long earlier = acknowledged;
      long stamp = look(main, world.pick(IDS));
      if (stamp != 0) {
        assertThat(stamp).as("a confirmed stamp").isGreaterThanOrEqualTo(earlier);
        confirmed++;
      }
    }

    /** A new client, which has no stamp of its own to pass on. */
    private SimBranch anyGateway() {
      SimNode node = world.pick(wide.cluster.nodes());
      return wide.cluster.client(node).withTimeout(2000).branch(wide.main);
    }
  }
}
