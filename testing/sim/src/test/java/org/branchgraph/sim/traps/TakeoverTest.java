package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Get;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A silent leader is replaced within some round trips, and no other kind of trouble is misread. */
class TakeoverTest {
  private static final long BUSY_CALL_MILLIS_MAX = 150;
  private static final long CALL_MILLIS_MAX = 300;
  private static final SimSpec SPEC =
      SimSpec.of(4).withLanes(1).withShards(1, 1).withRules(rules -> rules.setBalance(false));

  @Test
  void aBusyShardsCallsOutliveItsLeadersFreeze() {
    play(shard -> shard.loseBusyLeader(SimNode::pause));
  }

  @Test
  void aBusyShardsCallsOutliveItsLeadersCrash() {
    play(shard -> shard.loseBusyLeader(SimNode::crash));
  }

  @Test
  void aBusyShardsCallsOutliveItsLeadersPowerCut() {
    play(shard -> shard.loseBusyLeader(SimNode::cutPower));
  }

  @Test
  void aCallPromptsTheFollowersOfAQuietOrRestingShard() {
    play(
        shard -> {
          for (long quietMillis : List.of(100, 1500, 8000)) {
            shard.create(shard.outsider);
            shard.world.sleep(quietMillis + shard.world.random().nextInt(250));
            SimNode leader = shard.leader();
            leader.pause();
            assertThat(shard.create(shard.outsider))
                .as("after %s ms without a call", quietMillis)
                .isLessThan(CALL_MILLIS_MAX);
            leader.resume();
            shard.world.sleep(10_000);
          }
          shard.requireAllCommitted();
        });
  }

  @Test
  void aSuccessorSettlesThePreparesWhoseDecisionsWereLostWithItsLeader() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withShards(3, 1));
          SimBranch main = cluster.client().branch("main");
          world.sleep(5000);
          SimNode leader = cluster.leaderOf(cluster.shardOf(main, "root").getId());
          SimNode other = cluster.node((cluster.nodes().indexOf(leader) + 1) % SPEC.nodes());
          cluster
              .client(leader)
              .branch(main)
              .write(
                  tx -> {
                    tx.set("root", Map.of("gauges", 20));
                    for (int i = 0; i < 20; i++) {
                      tx.create("gauge/" + i, "Gauge", Map.of());
                    }
                  });
          leader.pause();
          long began = world.millis();
          long gauges = cluster.client(other).branch(main).read(tx -> tx.number("root", "gauges"));

          assertThat(gauges).isEqualTo(20);
          assertThat(world.millis() - began).isLessThan(CALL_MILLIS_MAX);
        });
  }

  @Test
  void aSlowNetworkWithJitterDeposesNobody() {
    play(
        shard -> {
          shard.offer(shard.leader(), 1000);
          shard.world.network().setRoundTripMillis(80);
          shard.world.network().setDelay(0.2, 60);
          assertThat(shard.changesOfLeader(() -> shard.offer(shard.leader(), 8000))).isZero();
        });
  }

  @Test
  void neitherAFollowersStallsNorItsBrokenLinkDeposeTheLeader() {
    play(
        shard -> {
          SimNode leader = shard.leader();
          Promise<Done> load = shard.world.start(() -> shard.offer(leader, 5000));
          Runnable faults =
              () -> {
                for (SimNode follower : shard.followers()) {
                  shard.world.sleep(500);
                  shard.stall(List.of(follower), 200);
                  shard.world.sleep(500);
                  shard.world.network().cut(leader.address(), follower.address());
                  shard.world.sleep(500);
                  shard.world.network().heal();
                }
                shard.world.sleep(1000);
                shard.stall(shard.followers(), 200);
                load.await();
              };
          assertThat(shard.changesOfLeader(faults)).isZero();
        });
  }

  @Test
  void electionsBecomeRareWhenEveryLeaderKeepsStalling() {
    play(
        shard -> {
          Promise<Done> load = shard.world.start(() -> shard.offer(shard.outsider, 12_000));
          Runnable stalls =
              () -> {
                for (int i = 0; i < 40; i++) {
                  shard.world.sleep(200);
                  shard.stall(List.of(shard.leader()), 100);
                }
              };
          assertThat(shard.changesOfLeader(stalls)).as("in 40 stalls").isBetween(1, 16);
          load.await();
          shard.requireAllCommitted();
        });
  }

  @Test
  void followersThatOftenStallLeaveASteadyLeaderItsShortStalls() {
    play(
        shard -> {
          SimNode leader = shard.leader();
          Promise<Done> load = shard.world.start(() -> shard.offer(shard.outsider, 14_000));
          shard.followers().forEach(follower -> shard.rob(follower, load));
          shard.world.sleep(8000);
          Runnable stalls =
              () -> {
                for (int i = 0; i < 5; i++) {
                  shard.stall(List.of(leader), 120);
                  shard.world.sleep(1000);
                }
              };
          assertThat(shard.changesOfLeader(stalls)).isZero();
          load.await();
        });
  }

  @Test
  void electionsAreRareWhenAllMembersOftenStall() {
    play(
        shard -> {
          Promise<Done> load = shard.world.start(() -> shard.offer(shard.outsider, 16_000));
          shard.followers().forEach(follower -> shard.rob(follower, load));
          shard.rob(shard.leader(), load);
          shard.world.sleep(6000);
          assertThat(shard.changesOfLeader(load::await)).as("in 10 s").isLessThan(4);
          shard.requireAllCommitted();
        });
  }

  @Test
  void nobodyProbesUntilTheUpgradeIsFinished() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SPEC);
          for (int i = 0; i < SPEC.nodes(); i++) {
            SimNode node = cluster.addNode();
            node.crash();
            node.install(new ClusterVersion("0.5.0", 1, ClusterVersion.SINCE_0_5_0));
            node.start();
          }
          cluster.awaitHealthy();
          Loaded shard = new Loaded(cluster);
          Promise<Done> load = world.start(() -> shard.offer(shard.outsider, 1500));
          world.sleep(1000);
          assertThat(shard.changesOfLeader(() -> shard.stall(List.of(shard.leader()), 400)))
              .isZero();
          load.await();
        });
  }

  private static void play(Consumer<Loaded> script) {
    Seeds.run(2, world -> script.accept(new Loaded(SimCluster.start(world, SPEC))));
  }

  /** The only shard of {@code main}, and the calls that it has had. */
  private static final class Loaded {
    final World world;
    final SimNode outsider;
    private final SimCluster cluster;
    private final SimBranch main;
    private final int id;
    private final List<String> members;
    private final List<String> created = new ArrayList<>();
    private int begun;
    private long slowestMillis;

    Loaded(SimCluster cluster) {
      this.cluster = cluster;
      world = cluster.world();
      main = cluster.client().branch("main");
      id = cluster.shardOf(main, "root").getId();
      world.sleep(5000);
      members = cluster.replication().votersOf(id).stream().map(Member::getNode).toList();
      outsider =
          cluster.nodes().stream()
              .filter(node -> !members.contains(node.address()))
              .findAny()
              .orElseThrow();
      world.network().setRoundTripMillis(2);
    }

    SimNode leader() {
      return cluster.leaderOf(id);
    }

    List<SimNode> followers() {
      SimNode leader = leader();
      return cluster.nodes().stream().filter(node -> node != leader && node != outsider).toList();
    }

    void loseBusyLeader(Consumer<SimNode> fault) {
      SimNode leader = leader();
      SimNode gateway = world.chance(0.5) ? outsider : world.pick(followers());
      Promise<Done> load = world.start(() -> offer(gateway, 3000));
      world.sleep(2000 + world.random().nextInt(250));
      slowestMillis = 0;
      fault.accept(leader);
      load.await();
      assertThat(slowestMillis).isLessThan(BUSY_CALL_MILLIS_MAX);
      requireAllCommitted();
    }

    /** Begins a commit every 4 ms, and waits for them all. */
    void offer(SimNode gateway, long millis) {
      SimBranch branch = cluster.client(gateway).branch(main);
      List<Promise<Done>> commits = new ArrayList<>();
      for (long end = world.millis() + millis; world.millis() < end; world.sleep(4)) {
        commits.add(world.start(() -> create(branch)));
      }
      Promise.awaitAll(commits);
    }

    long create(SimNode gateway) {
      return create(cluster.client(gateway).branch(main));
    }

    /** A commit that was made twice would find its entity there, and fail. A read follows. */
    private long create(SimBranch branch) {
      String entity = "gauge/" + begun++;
      long began = world.millis();
      SimTransaction tx = branch.weak();
      tx.create(entity, "Gauge", Map.of());
      tx.commit();
      created.add(entity);
      slowestMillis = Math.max(slowestMillis, world.millis() - began);
      long took = world.millis() - began;
      began = world.millis();
      SimTransaction reader = begun % 2 == 0 ? branch.weak() : branch.strong();
      assertThat(reader.get(entity)).isNotNull();
      reader.rollback();
      slowestMillis = Math.max(slowestMillis, world.millis() - began);
      return took;
    }

    void requireAllCommitted() {
      assertThat(created).hasSize(begun);
      SimTransaction tx = cluster.client(outsider).branch(main).strong();
      assertThat(tx.get(Get.newBuilder().addAllIds(created).build()))
          .hasSize(begun)
          .allMatch(found -> found.hasEntity());
      tx.rollback();
    }

    void stall(List<SimNode> nodes, long millis) {
      nodes.forEach(SimNode::pause);
      world.sleep(millis);
      nodes.forEach(SimNode::resume);
    }

    /** Stalls the node for two fifths of the time, 20 to 300 ms at once. */
    void rob(SimNode node, Promise<Done> until) {
      world.start(
          () -> {
            while (!until.isDone()) {
              world.sleep(world.random().nextInt(480));
              stall(List.of(node), 20 + world.random().nextInt(280));
            }
          });
    }

    int changesOfLeader(Runnable during) {
      Promise<Done> running = world.start(during);
      int changes = 0;
      for (SimNode last = leader(); !running.isDone(); world.sleep(5)) {
        SimNode now = leader();
        changes += now == last ? 0 : 1;
        last = now;
      }
      running.await();
      return changes;
    }
  }
}
