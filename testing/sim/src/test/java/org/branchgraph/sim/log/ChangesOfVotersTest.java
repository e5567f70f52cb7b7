package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.raft.RaftLog;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Faults in the middle of a change of voters must leave a majority able to go on. */
class ChangesOfVotersTest {

  @Test
  void aNodeThatLosesItsDiskAgainAndAgainAsItRejoinsStopsNoShard() {
    Seeds.run(
        40,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(2, 2));
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> tx.create("gauge", "Gauge", Map.of("level", 1)));
          SimNode flaky = world.pick(cluster.nodes());
          for (int losses = 0; losses < 4; losses++) {
            flaky.wipe();
            flaky.start();
            strikeAfter(world, () -> cluster.replication().hasLearnerOn(flaky.address()));
          }
          cluster.awaitHealthy();
          assertThat(main.strong().number("gauge", "level")).isEqualTo(1);
        });
  }

  @Test
  void aMajorityGoesOnThoughTheLogOfOneEndsInTheMiddleOfAMove() {
    Seeds.run(
        20,
        world -> {
          Move move = new Move(world);
          move.begin();
          move.joiner.crash();
          world.sleep(5000);
          move.main.write(tx -> tx.set("gauge", Map.of("level", 2)));

          move.leader.crash();
          move.joiner.start();
          world.await("a leader", 20_000, () -> move.voters() != null);
          // It may have been the catalog's too.
          world.sleep(10_000);
          assertThat(move.main.strong().number("gauge", "level")).isEqualTo(2);
        });
  }

  @Test
  void aMemberThatMadeWayForAJoinerWhichWasThenLostVotesAgain() {
    Seeds.run(
        40,
        world -> {
          Move move = new Move(world);
          move.cluster.replication().hold(move.shard, move.leaving.address());
          world.sleep(1500);
          move.begin();
          move.joiner.wipe();
          move.joiner.start();
          world.sleep(3000);
          move.main.write(tx -> tx.set("gauge", Map.of("level", 2)));

          move.cluster.replication().releaseAll();
          world.sleep(20_000);
          move.cluster.awaitHealthy();
          assertThat(move.voters()).hasSize(3);
        });
  }

  @Test
  void aVoterThatIsDownForAMomentStaysIfAnotherIsGoneForGood() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Chain leader = group.leader();
          Host leaving = group.followers().getFirst();
          Member joiner = Group.memberOn(group.hosts.get(3));
          group.followers().forEach(Host::crash);
          leader.lane.execute(() -> leader.log.addInPlaceOf(joiner, Group.memberOn(leaving)));
          world.sleep(3000);
          group.boot(leaving);
          group.demandProgress(20_000);
        });
  }

  /** Nothing is healed first, and members that have left stay away, as destroyed ones do. */
  @Test
  void aMajorityOfTheVotersGoesOnAfterAStormOfChanges() {
    Seeds.run(
        300,
        world -> {
          Group group = new Group(world);
          int fewest = world.random().nextInt(1, 4);
          var changes = world.start(() -> group.changeVoters(fewest, 17_000));
          group.storm();
          changes.await();
          group.hosts.forEach(Host::crash);

          Set<Voters> configurations = possibleVoters(group);
          List<Host> hosts = new ArrayList<>(group.hosts);
          Collections.shuffle(hosts, world.random());
          Set<Member> down = new HashSet<>();
          for (Host host : hosts) {
            down.add(Group.memberOn(host));
            if (configurations.stream()
                .anyMatch(voters -> !voters.isQuorum(each -> !down.contains(each)))) {
              down.remove(Group.memberOn(host));
            }
          }
          group.heal(hosts.stream().filter(host -> !down.contains(Group.memberOn(host))).toList());
          group.demandProgress(30_000);
        });
  }

  /** The last that were committed, and those that any log names after them. */
  private static Set<Voters> possibleVoters(Group group) {
    List<Raft> members =
        group.hosts.stream().map(host -> ((RaftLog) group.on(host).log).consensus()).toList();
    long commit = Collections.max(members, Comparator.comparingLong(Raft::commit)).commit();
    Set<Voters> possible = new HashSet<>();
    for (Raft member : members) {
      LongStream.rangeClosed(commit, member.log().lastIndex())
          .forEach(index -> possible.add(member.log().votersAt(index)));
    }
    return possible;
  }

  /** Returns within moments of the event, since each step of a change is brief. */
  private static void strikeAfter(World world, BooleanSupplier event) {
    for (int millis = 0; !event.getAsBoolean(); millis++) {
      assertThat(millis).as("the wait for a learner").isLessThan(60_000);
      world.sleep(1);
    }
    world.sleep(world.random().nextLong(world.chance(0.5) ? 10 : 150));
  }

  /** One of a shard's followers, which is to be replaced by a node that has no replica of it. */
  private static final class Move {
    final SimCluster cluster;
    final SimBranch main;
    final int shard;
    final SimNode leader;
    final SimNode leaving;
    final SimNode joiner;

    Move(World world) {
      SimSpec spec = SimSpec.of(5).withShards(1, 1).withRules(rules -> rules.setBalance(false));
      cluster = SimCluster.start(world, spec);
      main = cluster.client().branch("main");
      main.write(tx -> tx.create("gauge", "Gauge", Map.of("level", 1)));
      ShardStatus status = cluster.shardOf(main, "gauge");
      shard = status.getId();
      leader = cluster.leaderOf(shard);
      List<SimNode> others = cluster.nodes().stream().filter(node -> node != leader).toList();
      List<String> replicas = status.getReplicasList();
      leaving = world.pick(others.stream().filter(n -> replicas.contains(n.name())).toList());
      joiner = world.pick(others.stream().filter(n -> !replicas.contains(n.name())).toList());
    }

    /** Returns at about the joiner's promotion. */
    void begin() {
      MoveRequest.Builder request = MoveRequest.newBuilder().setShard(shard);
      request.setFrom(leaving.name()).setTo(joiner.name());
      cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), request.build());
      strikeAfter(cluster.world(), () -> cluster.replication().hasLearnerOn(joiner.address()));
    }

    List<Member> voters() {
      return cluster.replication().votersOf(shard);
    }
  }
}
