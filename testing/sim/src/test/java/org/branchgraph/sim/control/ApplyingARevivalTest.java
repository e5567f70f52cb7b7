package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that take part in a revival of the catalog all end up in the same one. */
class ApplyingARevivalTest {
  private record Stage(SimCluster cluster, List<SimNode> lost, List<SimNode> left) {
    static Stage withoutCatalog(World world) {
      SimCluster cluster =
          SimCluster.start(world, SimSpec.of(6).withRules(rules -> rules.setBalance(false)));
      Checks.create(cluster.client().branch("main"), "old", 50);
      world.sleep(3000);
      List<String> members = cluster.status().getShards(0).getReplicasList().subList(0, 2);
      List<SimNode> lost =
          cluster.nodes().stream().filter(node -> members.contains(node.name())).toList();
      lost.forEach(SimNode::crash);
      world.sleep(10_000);
      return new Stage(cluster, lost, cluster.nodes().stream().filter(SimNode::isUp).toList());
    }

    Promise<Done> startReviving(SimNode through) {
      return cluster
          .world()
          .start(() -> ClientError.codeOf(() -> Admin.at(cluster, through).revive(lost)));
    }

    void assertOneWholeCluster() {
      cluster.world().sleep(15_000);
      Admin.at(cluster).reviveAndAccept(lost);
      Admin.at(cluster).accept("main");
      for (SimNode node : left) {
        Checks.create(cluster.client(node).branch("main"), node.name(), 10);
      }
      lost.forEach(SimNode::start);
      cluster.world().sleep(10_000);
      Checks.awaitSettled(cluster, status -> true);

      for (SimNode node : cluster.nodes()) {
        assertThat(Checks.entities(cluster.client(node).branch("main"))).isEqualTo(91);
        assertThat(RevivalLog.ids(node.gateway().catalog().view())).hasSize(1);
        assertThat(node.host().setAside().holdsDistrustedData()).isEqualTo(lost.contains(node));
      }
    }
  }

  @Test
  void commandsAtTheSameMomentMakeOneRevival() {
    Seeds.run(
        12,
        world -> {
          Stage stage = Stage.withoutCatalog(world);

          Promise.awaitAll(stage.left().stream().map(stage::startReviving).toList());

          stage.assertOneWholeCluster();
        });
  }

  @Test
  void afterAPowerCutOneCommandEndsEveryWaitForTheLostNodes() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(6).withRules(rules -> rules.setBalance(false)));
          Checks.create(cluster.client().branch("main"), "old", 50);
          world.sleep(3000);
          List<String> members = cluster.status().getShards(0).getReplicasList();
          List<SimNode> left = new ArrayList<>(cluster.nodes());
          List<SimNode> lost =
              new ArrayList<>(
                  left.stream().filter(node -> members.contains(node.name())).limit(2).toList());
          lost.add(
              left.stream()
                  .filter(node -> !members.contains(node.name()))
                  .findFirst()
                  .orElseThrow());
          left.removeAll(lost);
          cluster.nodes().forEach(SimNode::cutPower);
          left.forEach(SimNode::start);
          world.sleep(15_000);

          new Admin(cluster.keyHolder(world.pick(left))).revive(lost);
          Admin.at(cluster).accept("main");

          Checks.create(cluster.client().branch("main"), "new", 50);
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(101);
        });
  }

  /** The operator gets no answer, and starts the lost nodes after all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatStopsInTheMiddleCannotUndoWhatTheClusterDoesWithoutIt(boolean freezes) {
    Seeds.run(
        6,
        world -> {
          Stage stage = Stage.withoutCatalog(world);
          SimCluster cluster = stage.cluster();
          List<String> members = cluster.status().getShards(0).getReplicasList();
          List<SimNode> others = new ArrayList<>(stage.left());
          SimNode through =
              others.stream()
                  .filter(node -> !members.contains(node.name()))
                  .findAny()
                  .orElseThrow();
          others.remove(through);
          Promise<Done> command = stage.startReviving(through);
          while (stage.left().stream()
              .allMatch(node -> RevivalLog.ids(node.gateway().catalog().view()).isEmpty())) {
            world.sleep(1);
          }
          cluster.isolate(List.of(through));
          if (freezes) {
            through.pause();
          } else {
            world.sleep(1000);
            through.crash();
          }
          command.await();

          stage.lost().forEach(SimNode::start);
          world.sleep(30_000);
          Admin operator = Admin.at(cluster, others.getFirst());
          operator.accept("*");
          Checks.create(operator.client().branch("main").fork("study"), "new", 50);
          world.network().heal();
          if (freezes) {
            through.resume();
          } else {
            through.start();
          }
          world.sleep(15_000);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(Checks.entities(cluster.client(through).branch("study"))).isEqualTo(101);
        });
  }

  @Test
  void nodesThatCrashInTheMiddleKeepTheirFolders() {
    Seeds.run(
        24,
        world -> {
          Stage stage = Stage.withoutCatalog(world);
          SimNode through = world.pick(stage.left());
          Promise<Done> command = stage.startReviving(through);
          while (RevivalLog.ids(through.gateway().catalog().view()).isEmpty()) {
            world.sleep(1);
          }
          world.sleep(world.random().nextLong(3));

          stage.left().stream().filter(node -> world.chance(0.5)).toList().forEach(SimNode::crash);
          world.sleep(world.random().nextLong(20_000));
          stage.left().forEach(SimNode::start);
          command.await();

          stage.assertOneWholeCluster();
        });
  }
}
