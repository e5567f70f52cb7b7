package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes that have got a revival of the catalog stop, and the lost nodes are started again. */
class InterruptedRevivalTest {
  private record Scene(SimCluster cluster, List<SimNode> lost, List<SimNode> stopped) {
    ErrorCode forkThrough(SimNode node) {
      return codeOf(() -> cluster.client(node).branch("main").fork("study/" + node.name()));
    }

    void startTheLost() {
      lost.forEach(SimNode::start);
      cluster.world().sleep(20_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsAcknowledgedThatTheRevivalThenSetsAside(boolean restarts) {
    Seeds.run(
        2,
        world -> {
          Scene scene = interrupt(world, true);
          SimCluster cluster = scene.cluster();
          if (restarts) {
            List<SimNode> running = cluster.nodes().stream().filter(SimNode::isUp).toList();
            running.forEach(SimNode::crash);
            running.forEach(SimNode::start);
          }
          scene.startTheLost();
          for (SimNode node : cluster.nodes().stream().filter(SimNode::isUp).toList()) {
            assertThatThrownBy(() -> cluster.client(node).branch("main").fork("study"))
                .hasMessageContaining("a revival was interrupted");
          }

          scene.stopped().forEach(SimNode::start);
          world.sleep(30_000);

          Admin.at(cluster).accept("main");
          assertThat(cluster.nodes()).allMatch(node -> scene.forkThrough(node) == null);
        });
  }

  @Test
  void theClusterGoesOnOnceTheStoppedNodesProveNotToHaveIt() {
    Seeds.run(
        2,
        world -> {
          Scene scene = interrupt(world, false);
          scene.startTheLost();

          scene.stopped().forEach(SimNode::start);

          assertThat(scene.cluster().nodes()).allMatch(node -> scene.forkThrough(node) == null);
          assertThat(scene.lost()).noneMatch(node -> node.host().setAside().holdsDistrustedData());
        });
  }

  @Test
  void soItDoesOnceTheyAreDeclaredLost() {
    Seeds.run(
        2,
        world -> {
          Scene scene = interrupt(world, true);
          scene.startTheLost();

          scene.stopped().forEach(scene.cluster()::declareLost);

          assertThat(scene.cluster().nodes())
              .filteredOn(SimNode::isUp)
              .allMatch(node -> scene.forkThrough(node) == null);
        });
  }

  @Test
  void andStillDoesAfterACrash() {
    Seeds.run(
        2,
        world -> {
          Scene scene = interrupt(world, true);
          scene.startTheLost();
          List<SimNode> running = scene.cluster().nodes().stream().filter(SimNode::isUp).toList();
          scene.stopped().forEach(scene.cluster()::declareLost);
          running.forEach(SimNode::crash);
          running.forEach(SimNode::start);
          world.sleep(10_000);

          assertThat(scene.forkThrough(running.getFirst())).as("the fork's error").isNull();
        });
  }

  private static Scene interrupt(World world, boolean adopted) {
    SimCluster cluster = Outages.filled(world, 6);
    List<SimNode> members = Outages.onTheCatalog(cluster);
    List<SimNode> others = Outages.offTheCatalog(cluster);
    List<SimNode> lost = members.subList(0, 2);
    List<SimNode> stopped = List.of(others.getFirst(), members.getLast());
    lost.forEach(SimNode::crash);
    world.sleep(10_000);
    Runnable release =
        cutOffOnceAllAreClaimed(cluster, stopped.subList(0, adopted ? 2 : 1), others.getLast());
    world.start(() -> codeOf(() -> Admin.at(cluster, stopped.getFirst()).revive(lost)));
    if (adopted) {
      world.await(
          "the proposal",
          10_000,
          () -> !RevivalLog.ids(stopped.getLast().gateway().catalog().view()).isEmpty());
    } else {
      world.sleep(5000);
    }
    stopped.getLast().host().store().flush();
    stopped.forEach(SimNode::crash);
    world.sleep(15_000);
    release.run();
    world.network().heal();
    cluster.replication().forgetHistory();
    return new Scene(cluster, lost, stopped);
  }

  /** The answers to the claims still arrive, but the proposals stay among those nodes. */
  private static Runnable cutOffOnceAllAreClaimed(
      SimCluster cluster, List<SimNode> side, SimNode last) {
    SimNetwork network = cluster.world().network();
    AtomicBoolean claimed = new AtomicBoolean();
    List<SimNode> rest = cluster.nodes().stream().filter(node -> !side.contains(node)).toList();
    return network.tap(
        (from, to, frame) -> {
          if (to.equals(last.address()) && Frames.calls(frame, "cluster.claim-for-revival")) {
            claimed.set(true);
          } else if (claimed.get() && !Frames.isRequest(frame)) {
            side.forEach(one -> rest.forEach(other -> network.cut(one.address(), other.address())));
          }
          return 0;
        });
  }
}
