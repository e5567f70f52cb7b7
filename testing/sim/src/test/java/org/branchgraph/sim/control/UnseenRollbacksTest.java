package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks go back in time, and no node that is asked can show it. */
class UnseenRollbacksTest {
  @Test
  void aNodeThatIsDeclaredLostBesideARolledBackVolumeLeavesItsBranchesQuarantined() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = rolledBackBesideADeadWitness(world);
          startTheOthers(cluster);

          assertThat(cluster.declareLost(cluster.node(1)).getQuarantinedList())
              .containsExactly("main");

          SimBranch main = cluster.client().branch("main");
          assertThatThrownBy(() -> Checks.entities(main)).hasMessageContaining("quarantined");
          Admin.at(cluster).accept("main");
          Checks.create(main, "later", 1);
        });
  }

  @Test
  void soDoesOneBesideAMachineThatWasRolledBackWhole() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = rolledBackBesideADeadWitness(world);
          cluster.node(0).cutPower();
          startTheOthers(cluster);

          assertThat(cluster.declareLost(cluster.node(1)).getQuarantinedList())
              .containsExactly("main");

          assertThatThrownBy(() -> Checks.entities(cluster.client().branch("main")))
              .hasMessageContaining("quarantined");
        });
  }

  @Test
  @KnownIssue(
      cause = "a rollback that leaves the seal whole looks like a restart",
      failsWith = "the acknowledged commit")
  void aCommitOutlastsARollbackUnderAWholeSealWhileItsOtherHolderIsSilent() {
    Seeds.runUntilOneFails(
        6,
        world -> {
          SimCluster cluster = rolledBackBesideADeadWitness(world);
          cluster.node(0).host().folder().renew();
          startTheOthers(cluster);

          // A refusal is right too.
          codeOf(
              () ->
                  assertThat(Checks.entities(cluster.client().branch("main")))
                      .as("the acknowledged commit")
                      .isEqualTo(2));
        });
  }

  @Test
  void aNodeThatIsDeclaredLostBesideCurrentFoldersQuarantinesNothing() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          cluster.nodes().forEach(SimNode::crash);
          startTheOthers(cluster);

          assertThat(cluster.declareLost(cluster.node(1)).getQuarantinedList()).isEmpty();

          Checks.create(cluster.client().branch("main"), "later", 1);
        });
  }

  /** The catalog waits for both, so neither could be given up alone. */
  @Test
  void severalNodesAreDeclaredLostAtOnce() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(5).withRules(rules -> rules.setReplicas(5)));
          Checks.create(cluster.client().branch("main"), "e", 30);
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().subList(0, 3).forEach(SimNode::start);
          world.sleep(30_000);

          LostNode both = LostNode.newBuilder().setNode("n3").addOthers("n4").build();
          LostNodeReply reply =
              cluster.keyHolder(cluster.node(0)).call(LostNodesGrpc.getDeclareLostMethod(), both);

          assertThat(reply.getQuarantinedList()).containsExactly("main");
          cluster.acceptAllBranches();
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(31);
        });
  }

  /** One shard has lost both nodes. The other has lost one, and has a folder that went back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevivalQuarantinesTheShardsThatOnlyStopWaiting(boolean takesCatalog) {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = Outages.filled(world, 6);
          List<SimNode> members = Outages.onTheCatalog(cluster);
          List<SimNode> others = Outages.offTheCatalog(cluster);
          List<SimNode> hit = takesCatalog ? members : others;
          List<SimNode> spared = takesCatalog ? others : members;
          SimBranch main = cluster.client().branch("main");
          String fork = "fork";
          ShardStatus shard = cluster.shardOf(main.fork(fork), "root");
          List<String> wanted =
              Stream.of(hit.get(0), spared.get(1), spared.get(2)).map(SimNode::name).toList();
          Iterator<String> joining =
              wanted.stream().filter(name -> !shard.getReplicasList().contains(name)).iterator();
          shard.getReplicasList().stream()
              .filter(name -> !wanted.contains(name))
              .forEach(name -> Checks.move(cluster, shard.getId(), name, joining.next()));
          world.sleep(3000);
          List<SimNode> lost = hit.subList(0, 2);
          lost.forEach(SimNode::crash);
          spared.get(1).cutPower();
          spared.get(1).start();
          world.sleep(30_000);

          RevivalList report = new Admin(cluster.keyHolder(hit.get(2))).revive(lost);

          assertThat(report.getRevivalsList())
              .anyMatch(each -> each.getBranchesList().contains(fork));
          assertThat(cluster.shardOf(cluster.client().branch(fork), "root").getReplicasList())
              .as("the replicas, of which none was given up")
              .contains(spared.get(1).name(), spared.get(2).name());
          assertThat(report.getQuarantinedList()).anyMatch(each -> each.getName().equals(fork));
          world.sleep(5000);
          cluster.acceptAllBranches();
          Checks.create(cluster.client().branch(fork), "later", 1);
        });
  }

  @Test
  void snapshotsOfDifferentMomentsShowNoPartOfACommit() {
    readAfterUnequalSnapshots(10_000);
  }

  @Test
  void norDoTheyInTheirFirstSeconds() {
    readAfterUnequalSnapshots(0);
  }

  /** The shard that is down may be the only one that names the older. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileAnotherShardIsStillDown(boolean restartsAgain) {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = putBackUnequally(world, 1 + (int) (world.seed() % 3));
          SimNode down = cluster.node(1 + (int) ((world.seed() + 1) % 3));
          List<SimNode> up = cluster.nodes().stream().filter(node -> node != down).toList();
          up.forEach(SimNode::start);
          world.sleep(20_000);
          if (restartsAgain) {
            up.forEach(SimNode::crash);
            up.forEach(SimNode::start);
            world.sleep(20_000);
          }

          SimBranch main = cluster.client().withTimeout(1000).branch("main");
          Set<Boolean> found = new HashSet<>();
          Set<Boolean> foundWeakly = new HashSet<>();
          for (int i = 0; i < 40; i++) {
            String id = "e" + i;
            codeOf(() -> found.add(main.strong().get(id) != null));
            codeOf(() -> foundWeakly.add(main.weak().get(id) != null));
          }
          assertThat(found).as("strong reads").isEmpty();
          assertThat(foundWeakly).as("weak reads, from before the commit").containsExactly(false);

          down.start();
          world.sleep(20_000);
          assertThatThrownBy(() -> Checks.entities(main)).hasMessageContaining("quarantined");
        });
  }

  @Test
  void aShardThatIsDownAfterAPowerCutHoldsUpOnlyItsOwnBranches() {
    Seeds.run(
        2,
        world -> {
          SimSpec spec =
              SimSpec.of(4)
                  .withShards(2, 2)
                  .withRules(rules -> rules.setReplicas(1).setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "e", 40);
          Set<SimNode> needed = new HashSet<>(List.of(cluster.leaderOf(0)));
          for (int i = 0; i < 40; i++) {
            needed.add(cluster.leaderOf(cluster.shardOf(main, "e" + i).getId()));
          }
          SimNode down =
              cluster.status().getShardsList().stream()
                  .map(shard -> cluster.leaderOf(shard.getId()))
                  .filter(node -> !needed.contains(node))
                  .findFirst()
                  .orElseThrow();
          world.sleep(5000);
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().stream().filter(node -> node != down).forEach(SimNode::start);
          world.sleep(20_000);

          Checks.create(main, "later", 40);
          assertThat(Checks.entities(main)).isEqualTo(81);
        });
  }

  @Test
  void norAfterALongStop() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = putBackUnequally(world, 1);
          world.sleep(60_000);
          cluster.nodes().forEach(SimNode::start);
          assertWholeOrQuarantined(cluster);
        });
  }

  private static SimCluster putBackUnequally(World world, int older) {
    SimSpec spec =
        SimSpec.of(4).withShards(4, 1).withRules(rules -> rules.setReplicas(1).setBalance(false));
    SimCluster cluster = SimCluster.start(world, spec);
    world.sleep(5000);
    Runnable earlier = cluster.node(older).host().backUp();
    Checks.create(cluster.client().branch("main"), "e", 40);
    world.sleep(5000);
    cluster.nodes().forEach(node -> node.host().backUp().run());
    earlier.run();
    cluster.replication().forgetHistory();
    return cluster;
  }

  private static void readAfterUnequalSnapshots(long millisAfterStart) {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = putBackUnequally(world, (int) (world.seed() % 4));
          cluster.nodes().forEach(SimNode::start);
          world.sleep(millisAfterStart);
          assertWholeOrQuarantined(cluster);
        });
  }

  /** Either way, the branch then takes commits again. */
  private static void assertWholeOrQuarantined(SimCluster cluster) {
    SimBranch main = cluster.client().branch("main");
    try {
      assertThat(Checks.entities(main)).as("all of the commit or none").isIn(1, 41);
    } catch (ClientError refusal) {
      assertThat(refusal).hasMessageContaining("quarantined");
      Admin.at(cluster).accept("main");
    }
    int left = Checks.entities(main);
    Checks.create(main, "later", 40);
    assertThat(Checks.entities(main)).isEqualTo(left + 40);
  }

  private static SimCluster rolledBackBesideADeadWitness(World world) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
    cluster.node(2).crash();
    Runnable restore = cluster.node(0).host().backUp();
    Checks.create(cluster.client().branch("main"), "e", 1);
    cluster.node(1).crash();
    restore.run();
    cluster.replication().forgetHistory();
    return cluster;
  }

  private static void startTheOthers(SimCluster cluster) {
    List.of(cluster.node(0), cluster.node(2)).forEach(SimNode::start);
    cluster.world().sleep(30_000);
  }
}
