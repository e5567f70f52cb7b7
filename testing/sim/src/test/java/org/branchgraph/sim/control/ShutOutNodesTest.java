package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Nodes whose keys were shut out come back. */
class ShutOutNodesTest {
  @Test
  void lostNodesThatWereRetiredSetTheirDataAside() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = certified(world);
          List<SimNode> lost = cluster.nodes().subList(0, 2);
          lost.forEach(SimNode::crash);
          world.sleep(5000);
          Admin.at(cluster).reviveAndAccept(lost);
          lost.forEach(unused -> Outages.addSpare(cluster));
          lost.forEach(cluster::retire);
          world.sleep(20_000);

          lost.forEach(SimNode::start);
          world.sleep(10_000);

          assertThat(lost).allMatch(node -> node.host().disksLost() == 1 && !node.isReady());
        });
  }

  @Test
  void aKeyStaysInServiceWhileItsRetiredNodeRuns() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = certified(world);
          SimNode spare = Outages.addSpare(cluster);
          cluster.retire(spare);
          world.sleep(30_000);

          cancel(cluster, spare);

          assertThat(Checks.entities(cluster.client(spare).branch("main"))).isOne();
        });
  }

  @Test
  @KnownIssue(
      cause = "a retired node is a member until it stops, so that it can sign off or be taken back",
      failsWith = "answers to the retired key")
  void aRetiredNodeThatRefusesToStopIsShutOut() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = certified(world);
          SimNode spare = Outages.addSpare(cluster);
          cluster.retire(spare);
          world.sleep(30_000);

          assertThat(isAnswered(spare, cluster.node(0))).as("answers to the retired key").isFalse();
        });
  }

  @Test
  void onceItHasStoppedNeitherACancelNorAnOutageOfTheCatalogLetsTheKeyIn() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = certified(world);
          SimNode spare = retiredAndStopped(cluster);
          assertThatThrownBy(() -> cancel(cluster, spare))
              .hasMessageContaining("shut out for good");
          cluster.node(1).host().store().flush();
          cluster.nodes().forEach(SimNode::crash);
          cluster.node(1).start();
          world.sleep(60_000);

          List.of(spare, cluster.node(2)).forEach(SimNode::start);
          cluster.isolate(List.of(spare, cluster.node(1)));
          world.sleep(5000);
          assertThat(isAnswered(spare, cluster.node(1))).isFalse();
          world.network().heal();
          assertThat(isAnswered(cluster.node(2), cluster.node(1))).isTrue();
        });
  }

  @Test
  void aNodeThatWasTakenBackBeforeTheUpgradeDoesNotBelieveAPeerThatMissedIt() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = takenBackBehindOneNodesBack(world);

          assertThat(cluster.statusFrom(cluster.node(3)).getNodesCount()).isEqualTo(4);
        });
  }

  @Test
  void andTheTwoMakeAMajority() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = takenBackBehindOneNodesBack(world);

          world.await("a leader", 60_000, () -> cluster.replication().leaderOf(0) != null);
        });
  }

  private static SimCluster takenBackBehindOneNodesBack(World world) {
    SimCluster cluster =
        certified(world, new ClusterVersion("0.4.1", 1, ClusterVersion.SINCE_0_4_1));
    SimNode spare = retiredAndStopped(cluster);
    SimNode unaware = cluster.node(1);
    unaware.host().store().flush();
    unaware.crash();
    cancel(cluster, spare);
    spare.start();
    cluster.retire(cluster.node(0));
    world.sleep(30_000);
    List.of(cluster.node(0), cluster.node(2)).forEach(SimNode::crash);
    unaware.start();
    world.sleep(10_000);
    return cluster;
  }

  private static SimNode retiredAndStopped(SimCluster cluster) {
    SimNode spare = Outages.addSpare(cluster);
    cluster.retire(spare);
    cluster.world().sleep(3000);
    spare.stop();
    cluster.world().sleep(3000);
    return spare;
  }

  private static boolean isAnswered(SimNode caller, SimNode callee) {
    Rpc rpc = caller.gateway().rpc();
    return caller
        .host()
        .world()
        .lane()
        .on(rpc.lane(), () -> rpc.relays().ping(callee.address(), 1000).settle() == null)
        .await();
  }

  private static void cancel(SimCluster cluster, SimNode node) {
    RetireRequest cancel = RetireRequest.newBuilder().setNode(node.name()).setCancel(true).build();
    cluster.client().call(ClusterGrpc.getRetireNodeMethod(), cancel);
  }

  private static SimCluster certified(World world) {
    return certified(world, ClusterVersion.SPOKEN);
  }

  private static SimCluster certified(World world, ClusterVersion release) {
    SimCluster cluster =
        SimCluster.empty(world, SimSpec.of(3).withRules(rules -> rules.setBalance(false)));
    cluster.issueCertificates();
    for (int i = 0; i < 3; i++) {
      SimNode node = cluster.addNode();
      node.crash();
      node.install(release);
      node.start();
    }
    cluster.awaitHealthy();
    world.sleep(3000);
    return cluster;
  }
}
