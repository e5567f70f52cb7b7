package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * After random changes, any machines are rolled back, booted or lost, and an operator does what
 * {@code status} asks. At most two are hit, so that no group loses all its disks. A third may have
 * been down meanwhile, but then only one is rolled back, since no node could tell otherwise.
 */
class RollbackModelTest {
  private static final int NODES = 6;
  private static final int CHANGES = 14;
  private static final int OPERATOR_ROUNDS = 16;
  private static final Pattern ADVICE = Pattern.compile("retire (\\S+) --lost`,");

  @Test
  void eachAcknowledgedChangeIsThereOrReportedAndAllNodesAnswerAlike() {
    Seeds.run(12, RollbackModelTest::play);
  }

  /** Two machines go back to before their replicas left, and are a majority of the old voters. */
  @Test
  void removedReplicasThatComeBackTogetherElectNoSecondLeader() {
    World.run(235, RollbackModelTest::play);
  }

  private static void play(World world) {
    SimCluster cluster = Rollbacks.cluster(world, NODES);
    Ledger ledger = new Ledger(cluster);
    List<SimNode> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, world.random());
    // Most of what can go wrong needs all three faults in one group.
    List<String> target =
        Rollbacks.shard(cluster, world.pick(List.of(0, 0, 1, 2))).getReplicasList();
    if (world.chance(0.8)) {
      nodes.sort(Comparator.comparing(node -> !target.contains(node.name())));
    }
    int lostCount = world.pick(List.of(0, 1, 1, 1, 2));
    List<SimNode> lost = nodes.subList(0, lostCount);
    List<SimNode> rolledBack = nodes.subList(lostCount, 2);
    SimNode down = lostCount > 0 && world.chance(0.7) ? nodes.get(2) : null;
    int downFrom = world.random().nextInt(CHANGES * 2 / 3);
    List<Integer> snapshotAt =
        rolledBack.stream().map(unused -> world.random().nextInt(CHANGES * 2 / 3)).toList();
    List<Runnable> rollBacks = new ArrayList<>();
    for (int step = 0; step < CHANGES; step++) {
      if (down != null && step == downFrom) {
        down.crash();
        world.sleep(3000);
      }
      for (int i = 0; i < rolledBack.size(); i++) {
        if (snapshotAt.get(i) == step) {
          rollBacks.add(Rollbacks.snapshot(rolledBack.get(i)));
        }
      }
      ledger.change();
    }
    world.sleep(3000);

    lost.forEach(SimNode::crash);
    rollBacks.forEach(Runnable::run);
    cluster.replication().forgetHistory();
    // The last keeps running, and so keeps its copy of the catalog.
    nodes.subList(3, NODES - 1).stream().filter(it -> world.chance(0.3)).forEach(SimNode::cutPower);
    nodes.subList(lostCount, NODES).forEach(SimNode::start);
    if (!operate(cluster, nodes.getLast())) {
      return;
    }

    ledger.assertThereOrReported(Admin.at(cluster).plan(List.of()).getQuarantinedList());
    cluster.acceptAllBranches();
    lost.forEach(SimNode::wipe);
    lost.forEach(SimNode::start);
    cluster.awaitHealthy();
    ledger.assertAllNodesAnswerAlike();
  }

  /**
   * Names the nodes that are waited for, and those that do not answer. Returns false after the two
   * refusals that are known issues, which {@link OldShardTest} shows.
   */
  private static boolean operate(SimCluster cluster, SimNode via) {
    SimClient operator = cluster.keyHolder(via);
    Set<String> notes = new LinkedHashSet<>();
    for (int round = 0, calm = 0; calm < 2; round++) {
      assertThat(round).as("the rounds, after %s", notes).isLessThan(OPERATOR_ROUNDS);
      cluster.world().sleep(15_000);
      ClusterStatus status =
          operator.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      Set<String> awaited =
          ADVICE
              .matcher(status.getProblemsList().toString())
              .results()
              .map(advice -> advice.group(1))
              .collect(Collectors.toCollection(TreeSet::new));
      List<SimNode> silent =
          cluster.nodes().stream()
              .filter(node -> Checks.node(status, node.name()).getState() == NodeStatus.State.DOWN)
              .toList();
      boolean stopped = status.getShardsList().stream().anyMatch(it -> it.getLeader().isEmpty());
      calm = stopped || !awaited.isEmpty() ? 0 : calm + 1;
      try {
        if (round % 2 == 0 && !awaited.isEmpty()) {
          silent.forEach(node -> awaited.add(node.name()));
          retire(operator, List.copyOf(awaited));
        } else if (round % 2 == 1 && stopped) {
          // Whichever node is named, it also revives what was on disks that have been replaced.
          RevivalList reply = new Admin(operator).revive(silent.isEmpty() ? List.of(via) : silent);
          reply.getRevivalsList().forEach(each -> notes.add(each.getObstacle()));
        }
      } catch (ClientError refusal) {
        notes.add(refusal.getMessage());
      }
      if (notes.stream()
          .anyMatch(
              note ->
                  note.contains("only some live on")
                      || note.contains("no replica with its data"))) {
        return false;
      } else if (round == OPERATOR_ROUNDS - 1) {
        notes.addAll(status.getProblemsList());
      }
    }
    return true;
  }

  private static void retire(SimClient operator, List<String> names) {
    LostNode.Builder request = LostNode.newBuilder().setNode(names.getFirst());
    request.addAllOthers(names.subList(1, names.size()));
    operator.call(LostNodesGrpc.getDeclareLostMethod(), request.build());
  }
}
