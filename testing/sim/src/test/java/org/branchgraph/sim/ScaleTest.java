package org.branchgraph.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Counts the frames that a cluster sends by itself, the log's own traffic aside. {@code
 * -Dsim.nodes=1000} sets the size of the larger cluster.
 */
class ScaleTest {
  private static final int SECONDS = 60;
  private static final int BRANCHES_PER_NODE = 3;

  /** Frames a second, sent and received together. */
  private record Traffic(double median, double busiest, double catalogLeader, long bytesBusiest) {}

  private record Figures(
      int nodes, long healthyMillis, long forkMillis, Traffic idle, Traffic oneDown) {}

  @Test
  void backgroundTrafficOfANodeDoesNotGrowWithTheCluster() {
    Seeds.forEach(1, ScaleTest::compareSizes);
  }

  private static void compareSizes(long seed) {
    Figures small = measure(seed, 12);
    Figures large = measure(seed, Integer.getInteger("sim.nodes", 100));
    System.out.printf("%s%n%s%n", small, large);

    assertThat(large.healthyMillis()).isLessThan(120_000);
    assertThat(large.idle().median()).isLessThan(2 * small.idle().median());
    assertThat(large.oneDown().median()).isLessThan(2 * small.oneDown().median());
    assertThat(large.idle().busiest()).isLessThan(200 + 2.0 * large.nodes());
  }

  private static Figures measure(long seed, int nodes) {
    List<Figures> figures = new ArrayList<>();
    World.run(
        seed,
        world -> figures.add(measure(SimCluster.start(world, SimSpec.of(nodes).withLanes(2)))));
    return figures.getFirst();
  }

  private static Figures measure(SimCluster cluster) {
    World world = cluster.world();
    int nodes = cluster.nodes().size();
    long healthyMillis = world.millis();
    List<String> names =
        IntStream.range(0, nodes * BRANCHES_PER_NODE).mapToObj(i -> "s" + i).toList();
    List<SimBranch> forks = cluster.client().branch("main").forkMany(names, 0);
    long forkMillis = world.millis() - healthyMillis;
    forks.stream().limit(20).forEach(fork -> fork.write(tx -> tx.set("root", Map.of("run", 1))));
    world.sleep(10_000);
    Traffic idle = listen(cluster);
    cluster.leaderOf(0).crash();
    return new Figures(nodes, healthyMillis, forkMillis, idle, listen(cluster));
  }

  private static Traffic listen(SimCluster cluster) {
    Multiset<String> frames = HashMultiset.create();
    Multiset<String> bytes = HashMultiset.create();
    Runnable end =
        cluster
            .world()
            .network()
            .tap(
                (from, to, frame) -> {
                  for (String node : List.of(from, to)) {
                    frames.add(node);
                    bytes.add(node, frame.length);
                  }
                  return 0;
                });
    cluster.world().sleep(SECONDS * 1000);
    end.run();
    List<String> up = cluster.nodes().stream().filter(SimNode::isUp).map(SimNode::address).toList();
    int[] counts = up.stream().mapToInt(frames::count).sorted().toArray();
    return new Traffic(
        perSecond(counts[counts.length / 2]),
        perSecond(counts[counts.length - 1]),
        perSecond(frames.count(cluster.leaderOf(0).address())),
        up.stream().mapToInt(bytes::count).max().orElseThrow() / SECONDS);
  }

  private static double perSecond(int count) {
    return count * 10L / SECONDS / 10.0;
  }
}
