package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.control.Checks.awaitSettled;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.Revival;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.log.Member;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter of a shard replaces another, and machines are lost on the way. */
class ReplacementTest {
  private static final ClusterVersion EARLIER = new ClusterVersion("0.4.1", 1, 2);

  @Test
  void aMoveOutlastsTheLossOfAnyOneDiskAtAnyMoment() {
    Seeds.run(
        16,
        world -> {
          Move move = new Move(world, ClusterVersion.SPOKEN);
          if (world.chance(0.5)) {
            move.silenceTheLeaver();
          }
          move.members().forEach(node -> node.host().setDiskMillis(world.random().nextLong(60)));
          move.begin();
          move.watchVoters(world.random().nextLong(world.chance(0.5) ? 100 : 800));

          SimNode lost = world.pick(move.members());
          lost.wipe();
          move.cluster.replication().releaseAll();
          world.await("a commit", 60_000, () -> codeOf(() -> move.setLevel(2)) == null);
          lost.start();
          move.watchVoters(20_000);

          move.assertSettledAt(2);
          assertThat(move.voterCounts).as("the numbers of voters").isSubsetOf(3, 4);
        });
  }

  @Test
  void aMoveIsTakenBackIfItsJoinerIsLostWhileItsLeaverIsSilent() {
    Seeds.run(
        4,
        world -> {
          Move move = new Move(world, ClusterVersion.SPOKEN);
          move.silenceTheLeaver();
          move.stopAtJointVoters();
          move.joiner.wipe();
          move.joiner.start();
          move.setLevel(2);

          move.cluster.replication().releaseAll();
          move.watchVoters(20_000);

          move.assertSettledAt(2);
          assertThat(move.voterCounts).as("the numbers of voters").isSubsetOf(3, 4);
        });
  }

  @Test
  void aMoveOutlastsAPowerCutOfAllMachinesOfWhichAnyOneNeverReturns() {
    Seeds.run(
        12,
        world -> {
          Move move = new Move(world, ClusterVersion.SPOKEN);
          if (world.chance(0.5)) {
            move.stopAtJointVoters();
          } else {
            move.members().forEach(node -> node.host().setDiskMillis(world.random().nextLong(60)));
            move.begin();
            move.watchVoters(world.random().nextLong(400));
          }
          move.setLevel(2);
          SimCluster cluster = move.cluster;
          SimNode gone = world.pick(world.chance(0.7) ? move.members() : cluster.nodes());
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.replication().releaseAll();
          cluster.nodes().stream().filter(node -> node != gone).forEach(SimNode::start);
          world.sleep(30_000);

          if (cluster.waitsFor(gone)) {
            cluster.declareLostAndAccept(gone);
          }

          long level = move.main.read(tx -> tx.number("gauge", "level"));
          assertThat(level).isEqualTo(2);
          move.setLevel(3);
          cluster.retire(gone);
          move.assertSettledAt(3);
        });
  }

  /** The catalog's row has a majority that runs, and only the replicas know better. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jointVotersThatHaveLostEitherMajorityAreRevived(boolean withTheJoiner) {
    Seeds.run(
        3,
        world -> {
          Move move = new Move(world, ClusterVersion.SPOKEN);
          move.stopAtJointVoters();
          List<SimNode> lost = List.of(move.leader, withTheJoiner ? move.joiner : move.leaving);
          lost.forEach(SimNode::wipe);
          move.cluster.replication().releaseAll();
          world.sleep(15_000);
          assertThat(move.cluster.replication().leaderOf(move.shard)).isNull();

          assertThat(Admin.at(move.cluster).reviveAndAccept(lost).getRevivalsList())
              .extracting(Revival::getShard)
              .contains(move.shard);

          lost.forEach(SimNode::start);
          move.assertSettledAt(1);
        });
  }

  @Test
  void belowVersionThreeASilentLeaverMakesWayAndVotesAgainIfTheJoinerIsLost() {
    Seeds.run(
        8,
        world -> {
          Move move = new Move(world, EARLIER);
          move.silenceTheLeaver();
          move.members().forEach(node -> node.host().setDiskMillis(5));
          move.begin();
          for (int millis = 0; !move.watchVoters(1).contains(2); millis++) {
            assertThat(millis).as("the wait for two voters").isLessThan(10_000);
          }
          move.joiner.wipe();
          move.joiner.start();
          move.watchVoters(3000);
          move.setLevel(2);
          assertThat(move.voterCounts).as("the numbers of voters").isSubsetOf(2, 3);

          move.cluster.replication().releaseAll();
          world.sleep(20_000);
          move.assertSettledAt(2);
        });
  }

  /** Of a follower of {@code main}'s shard. No member is on a node of the catalog. */
  private static final class Move {
    final World world;
    final SimCluster cluster;
    final SimBranch main;
    final int shard;
    final SimNode leader;
    final SimNode staying;
    final SimNode leaving;
    final SimNode joiner;
    final Set<Integer> voterCounts = new TreeSet<>();

    Move(World world, ClusterVersion release) {
      this.world = world;
      SimSpec spec = SimSpec.of(7).withShards(1, 1).withRules(rules -> rules.setBalance(false));
      cluster = SimCluster.empty(world, spec);
      for (int i = 0; i < spec.nodes(); i++) {
        SimNode node = cluster.addNode();
        node.crash();
        node.install(release);
      }
      cluster.nodes().forEach(SimNode::start);
      cluster.awaitHealthy();
      assertThat(cluster.status().getVersion()).isEqualTo(release.newest());
      main = cluster.client().branch("main");
      main.write(tx -> tx.create("gauge", "Gauge", Map.of("level", 1)));
      shard = cluster.shardOf(main, "gauge").getId();
      List<SimNode> free = new ArrayList<>(Outages.offTheCatalog(cluster));
      for (SimNode node : Outages.onTheCatalog(cluster)) {
        if (holds(node)) {
          request(node, free.stream().filter(each -> !holds(each)).findFirst().orElseThrow());
          world.await("the move", 60_000, () -> !holds(node));
          awaitSettled(cluster, status -> true);
        }
      }
      world.sleep(10_000);
      leader = cluster.leaderOf(shard);
      joiner = free.stream().filter(each -> !holds(each)).findFirst().orElseThrow();
      free.removeAll(List.of(leader, joiner));
      Collections.shuffle(free, world.random());
      leaving = free.getFirst();
      staying = free.getLast();
    }

    List<SimNode> members() {
      return List.of(leader, staying, leaving, joiner);
    }

    void setLevel(int level) {
      main.write(tx -> tx.set("gauge", Map.of("level", level)));
    }

    void silenceTheLeaver() {
      cluster.replication().hold(shard, leaving.address());
      world.sleep(1500);
    }

    /** Returns once the joiner has its state. */
    void begin() {
      request(leaving, joiner);
      for (int millis = 0; !cluster.replication().hasLearnerOn(joiner.address()); millis++) {
        assertThat(millis).as("the wait for a learner").isLessThan(60_000);
        world.sleep(1);
      }
    }

    /** Without the catalog, the move can go no further. */
    void stopAtJointVoters() {
      joiner.host().setDiskMillis(20);
      begin();
      cluster
          .nodes()
          .forEach(node -> cluster.replication().hold(CatalogMachine.GROUP, node.address()));
      watchVoters(3000);
      assertThat(cluster.replication().votersOf(shard)).hasSize(4);
    }

    /** Returns how many voters the shard's leaders have had so far. */
    Set<Integer> watchVoters(long millis) {
      for (long end = world.millis() + millis; world.millis() < end; world.sleep(1)) {
        if (cluster.replication().votersOf(shard) instanceof List<Member> voters) {
          voterCounts.add(voters.size());
        }
      }
      return voterCounts;
    }

    void assertSettledAt(int level) {
      awaitSettled(cluster, status -> true);
      assertThat(main.strong().number("gauge", "level")).isEqualTo(level);
      assertThat(cluster.replication().votersOf(shard)).hasSize(3);
    }

    private boolean holds(SimNode node) {
      ShardStatus status = cluster.shardOf(main, "gauge");
      return status.getReplicasList().contains(node.name());
    }

    private void request(SimNode from, SimNode to) {
      var move = MoveRequest.newBuilder().setShard(shard).setFrom(from.name()).setTo(to.name());
      cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move.build());
    }
  }
}
