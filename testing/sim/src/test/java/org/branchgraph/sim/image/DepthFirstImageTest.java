package org.branchgraph.sim.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.image.ImageCalls;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A deep walk over unrelated ids comes to take few round trips, and stays right. */
class DepthFirstImageTest {
  private static final long HOUR = 3_600_000;
  private static final int NODES = 12;
  private static final int REACHES = 1200;
  private static final int TRIBUTARY = 100;
  private static final int ONE_WAY_MILLIS = 5;
  private static final int FEW_ROUND_TRIPS = 20;

  /** Each tributary joins the middle of the one before it. */
  private static final int DEPTH = (REACHES / TRIBUTARY - 1) * TRIBUTARY / 2 + TRIBUTARY;

  @Test
  void aPathTakesFewRoundTripsAlsoAfterAHolderIsLost() {
    Seeds.run(
        2,
        world -> {
          Basin basin = new Basin(world, HOUR);
          SimBranch fork = basin.main.fork("fork");
          assertThat(basin.roundTrips(fork)).isGreaterThan(DEPTH / 8);
          basin.awaitFewRoundTrips(fork);

          String holder = world.pick(List.copyOf(basin.asked));
          SimNode lost =
              basin.cluster.nodes().stream()
                  .filter(node -> node.address().equals(holder))
                  .findAny()
                  .orElseThrow();
          lost.crash();
          lost.start();
          world.await("the node", 60_000, lost::isReady);
          basin.cluster.awaitHealthy();
          River.requireAsListed(fork.weak(), path());
          River.requireAsListed(fork.weak(), River.whole(false));
          basin.awaitFewRoundTrips(fork);
        });
  }

  @Test
  void forksAtOtherStampsWalkTheirOwnLinks() {
    Seeds.run(
        2,
        world -> {
          Basin basin = new Basin(world, HOUR);
          SimBranch first = basin.main.fork("first");
          basin.main.write(tx -> basin.addSpring(tx, "early", REACHES - 5));
          SimBranch second = basin.main.fork("second");
          // Walks that are too short to crawl earn the first image, and a window for each fork.
          for (SimBranch fork : List.of(first, second)) {
            for (int walks = 0; walks < 40; walks++) {
              Traverse.Builder wide = path().setMaxDepth(3);
              IntStream.range(0, 200).forEach(reach -> wide.addOtherStarts(id(reach)));
              fork.weak().traverse(wide);
              world.sleep(600);
            }
          }
          assertThat(basin.asked).isNotEmpty();
          assertThat(basin.steps).isZero();
          basin.awaitFewRoundTrips(first);
          River.requireAsListed(second.weak(), path());

          basin.main.write(
              tx ->
                  IntStream.range(0, 6)
                      .forEach(i -> basin.addSpring(tx, "late" + i, 2 * TRIBUTARY * i + 1)));
          SimBranch third = basin.main.fork("third");
          basin.awaitRoundTripsBelow(third, 2 * FEW_ROUND_TRIPS);
          for (SimBranch branch : List.of(first, second, third, basin.main)) {
            River.requireAsListed(branch.weak(), path());
            branch.write(basin::change);
            River.requireAsListed(branch.strong(), path());
          }
        });
  }

  @Test
  void walksAreRightUnderFaultsFromWhenTheCopyBeginsOrEnds() {
    Seeds.run(
        4,
        world -> {
          Basin basin = new Basin(world, 30_000);
          SimBranch fork = basin.main.fork("fork");
          if (world.chance(0.5)) {
            basin.awaitFewRoundTrips(fork);
          }
          for (int walks = 0; basin.steps == 0; walks++) {
            assertThat(walks).as("walks before the copy").isLessThan(100);
            basin.roundTrips(fork);
          }
          List<SimBranch> branches = new ArrayList<>(List.of(basin.main, fork));
          Nemesis nemesis = Nemesis.start(basin.cluster, Nemesis.someFaults(world), 8000);
          for (int step = 0, compared = 0; compared < 10; step++) {
            assertThat(step).as("tries").isLessThan(200);
            try {
              world.pick(branches).write(basin::change);
              if (step % 4 == 0) {
                branches.add(world.pick(branches).fork("f" + step));
              }
              River.requireAsListed(world.pick(List.of(fork, world.pick(branches))).weak(), path());
              compared++;
            } catch (ClientError refused) {
              world.sleep(2000);
            }
          }
          nemesis.stop();
        });
  }

  private static String id(int reach) {
    return Long.toHexString(new SplittableRandom(reach).nextLong()) + "x";
  }

  private static Traverse.Builder path() {
    return Traverse.newBuilder().setStart(id(REACHES - 1)).setIncoming(true);
  }

  /** A river with random ids, whose image needs several nodes. */
  private static final class Basin {
    final World world;
    final SimCluster cluster;
    final SimBranch main;

    /** The holders that were asked to walk, since the last timed walk began. */
    final Set<String> asked = new TreeSet<>();

    /** Of depth-first copies. */
    int steps;

    private int serial;

    Basin(World world, long retentionMillis) {
      this.world = world;
      cluster =
          SimCluster.empty(
              world, SimSpec.of(NODES).withShards(8, 1).withRetention(retentionMillis));
      cluster.limitInheritedBytes(River.INHERITED_BYTES);
      cluster.allowHolderBytes(24 << 10);
      IntStream.range(0, NODES).forEach(unused -> cluster.addNode());
      cluster.awaitHealthy();
      // A node refuses a transaction during which it first learns the cluster's clock.
      world.sleep(5000);
      main = cluster.client().branch("main");
      main.write(Basin::create);
      world
          .network()
          .tap(
              (from, to, frame) -> {
                steps += Frames.calls(frame, ImageCalls.TAKE) ? 1 : 0;
                if (Frames.calls(frame, ImageCalls.WALK)) {
                  asked.add(to);
                }
                return 0;
              });
    }

    private static void create(SimTransaction tx) {
      for (int reach = 0; reach < REACHES; reach++) {
        tx.create(id(reach), "Reach", Map.of());
        tx.link(sourceOf(reach), "feeds", id(reach), "a", Map.of());
        tx.link(sourceOf(reach), "feeds", id(reach), "b", Map.of());
      }
    }

    private static String sourceOf(int reach) {
      return reach == 0 ? "root" : id(reach - 1 - (reach % TRIBUTARY == 0 ? TRIBUTARY / 2 : 0));
    }

    void addSpring(SimTransaction tx, String spring, int reach) {
      tx.create(spring, "Spring", Map.of());
      tx.keep(spring);
      tx.link(spring, "feeds", id(reach), "a", Map.of());
    }

    void change(SimTransaction tx) {
      int reach = world.random().nextInt(8) * TRIBUTARY + 1;
      for (Link link : tx.links(ListLinks.newBuilder().setId(id(reach)).setIncoming(true))) {
        if (!link.getSource().equals(sourceOf(reach)) || link.getKey().equals("b")) {
          tx.unlink(link.getSource(), link.getType(), link.getTarget(), link.getKey());
        }
      }
      addSpring(tx, "spring/" + serial++, world.random().nextInt(8) * TRIBUTARY + 1);
    }

    /** Times the path, on a network whose delay outweighs all else. */
    long roundTrips(SimBranch fork) {
      SimTransaction tx = fork.weak();
      Runnable stop = world.network().tap((from, to, frame) -> ONE_WAY_MILLIS);
      asked.clear();
      long began = world.millis();
      assertThat(tx.traverse(path())).hasSizeGreaterThanOrEqualTo(DEPTH);
      long trips = (world.millis() - began) / (2 * ONE_WAY_MILLIS);
      stop.run();
      tx.rollback();
      return trips;
    }

    void awaitFewRoundTrips(SimBranch fork) {
      awaitRoundTripsBelow(fork, FEW_ROUND_TRIPS);
      assertThat(steps).isPositive();
    }

    void awaitRoundTripsBelow(SimBranch fork, int limit) {
      List<Long> trips = new ArrayList<>(List.of(roundTrips(fork)));
      while (trips.getLast() >= limit) {
        assertThat(trips).as("each walk's round trips").hasSizeLessThan(100);
        world.sleep(2000);
        trips.add(roundTrips(fork));
      }
    }
  }
}
