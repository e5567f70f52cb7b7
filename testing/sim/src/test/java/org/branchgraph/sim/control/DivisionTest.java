package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.ShardPart;
import org.branchgraph.core.cluster.placement.Copysets;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Changes that follow each other without the controller, until a shard is the parts they name. */
class DivisionTest {
  @Test
  void aForkReachesThreeOtherCopysetsAndLeavesItsNeighbours() {
    Seeds.run(
        3,
        world -> {
          Scene scene = new Scene(world, false);
          Shard before = scene.shards().getFirst();
          scene.divide();
          scene.awaitLastStep(4000);

          assertThat(scene.shards().stream().map(DivisionTest::nodesOf)).isEqualTo(scene.homes);
          for (int layer : List.of(scene.fork.id() - 1, scene.fork.id() + 1)) {
            List<String> nodes = nodesOf(scene.map().shardAt(Keys.firstPosition(layer)));
            assertThat(nodes)
                .startsWith(nodesOf(before).getFirst())
                .hasSameElementsAs(nodesOf(before));
          }
          scene.writer.stopAndCheck();
          assertThat(scene.writer.failures).isZero();
        });
  }

  @Test
  void aShardDoesNotRestBetweenTwoCopysets() {
    Seeds.run(
        3,
        world -> {
          Scene scene = new Scene(world, false);
          Shard shard = scene.shards().getFirst();
          List<String> home = scene.homes.getFirst();
          List<ShardPart> whole =
              List.of(ShardPart.newBuilder().setFrom(shard.getFrom()).addAllNodes(home).build());
          scene.change(
              update ->
                  GroupChanges.beginMove(
                      update, shard.getId(), shard.getMembers(0), home.getFirst(), whole));
          scene.awaitLastStep(3000);

          assertThat(nodesOf(scene.shards().getFirst())).isEqualTo(home);
          scene.writer.stopAndCheck();
        });
  }

  @Test
  void aDivisionUnderFaultsEndsAndLosesNothing() {
    Seeds.run(
        6,
        world -> {
          Scene scene = new Scene(world, true);
          List<String> addresses = nodesOf(scene.shards().getFirst());
          List<SimNode> members =
              scene.cluster.nodes().stream()
                  .filter(node -> addresses.contains(node.address()))
                  .toList();
          members.forEach(node -> node.host().setDiskMillis(world.random().nextLong(20)));
          scene.divide();
          world.sleep(world.random().nextLong(60));
          SimNode struck = world.pick(members);
          struck.cutPower();
          struck.start();
          Nemesis nemesis = Nemesis.start(scene.cluster, Nemesis.someFaults(world), 200);
          world.sleep(3000);
          nemesis.stop();

          awaitSettled(scene.cluster, status -> true);
          assertThat(scene.shards()).hasSizeGreaterThanOrEqualTo(scene.homes.size());
          scene.writer.stopAndCheck();
        });
  }

  private static List<String> nodesOf(Shard shard) {
    return shard.getMembersList().stream().map(Member::getNode).toList();
  }

  private static final class Scene {
    final SimCluster cluster;
    final SimBranch fork;
    final Writer writer;

    /** The copysets that do not have the fork. */
    final List<List<String>> homes = new ArrayList<>();

    Scene(World world, boolean balance) {
      SimSpec spec = SimSpec.of(12).withShards(2, 4).withRules(rules -> rules.setBalance(balance));
      cluster = SimCluster.start(world, spec);
      fork = cluster.client().branch("main").fork("hot");
      writer = new Writer(cluster, fork, 2, 20);
      world.sleep(500);
      String leader = nodesOf(shards().getFirst()).getFirst();
      Copysets.of(map()).forEach(set -> homes.add(set.stream().map(NodeRow::getAddress).toList()));
      homes.removeIf(set -> set.contains(leader));
    }

    CatalogView map() {
      return cluster.node(0).gateway().router().map();
    }

    List<Shard> shards() {
      return map().shardsOf(fork.id());
    }

    void divide() {
      Shard shard = shards().getFirst();
      ShardIds ids = new ShardIds(map());
      List<ShardPart> parts = new ArrayList<>();
      for (List<String> home : homes) {
        long from = Keys.firstPosition(fork.id()) + Spans.HASHES / homes.size() * parts.size();
        parts.add(
            ShardPart.newBuilder()
                .setFrom(from)
                .addAllNodes(home)
                .setChild(from == shard.getFrom() ? 0 : ids.next(_ -> true))
                .setChildLeader(shard.getMembers(parts.size()))
                .build());
      }
      parts.add(
          ShardPart.newBuilder()
              .setFrom(Keys.firstPosition(fork.id() + 1))
              .setChild(ids.next(_ -> true))
              .setChildLeader(shard.getMembers(0))
              .build());
      change(update -> GroupChanges.beginDivision(update, shard.getId(), parts));
    }

    void change(Consumer<Catalog.Update> body) {
      Gateway gateway = cluster.node(0).gateway();
      cluster
          .world()
          .lane()
          .on(
              gateway.lane(),
              () -> {
                gateway.catalog().change(gateway.lane().deadline(5000), body);
                return Done.DONE;
              })
          .await();
    }

    void awaitLastStep(long millis) {
      cluster
          .world()
          .await("the last step", millis, () -> map().rows(GroupChanges.TABLE, "").isEmpty());
    }
  }
}
