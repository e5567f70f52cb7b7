package org.branchgraph.sim.image;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.core.image.ImageLayout;
import org.branchgraph.core.image.ImageReader;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** Walks are the same with an image as without. */
class ImageTest {
  private static final long HOUR = 3_600_000;
  private static final long UNTIL_FLAGS_ARE_DUE = 601_000;

  @Test
  void forksAtOtherStampsAndOfForksWalkTheirOwnLinks() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          List<SimBranch> branches = new ArrayList<>(List.of(river.main, river.main.fork("early")));
          long beforeImage = river.main.write(river::change);
          river.main.write(river::change);
          SimBranch imaged = imagedFork(river);
          long firstEdit = imaged.write(river::change);
          imaged.write(river::change);
          SimBranch nested = imaged.fork("nested");
          nested.write(river::change);
          long between = river.main.write(river::change);
          river.main.write(river::change);
          branches.addAll(List.of(imaged, nested, river.main.fork("late")));
          // The first round widens the image, and the second reads it in the new windows.
          for (int round = 0; round < 2; round++) {
            for (SimBranch branch : branches) {
              River.requireAsListed(branch.weak(), River.whole(true));
              River.requireAsListed(branch.strong(), River.whole(false));
            }
          }
          River.requireAsListed(river.main.forkAt("between", between).weak(), River.whole(false));
          River.requireAsListed(imaged.at(firstEdit), River.whole(false));
          River.requireAsListed(imaged.at(beforeImage), River.whole(false));
          SimTransaction editing = imaged.weak();
          river.change(editing);
          River.requireAsListed(editing, River.whole(false));
        });
  }

  @Test
  void anImageComesToServeALaterFork() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          imagedFork(river);
          river.main.write(tx -> tx.set(River.id(1), Map.of("flow", 1)));
          SimBranch later = river.main.fork("later");
          boolean[] extracted = {false};
          world
              .network()
              .tap(
                  (from, to, frame) -> {
                    extracted[0] |= Frames.calls(frame, ImageCalls.EXTRACT);
                    return 0;
                  });
          river.awaitImage(later, false);
          assertThat(extracted[0]).as("another image was built").isFalse();
        });
  }

  @Test
  void aReaderThatWaitsGetsAnImageOfAnyLayerAlsoAfterItsHolderIsLost() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR, 32 << 20);
          ImageLayout first = awaitEntities(river, river.cluster.node(0), 0);
          assertThat(first.getHoldersList()).hasSize(1);
          assertThat(entitiesIn(river, first)).isEqualTo(River.REACHES + 2);

          river.main.write(tx -> tx.create("pond", "Lake", Map.of()));
          assertThat(awaitEntities(river, river.cluster.node(1), 0)).isEqualTo(first);
          ImageLayout second = awaitEntities(river, river.cluster.node(0), first.getImage());
          assertThat(entitiesIn(river, second)).isEqualTo(River.REACHES + 3);

          SimNode holder = river.nodeAt(second.getHolders(0));
          holder.crash();
          world.sleep(10_000);
          SimNode other = river.cluster.node(holder == river.cluster.node(0) ? 1 : 0);
          ImageLayout repaired = awaitEntities(river, other, 0);
          assertThat(repaired.getImage()).isEqualTo(second.getImage());
          assertThat(entitiesIn(river, repaired)).isEqualTo(River.REACHES + 3);
        });
  }

  @Test
  void aDeepWalkTakesFewRoundTripsOnMainAndFarFromItsFork() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          SimBranch fork = imagedFork(river);
          fork.write(river::change);
          SimBranch nested = fork.fork("nested");
          int oneWayMillis = 5;
          world.network().tap((from, to, frame) -> oneWayMillis);
          Traverse.Builder path =
              River.whole(true).setStart(River.id(River.REACHES - 1)).setType("feeds");
          for (SimBranch branch : List.of(river.main, fork, nested)) {
            SimBranch far = river.cluster.client(river.nodeWithout(fork)).branch(branch);
            long fewest = Long.MAX_VALUE;
            // A lane hears of the image only after it has walked.
            for (int walks = 0; walks < 10; walks++) {
              long began = world.millis();
              assertThat(far.weak().traverse(path.clone())).hasSizeGreaterThanOrEqualTo(79);
              fewest = Math.min(fewest, (world.millis() - began) / (2 * oneWayMillis));
            }
            assertThat(fewest).as("round trips in %s", branch).isLessThan(20);
            River.requireAsListed(far.weak(), path);
          }
        });
  }

  @Test
  void aLinkThatAForkAddsAndRemovesSendsNoWalkToTheShards() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          SimBranch fork = river.settledFork();
          river.awaitImage(fork, true);
          List<String> stem = IntStream.range(0, 40).mapToObj(i -> River.id(30 * i)).toList();
          String source = River.id(1);
          fork.write(tx -> stem.forEach(id -> tx.link(source, "feeds", id, "x", Map.of())));
          fork.write(tx -> stem.forEach(id -> tx.unlink(source, "feeds", id, "x")));
          assertThat(river.isServed(fork, true)).isTrue();
          River.requireAsListed(fork.weak(), River.whole(true).setStart(stem.getLast()));
        });
  }

  @Test
  void aLayerThatFitsTheCacheGetsNoImage() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR, 32 << 20);
          SimBranch fork = river.main.fork("fork");
          for (int walks = 0; walks < 20; walks++) {
            assertThat(river.isServed(fork, false)).isFalse();
            world.sleep(2000);
          }
        });
  }

  @Test
  void aStrongWalkConflictsWithALinkAddedOnItsWay() {
    Seeds.run(
        2,
        world -> {
          SimBranch fork = imagedFork(new River(world, HOUR));
          SimTransaction walker = fork.strong();
          walker.traverse(River.whole(false));
          fork.write(tx -> tx.link(River.id(901), "near", River.id(5), "new", Map.of()));
          walker.set(River.LAKE, Map.of("level", 1));
          assertThatThrownBy(walker::commit).hasMessageContaining("CONFLICT");
        });
  }

  @Test
  void whatAWalkPassesIsHeldFromTheCollector() {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, 30_000);
          river.main.write(
              tx -> {
                tx.create("source", "Spring", Map.of());
                tx.create("brook", "Reach", Map.of());
                tx.link("root", "feeds", "source", "a", Map.of());
                tx.link("source", "feeds", "brook", "a", Map.of());
              });
          SimBranch fork = imagedFork(river);
          fork.write(tx -> tx.unlink("root", "feeds", "source", "a"));
          river.main.write(tx -> tx.unlink("root", "feeds", "source", "a"));
          // While this is open, a pass only flags the fork's two.
          SimTransaction older = fork.strong();
          older.get("root");
          world.sleep(31_000);
          Pass pass = river.cluster.client().collect(false);
          assertThat(pass.getDeferred()).as("%s", pass).isEqualTo(2);
          world.sleep(UNTIL_FLAGS_ARE_DUE);

          SimTransaction walker = fork.weak();
          assertThat(walker.traverse(River.whole(true).setStart("brook")))
              .containsExactly("source");
          older.rollback();
          river.cluster.client().collect(false);
          world.sleep(UNTIL_FLAGS_ARE_DUE);
          river.cluster.client().collect(false);

          walker.link("root", "feeds", "source", "b", Map.of());
          walker.commit();
          assertThat(fork.strong().traverse("source")).containsExactly("brook");
        });
  }

  @Test
  void anImageIsBuiltAgainAfterItsNodesRestart() {
    restartAllNodesOfAnImage(2);
  }

  @Test
  void soItIsOnAClusterWithoutRoomForAllImages() {
    restartAllNodesOfAnImage(0);
  }

  private static void restartAllNodesOfAnImage(int moreNodes) {
    Seeds.run(
        2,
        world -> {
          River river = new River(world, HOUR);
          // The listings earn an image of entities too. The three need seven nodes that lead no
          // fork.
          for (int i = 0; i < moreNodes; i++) {
            river.cluster.addNode();
          }
          river.cluster.awaitHealthy();
          SimBranch fork = imagedFork(river);
          for (SimNode node : river.cluster.nodes()) {
            node.crash();
            node.start();
            world.await("the node", 60_000, node::isReady);
            river.cluster.awaitHealthy();
            River.requireAsListed(fork.weak(), river.anyWalk());
          }
          river.awaitImage(fork, false);
        });
  }

  @Test
  void walksAreRightUnderFaultsWhileMainChangesAndIsPruned() {
    Seeds.run(
        4,
        world -> {
          River river = new River(world, 30_000);
          List<SimBranch> branches = new ArrayList<>(List.of(river.main, imagedFork(river)));
          Nemesis nemesis = Nemesis.start(river.cluster, Nemesis.someFaults(world), 8000);
          int compared = 0;
          for (int step = 0; step < 30; step++) {
            try {
              world.pick(List.of(river.main, world.pick(branches))).write(river::change);
              if (step % 3 == 0) {
                branches.add(
                    world.pick(List.of(river.main, world.pick(branches))).fork("f" + step));
              }
              River.requireAsListed(world.pick(branches).weak(), river.anyWalk());
              compared++;
            } catch (ClientError refused) {
              world.sleep(2000);
            }
          }
          nemesis.stop();
          assertThat(compared).isGreaterThan(10);
        });
  }

  private static SimBranch imagedFork(River river) {
    SimBranch fork = river.main.fork("imaged");
    river.awaitImage(fork, false);
    river.awaitImage(fork, true);
    return fork;
  }

  private static ImageLayout awaitEntities(River river, SimNode node, long outdated) {
    long stamp = river.main.latestStamp();
    Lane lane = node.gateway().lane();
    Branch main = requireNonNull(node.gateway().catalog().view().branch(river.main.id()));
    ImageReader images = node.images().readerOn(lane);
    return river
        .world
        .lane()
        .on(
            lane,
            () ->
                requireNonNull(images.awaitEntities(main, stamp, outdated, lane.deadline(10_000))))
        .await();
  }

  private static int entitiesIn(River river, ImageLayout layout) {
    SimNode holder = river.nodeAt(layout.getHolders(0));
    return holder
        .images()
        .readerOn(holder.gateway().lane())
        .entityPart(ImageCalls.partOf(layout, 0))
        .size();
  }
}
