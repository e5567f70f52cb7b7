package org.branchgraph.sim.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Outages.offTheCatalog;
import static org.branchgraph.sim.control.RevivalOfShardsTest.ids;
import static org.branchgraph.sim.control.RevivalOfShardsTest.revive;
import static org.branchgraph.sim.control.RevivalOfShardsTest.revivedOnFirstNode;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that a revival has given up start again on their old folders. */
class LostNodesReturnTest {
  @Test
  void lostNodesThatStartWhileTheSurvivorIsSlowAcknowledgeNothingThatIsErased() {
    startBesideASlowSurvivor(SimNode::crash);
  }

  @Test
  void norDoThoseThatHaveBooted() {
    startBesideASlowSurvivor(SimNode::cutPower);
  }

  private static void startBesideASlowSurvivor(Consumer<SimNode> end) {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          SimBranch main = cluster.client().branch("main");
          cluster.nodes().subList(1, 3).forEach(end);
          cluster.node(0).pause();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(5000);
          world.start(
              () -> {
                world.sleep(20_000);
                cluster.node(0).resume();
              });

          SimBranch old = cluster.client(cluster.node(1)).branch(main);
          ErrorCode refusal =
              ClientError.codeOf(() -> old.write(tx -> tx.create("new0", "T", Map.of())));
          world.sleep(20_000);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(refusal != null || ids(cluster.client().branch("main")).contains("new0"))
              .isTrue();
        });
  }

  @Test
  void lostNodesThatBootWhileTheSurvivorIsSilentServeNothingOld() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          Checks.create(cluster.client().branch("main"), "new", 1);
          BranchInfo main = cluster.client().branch("main").info();
          cluster.node(0).pause();

          cluster.nodes().subList(1, 3).forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);
          world.sleep(60_000);

          assertThat(ClientError.codeOf(() -> ids(cluster.client(cluster.node(1)).branch(main))))
              .isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(
                  ClientError.codeOf(
                      () -> createWithText(cluster.client(cluster.node(1)).branch(main), "x")))
              .isEqualTo(ErrorCode.UNAVAILABLE);
          cluster.node(0).resume();
          world.sleep(10_000);
          Checks.awaitSettled(cluster, status -> true);
          assertThat(ids(cluster.client(cluster.node(1)).branch(main)))
              .containsOnly("root", "new0");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardsLostNodesThatReachOnlyItsSurvivorAcknowledgeNothingThatIsLost(boolean boot) {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(6).withRules(rules -> rules.setBalance(false)));
          SimBranch main = cluster.client().branch("main");
          List<SimNode> others = offTheCatalog(cluster);
          List<SimNode> lost = others.subList(1, 3);
          String id = idOn(cluster, lost.getFirst());
          world.sleep(3000);
          lost.forEach(node -> node.host().store().flush());
          lost.forEach(boot ? SimNode::cutPower : SimNode::crash);
          world.sleep(5000);
          Admin.at(cluster).reviveAndAccept(lost);

          world.sleep(3000);
          cluster.isolate(others);
          lost.forEach(SimNode::start);
          world.sleep(10_000);
          SimBranch old = cluster.client(lost.getFirst()).branch(main);
          ErrorCode refusal = ClientError.codeOf(() -> createWithText(old, id));
          world.network().heal();

          world.sleep(10_000);
          Checks.awaitSettled(cluster, status -> true);
          assertThat(refusal != null || ids(main).contains(id)).isTrue();
        });
  }

  @Test
  void whatLostNodesAcknowledgeBeforeTheyHearOfTheRevivalIsSetAside() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          List<Runnable> disks = disksOf(lost);
          cluster.node(0).crash();
          lost.forEach(SimNode::start);
          world.sleep(15_000);
          // Only an operator who gives up the survivor too gets them to go on.
          cluster.replication().forkHistory();
          cluster.declareLostAndAccept(cluster.node(0));
          createWithText(cluster.client(cluster.node(1)).branch("main"), "acknowledged");
          if (world.seed() % 2 == 0) {
            lost.forEach(SimNode::crash);
          }

          cluster.nodes().forEach(SimNode::start);

          world.sleep(10_000);
          Checks.awaitSettled(cluster, status -> true);
          assertThat(cluster.node(0).host().setAside().keptStores()).isEmpty();
          assertThat(idsSetAside(cluster, lost, disks)).contains("acknowledged");
        });
  }

  @Test
  void nodesThatOnlyAShardsRevivalLeftOutKeepACopyOfTheirStore() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(6).withRules(rules -> rules.setBalance(false)));
          SimBranch main = cluster.client().branch("main");
          List<SimNode> others = offTheCatalog(cluster);
          List<SimNode> lost = others.subList(1, 3);
          String id = idOn(cluster, lost.getFirst());
          others.getFirst().crash();
          createWithText(main, id);
          lost.forEach(SimNode::crash);
          others.getFirst().start();
          world.sleep(15_000);
          Admin.at(cluster).reviveAndAccept(lost);

          lost.forEach(SimNode::start);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(ids(main)).doesNotContain(id);
          assertThat(isSetAside(lost, id)).isTrue();
        });
  }

  @Test
  void lostNodesWithASplitThatTheSurvivorMissedSetItsChildAsideAndGetTheShardBack() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          Checks.create(cluster.client().branch("main"), "e", 200);
          world.sleep(3000);
          cluster.node(0).crash();
          world.sleep(5000);
          var split = SplitRequest.newBuilder().setShard(1);
          cluster.client().call(ClusterGrpc.getSplitShardMethod(), split.build());
          world.sleep(5000);
          SimBranch old = cluster.client(cluster.node(1)).branch("main");
          List<String> late = IntStream.range(10, 30).mapToObj(i -> "late" + i).toList();
          late.forEach(id -> createWithText(old, id));
          List<Runnable> disks = disksOf(lost);
          cluster.node(0).start();
          world.sleep(15_000);
          revive(cluster, new SimNode[] {cluster.node(0)}, lost, true);
          world.sleep(15_000);
          if (world.seed() % 2 == 0) {
            // This child must not get the id of the lost one.
            cluster.client().call(ClusterGrpc.getSplitShardMethod(), split.setShard(2).build());
            world.sleep(5000);
          }

          lost.forEach(SimNode::start);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(201);
          assertThat(idsSetAside(cluster, lost, disks)).containsAll(late);
        });
  }

  @Test
  void rivalRevivalsStayApartUntilTheFoldersOfOneAreEmptied() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          SimNode first = cluster.node(0);
          // Either history may be the longer, and the first may have nodes that the second lacks.
          List<SimNode> followers = new ArrayList<>();
          if (world.seed() % 3 == 0) {
            followers.addAll(List.of(cluster.addNode(), cluster.addNode()));
          }
          world.sleep(world.random().nextLong(30_000, 90_000));
          createWithText(cluster.client(first).branch("main"), "given up");
          world.sleep(1000);
          first.crash();
          followers.forEach(SimNode::crash);
          cluster.replication().forkHistory();
          SimNode second = cluster.node(1);
          second.start();
          world.sleep(15_000);
          revive(cluster, new SimNode[] {second}, List.of(first, cluster.node(2)), true);
          world.sleep(world.random().nextLong(15_000, 120_000));
          createWithText(cluster.client(second).branch("main"), "kept");

          first.start();
          followers.forEach(SimNode::start);

          world.sleep(30_000);

          assertThat(
                  cluster
                      .client(second)
                      .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
                      .getProblemsList())
              .anyMatch(
                  each -> each.startsWith("In another revival") && each.contains(first.address()));
          assertThat(ids(cluster.client(first).branch("main"))).containsOnly("root", "given up");
          assertThat(ids(cluster.client(second).branch("main"))).containsOnly("root", "kept");
          first.wipe();
          followers.forEach(SimNode::wipe);
          first.start();
          followers.forEach(SimNode::start);
          cluster.node(2).start();
          world.sleep(15_000);
          Checks.awaitSettled(cluster, status -> true);
          assertThat(second.host().setAside().keptStores()).isEmpty();
          for (SimNode node : cluster.nodes()) {
            assertThat(ids(cluster.client(node).branch("main")))
                .contains("kept")
                .doesNotContain("given up");
          }
        });
  }

  @Test
  void aNodeThatMissedOnlyTheLaterOfTwoRevivalsInARowJoinsEmpty() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          cluster.nodes().forEach(SimNode::start);
          world.sleep(10_000);
          Checks.awaitSettled(cluster, status -> true);
          List<SimNode> lost = List.of(cluster.node(0), cluster.node(2));
          lost.forEach(SimNode::crash);
          world.sleep(5000);
          revive(cluster, new SimNode[] {cluster.node(1)}, lost, true);
          world.sleep(15_000);

          lost.forEach(SimNode::start);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(cluster.node(0).host().setAside().holdsDistrustedData()).isTrue();
        });
  }

  @Test
  void oneLostNodeReturnsOnItsOldFolderAndTheOtherOnAnEmptyOne() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          world.sleep(2000);
          cluster.node(2).crash();
          world.sleep(world.random().nextLong(40_000));
          cluster.node(1).crash();
          world.sleep(5000 + world.random().nextLong(40_000));
          revive(cluster, new SimNode[] {cluster.node(0)}, cluster.nodes().subList(1, 3), true);
          world.sleep(world.random().nextLong(8000));

          cluster.node(2).wipe();
          for (SimNode node : cluster.nodes().subList(1, 3)) {
            world.start(
                () -> {
                  world.sleep(world.random().nextLong(8000));
                  node.start();
                });
          }
          world.sleep(10_000);

          Checks.awaitSettled(
              cluster,
              status -> status.getShardsList().stream().allMatch(s -> s.getReplicasCount() == 3));
        });
  }

  /** An id that {@code main} would store on the node. */
  private static String idOn(SimCluster cluster, SimNode node) {
    SimBranch main = cluster.client().branch("main");
    return IntStream.range(10, 99)
        .mapToObj(i -> "late" + i)
        .filter(id -> cluster.shardOf(main, id).getReplicasList().contains(node.name()))
        .findFirst()
        .orElseThrow();
  }

  private static void createWithText(SimBranch branch, String text) {
    branch.write(tx -> tx.create(text, "T", Map.of("text", text)));
  }

  /** Crashes the nodes, and returns what later mounts these disks again as they are by then. */
  private static List<Runnable> disksOf(List<SimNode> nodes) {
    List<Runnable> disks = nodes.stream().map(node -> node.host().unmount()).toList();
    disks.forEach(Runnable::run);
    return disks;
  }

  /** Reads the folders that the nodes have set aside, by running them as a cluster of their own. */
  private static Set<String> idsSetAside(
      SimCluster cluster, List<SimNode> nodes, List<Runnable> disks) {
    assertThat(nodes).allMatch(node -> node.host().setAside().holdsDistrustedData());
    cluster.nodes().forEach(SimNode::crash);
    disks.forEach(Runnable::run);
    nodes.forEach(SimNode::start);
    cluster.world().sleep(15_000);
    cluster.replication().forkHistory();
    cluster.declareLostAndAccept(cluster.node(0));
    return ids(cluster.client(nodes.getFirst()).branch("main"));
  }

  private static boolean isSetAside(List<SimNode> nodes, String text) {
    List<byte[]> values = new ArrayList<>();
    KeyRange records = KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE);
    for (SimNode node : nodes) {
      node.host().setAside().keptStores().forEach(kept -> kept.forEachValue(records, values::add));
    }
    return values.stream().anyMatch(value -> Bytes.indexOf(value, text.getBytes(UTF_8)) >= 0);
  }
}
