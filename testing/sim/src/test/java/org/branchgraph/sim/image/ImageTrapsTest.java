package org.branchgraph.sim.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** What can happen to an image while it is built, widened and read. */
class ImageTrapsTest {
  private static final long HOUR = 3_600_000;

  @Test
  void aHugeEntityDoesNotHoldUpTheBuild() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR);
          river.main.write(
              tx -> {
                tx.create("survey", "Table", Map.of("rows", "x".repeat(3 << 20)));
                tx.keep("survey");
              });
          river.awaitImage(river.main.fork("fork"), false);
        });
  }

  @Test
  void idsOfTheGreatestLengthAndOddNumbersAreWalked() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR);
          List<String> ids =
              List.of(
                  "a".repeat(512), "9".repeat(512), "0", "00", "10", "010", "1" + "0".repeat(30));
          river.main.write(
              tx -> {
                for (String id : ids) {
                  tx.create(id, "Odd", Map.of());
                  tx.link(River.id(3), "near", id, id, Map.of());
                  tx.link(id, "near", River.id(5), id, Map.of());
                }
              });
          SimBranch fork = river.main.fork("fork");
          river.awaitImage(fork, false);
          requireRight(fork);
        });
  }

  @Test
  void mainIsSplitDuringTheBuild() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          SimBranch fork = river.main.fork("fork");
          long position =
              Keys.firstPosition(river.main.id()) + world.random().nextLong(Spans.HASHES);
          whileCalling(river, fork, "image.extract", () -> river.cluster.splitAt(position));
          river.awaitImage(fork, false);
          requireRight(fork);
        });
  }

  @Test
  void theFirstForkIsDeletedAndPrunedDuringTheBuild() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, 1000);
          SimBranch first = river.main.fork("first");
          river.main.write(river::change);
          SimBranch second = river.main.fork("second");
          whileCalling(river, first, "image.extract", () -> erase(river, first));
          river.awaitImage(second, false);
          requireRight(second);
        });
  }

  @Test
  void theImageIsWidenedAfterItsFirstForkIsGone() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, 1000);
          SimBranch first = river.main.fork("first");
          river.awaitImage(first, false);
          river.main.write(tx -> tx.set(River.LAKE, Map.of("level", 1)));
          river.awaitImage(river.main.fork("second"), false);
          erase(river, first);
          river.main.write(tx -> tx.set(River.LAKE, Map.of("level", 2)));
          boolean[] extracted = {false};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    extracted[0] |= Frames.calls(frame, ImageCalls.EXTRACT);
                    return 0;
                  });
          river.awaitImage(river.main.fork("third"), false);
          assertThat(extracted[0]).as("another image was built").isFalse();
        });
  }

  @Test
  void aLargeMergeIsInTheImageOfALaterForkOnly() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          SimBranch before = river.main.fork("before");
          SimBranch source = river.main.fork("source");
          IntStream.range(0, 10).forEach(unused -> source.write(river::change));
          if (world.chance(0.5)) {
            river.awaitImage(before, false);
          }
          river.cluster.nodes().forEach(node -> node.host().setDiskMillis(150));
          MergeRequest.Builder merge =
              MergeRequest.newBuilder().setSource("source").setTarget("main").setPieceRecords(10);
          river
              .cluster
              .client()
              .withTimeout(60_000)
              .call(MergesGrpc.getMergeMethod(), merge.build());
          for (int round = 0; round < 4; round++) {
            requireRight(river.main.fork("after" + round));
            requireRight(before);
          }
          assertThat(river.main.strong().get("spring/1")).isNotNull();
        });
  }

  @Test
  void aPausedHolderCostsOnlyTime() {
    Seeds.run(
        1,
        world -> {
          River river = new River(world, HOUR);
          SimBranch fork = river.main.fork("fork");
          river.awaitImage(fork, false);
          for (SimNode node : river.cluster.nodes()) {
            SimNode other = river.cluster.node(node == river.cluster.node(0) ? 1 : 0);
            SimBranch viaOther = river.cluster.client(other).branch(fork);
            node.pause();
            requireRight(viaOther);
            node.resume();
            river.cluster.awaitHealthy();
          }
        });
  }

  @Test
  void noImageShowsWhatARevivalTookBack() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR, River.INHERITED_BYTES, 1 << 20);
          SimCluster cluster = river.cluster;
          ShardStatus shard = cluster.shardOf(river.main, River.id(3));
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          lost.removeIf(node -> !shard.getReplicasList().contains(node.name()));
          SimNode survivor =
              lost.remove(lost.getFirst() == cluster.leaderOf(shard.getId()) ? 1 : 0);
          world.sleep(3000);
          cluster.replication().hold(shard.getId(), survivor.address());
          river.main.write(tx -> tx.link(River.id(3), "near", River.id(1400), "lost", Map.of()));
          SimBranch fork = river.main.fork("fork");
          river.awaitImage(fork, false);
          EntityImageTest.awaitImage(river, fork);

          lost.forEach(SimNode::crash);
          cluster.replication().releaseAll();
          world.sleep(10_000);
          Admin.at(cluster, survivor).reviveAndAccept(lost);
          world.sleep(15_000);

          assertThat(fork.weak().linksFrom(River.id(3)))
              .noneMatch(link -> link.getKey().equals("lost"));
          requireRight(fork);
        });
  }

  private static void requireRight(SimBranch fork) {
    River.requireAsListed(fork.weak(), River.whole(false));
  }

  private static void erase(River river, SimBranch fork) {
    river.cluster.client().deleteBranch(fork.name());
    for (int pass = 0; pass < 2; pass++) {
      river.world.sleep(3000);
      river.cluster.client().collect(false);
    }
  }

  /** Reads the fork until such a call is made, and holds those calls up while the event happens. */
  private static void whileCalling(River river, SimBranch fork, String method, Runnable event) {
    Promise<Done> called = new Promise<>();
    Runnable stop =
        river
            .world
            .network()
            .tap(
                (from, to, frame) -> {
                  if (!Frames.calls(frame, method)) {
                    return 0;
                  }
                  called.complete(Done.DONE);
                  return 600;
                });
    Promise<Done> happened =
        river.world.start(
            () -> {
              called.await();
              river.world.sleep(river.world.random().nextLong(3000));
              event.run();
            });
    while (!called.isDone()) {
      river.isServed(fork, false);
      river.world.sleep(2000);
    }
    happened.await();
    stop.run();
  }
}
