package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.sim.control.Checks.assertRefused;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));
  private static final long MIB = 1 << 20;

  /** On a disk with a reserve of 100 MiB. */
  private static void setFree(SimCluster cluster, List<SimNode> nodes, long freeMib) {
    nodes.forEach(node -> node.host().store().setRoom(new Room(400 * MIB, freeMib * MIB, 0)));
    cluster.world().sleep(1000);
  }

  @Test
  void statusWarnsAndThenOnlyReadsAndDeletionsGoOnUntilThereIsRoom() {
    Seeds.run(
        5,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          setFree(cluster, cluster.nodes(), 140);
          create(main, "e", 20);
          main.fork("runaway");
          assertThat(cluster.status().getProblemsList())
              .singleElement()
              .asString()
              .startsWith("The disk will soon be full");

          setFree(cluster, cluster.nodes(), 99);
          assertThat(cluster.status().getProblems(0)).startsWith("The disk is full");
          assertRefused(UNAVAILABLE, () -> create(main, "more", 20));
          assertRefused(UNAVAILABLE, () -> main.write(tx -> tx.add("e1", Map.of("level", 1L))));
          main.write(tx -> tx.delete("e0"));
          cluster.client().deleteBranch("runaway");
          assertThat(entities(main)).isEqualTo(20);

          setFree(cluster, cluster.nodes(), 49);
          assertRefused(UNAVAILABLE, () -> main.write(tx -> tx.delete("e1")));

          setFree(cluster, cluster.nodes(), 4000);
          create(main, "more", 20);
          assertThat(entities(main)).isEqualTo(40);
          assertThat(cluster.status().getProblemsList()).isEmpty();
        });
  }

  @Test
  void aShardTakesCommitsWhileAMajorityIsUpAndHasRoomWhoeverLeads() {
    Seeds.run(
        5,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          SimNode leader = cluster.leaderOf(cluster.shardOf(main, "e0").getId());
          List<SimNode> others = cluster.nodes().stream().filter(node -> node != leader).toList();

          setFree(cluster, others, 99);
          assertRefused(UNAVAILABLE, () -> create(main, "e", 1));

          setFree(cluster, others, 4000);
          setFree(cluster, List.of(leader), 99);
          create(main, "e", 1);

          others.getFirst().crash();
          world.sleep(5000);
          assertRefused(UNAVAILABLE, () -> create(main, "f", 1));
        });
  }

  @Test
  void aPurgedBranchIsErasedWithinRetentionOnceNoForkNeedsIt() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch runaway = cluster.client().branch("main").fork("runaway");
          create(runaway, "e", 20);
          KeyRange layer =
              KeyRange.ofPositions(
                  Column.GRAPH,
                  Keys.firstPosition(runaway.id()),
                  Keys.firstPosition(runaway.id() + 1));
          SimBranch child = runaway.fork("child");
          setFree(cluster, cluster.nodes(), 10);
          assertRefused(NOT_FOUND, () -> purge(cluster, "runaway"));

          cluster.client().deleteBranch("runaway");
          purge(cluster, "runaway");
          world.sleep(30_000);
          assertThat(entities(child)).isEqualTo(21);
          assertRefused(
              NOT_FOUND,
              () ->
                  cluster.client().call(BranchesGrpc.getUndeleteBranchMethod(), named("runaway")));

          cluster.client().deleteBranch("child");
          world.sleep(30_000);
          assertThat(cluster.node(0).host().store().approximateBytes(layer)).isPositive();
          purge(cluster, "child");
          world.sleep(30_000);
          assertThat(cluster.nodes())
              .allMatch(node -> node.host().store().approximateBytes(layer) == 0);
        });
  }

  @Test
  void entitiesThatAreDeletedOnAFullDiskLeaveIt() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC.withRetention(10_000).withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          ByteString content = ByteString.copyFrom(new byte[10_000]);
          main.write(tx -> tx.create("e", "T", Map.of(), content));
          setFree(cluster, cluster.nodes(), 99);

          main.write(tx -> tx.delete("e"));

          KeyRange all = KeyRange.ofPositions(Column.CONTENT, 0, Long.MAX_VALUE);
          world.await(
              "the pruning",
              120_000,
              () -> cluster.node(0).host().store().approximateBytes(all) < content.size());
        });
  }

  private static void purge(SimCluster cluster, String name) {
    cluster.client().call(BranchesGrpc.getPurgeBranchMethod(), named(name));
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }

  @Test
  void aCommitLargerThanTheRoomThatIsLeftIsRefused() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimBranch main = cluster.client().branch("main");
          setFree(cluster, cluster.nodes(), 101);
          byte[] noise = new byte[1 << 20];
          world.random().nextBytes(noise);
          ByteString content = ByteString.copyFrom(noise);
          assertRefused(
              UNAVAILABLE, () -> main.write(tx -> tx.create("e", "T", Map.of(), content)));
          create(main, "e", 1);
        });
  }
}
